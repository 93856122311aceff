package io.spongepool.core.owner.session;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.MetadataBudget;
import io.spongepool.core.log.Location;
import io.spongepool.protocol.SessionId;

/** Sessions and files without a node. */
public final class TestFiles {
    private TestFiles() {}

    public static Session createSession(long number) {
        return new Session(
                number,
                new SessionDescriptor(
                        new SessionId(0, number), new SessionDescriptor.Token(0, number), "task", "", 0, 0, 0),
                new ByteCounter("user memory"),
                new Tenant("user:0", TenantPolicy.DEFAULT, () -> {}),
                new MetadataBudget(Long.MAX_VALUE));
    }

    public static OwnedFile createFile(Session session, int chunkCount, int chunkBytes) {
        OwnedFile file = new OwnedFile(session, session.getFiles().size());
        for (int index = 0; index < chunkCount; index++) {
            file.addChunk(chunkBytes, new Location.Staged(index, chunkBytes));
        }
        session.getFiles().put(file.getId(), file);
        return file;
    }
}
