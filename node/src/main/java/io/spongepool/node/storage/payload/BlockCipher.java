package io.spongepool.node.storage.payload;

import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.port.ChunkCodec;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/** AES-128-GCM for the blocks of chunks, as docs/storage-format.md specifies it. Not thread-safe. */
final class BlockCipher {
    private static final Provider PROVIDER = Conscrypt.newProvider();
    private static final String KEY_DERIVATION_ALGORITHM = "HmacSHA256";
    private static final int KEY_BYTES = 16;

    private record DerivedKey(ChunkCodec.KeyMaterial material, SecretKeySpec key) {}

    private final Cipher cipher;
    private final Mac keyDerivation;
    private final ByteBuffer initializationVector = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    private @Nullable DerivedKey lastKey;

    BlockCipher() {
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding", PROVIDER);
            keyDerivation = Mac.getInstance(KEY_DERIVATION_ALGORITHM, PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot initialize AES-GCM: " + e.getMessage(), e);
        }
    }

    /** Consumes {@code plaintext}, and appends its ciphertext and tag to {@code output}. */
    void encryptBlock(ChunkCodec.KeyMaterial key, long nonce, int blockIndex, ByteBuffer plaintext, ByteBuffer output) {
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, key, nonce, blockIndex);
            cipher.doFinal(plaintext, output);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot encrypt block " + blockIndex + ": " + e.getMessage(), e);
        }
    }

    /** The inverse of {@link #encryptBlock}. */
    void decryptBlock(ChunkCodec.KeyMaterial key, long nonce, int blockIndex, ByteBuffer input, ByteBuffer output)
            throws GeneralSecurityException {
        initializeCipher(Cipher.DECRYPT_MODE, key, nonce, blockIndex);
        cipher.doFinal(input, output);
    }

    private void initializeCipher(int mode, ChunkCodec.KeyMaterial material, long nonce, int blockIndex)
            throws GeneralSecurityException {
        if (lastKey == null || !lastKey.material().equals(material)) {
            lastKey = new DerivedKey(material, deriveKey(material));
        }
        initializationVector.putLong(0, nonce).putInt(Long.BYTES, blockIndex);
        cipher.init(
                mode,
                lastKey.key(),
                new GCMParameterSpec(ChunkEncoding.TAG_BYTES * Byte.SIZE, initializationVector.array()));
    }

    private SecretKeySpec deriveKey(ChunkCodec.KeyMaterial material) throws GeneralSecurityException {
        byte[] token = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(material.token().high())
                .putLong(material.token().low())
                .array();
        keyDerivation.init(new SecretKeySpec(token, KEY_DERIVATION_ALGORITHM));
        byte[] digest = keyDerivation.doFinal(
                ByteBuffer.allocate(Long.BYTES).putLong(material.ownerId()).array());
        return new SecretKeySpec(digest, 0, KEY_BYTES, "AES");
    }
}
