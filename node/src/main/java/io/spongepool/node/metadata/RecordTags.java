package io.spongepool.node.metadata;

/** The type bytes of format versions 1 and 2, as docs/storage-format.md lists them. A value never changes its meaning. */
final class RecordTags {
    static final int STARTED = 1;
    static final int LENDING_CHANGED = 2;
    static final int SESSION_OPENED = 3;
    static final int SESSION_CLOSED = 4;
    static final int FILE_UPDATED = 5;
    static final int STRIPE_COMMITTED = 6;
    static final int FILE_DELETED = 7;
    static final int COPY_STORED = 8;
    static final int COPY_FREED = 9;
    /** Since version 3. */
    static final int COPY_MOVED = 10;

    /** Since version 3. */
    static final int TENANT_ASSIGNED = 11;

    // A chunk's tag is a location type and flags.
    static final int MISSING = 0;
    static final int STAGED = 1;
    static final int LOCAL_MEMORY = 2;
    static final int LOCAL_DISK = 3;
    static final int REMOTE = 4;

    /** Since version 3. */
    static final int DISCARDED = 5;

    static final int HAS_CHECKSUM = 0x10;
    static final int IN_MEMORY = 0x20;
    /** Release 0.1.0 set this flag. It is ignored. */
    static final int OWNER_BACKED = 0x40;

    /** Since version 2. */
    static final int HAS_ENCODING = 0x80;

    static final int CHUNK_FLAGS = HAS_CHECKSUM | IN_MEMORY | OWNER_BACKED | HAS_ENCODING;

    // The first byte of an encoding is the logarithm of its block size and these flags.
    static final int BLOCK_SHIFT_MASK = 0x1f;
    static final int COMPRESSED = 0x20;
    static final int ENCRYPTED = 0x40;

    private RecordTags() {}
}
