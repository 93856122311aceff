package io.spongepool.node.peer;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.Conscrypt;

/**
 * AES-128-GCM for the records of one direction of a connection. The nonce counts records, so a record that is replayed,
 * reordered or follows a gap fails authentication. Not thread-safe.
 */
final class RecordCipher {
    static final int SECRET_BYTES = 32;
    static final int TAG_BYTES = 16;

    /** A sixth of the limit in RFC 8446, section 5.5. */
    static final long MAX_BYTES_PER_KEY = 64L << 30;

    private static final Provider PROVIDER = Conscrypt.newProvider();
    private static final String KEY_DERIVATION_ALGORITHM = "HmacSHA256";
    private static final int KEY_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private final Cipher cipher;
    private final Mac keyDerivation;
    private final long maxBytesPerKey;
    private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
    private SecretKeySpec key;
    private long keyUsageBytes;
    private long recordIndex;

    RecordCipher(byte[] secret, long maxBytesPerKey) {
        this.maxBytesPerKey = maxBytesPerKey;
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding", PROVIDER);
            keyDerivation = Mac.getInstance(KEY_DERIVATION_ALGORITHM, PROVIDER);
            keyDerivation.init(new SecretKeySpec(secret, KEY_DERIVATION_ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot initialize AES-GCM: " + e.getMessage(), e);
        }
        key = deriveKey();
    }

    /** Loads the native library, so that a failure stops the node's start instead of every connection. */
    static void loadProvider() {
        Conscrypt.checkAvailability();
    }

    /** Consumes {@code plaintext}, and appends its ciphertext and tag to {@code output}. */
    void encryptRecord(ByteBuffer plaintext, ByteBuffer output) throws GeneralSecurityException {
        startRecord(Cipher.ENCRYPT_MODE, plaintext.remaining() + TAG_BYTES);
        cipher.doFinal(plaintext, output);
    }

    /** The inverse of {@link #encryptRecord}. */
    void decryptRecord(ByteBuffer ciphertext, ByteBuffer output) throws GeneralSecurityException {
        startRecord(Cipher.DECRYPT_MODE, ciphertext.remaining());
        cipher.doFinal(ciphertext, output);
    }

    private void startRecord(int mode, int ciphertextBytes) throws GeneralSecurityException {
        nonce.putLong(NONCE_BYTES - Long.BYTES, recordIndex++);
        if (keyUsageBytes >= maxBytesPerKey) {
            keyUsageBytes = 0;
            key = deriveKey();
        }
        keyUsageBytes += ciphertextBytes;
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
    }

    private SecretKeySpec deriveKey() {
        return new SecretKeySpec(keyDerivation.doFinal(nonce.array()), 0, KEY_BYTES, "AES");
    }
}
