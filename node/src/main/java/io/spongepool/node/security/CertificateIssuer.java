package io.spongepool.node.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A single-use CA whose key is never stored. Only this class uses Bouncy Castle, and a node does not load it. */
final class CertificateIssuer {
    static final String AUTHORITY_NAME_PREFIX = "CN=Spongepool CA ";

    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    private final X500Name authorityName = new X500Name(AUTHORITY_NAME_PREFIX + UUID.randomUUID());
    private final KeyPair authorityKeys;
    private final Instant issueTime;

    private CertificateIssuer(KeyPair authorityKeys, Instant issueTime) {
        this.authorityKeys = authorityKeys;
        this.issueTime = issueTime;
    }

    /** Writes a new private key, its certificate and the certificate of a new CA to {@code file}. */
    static void issueCredentials(Path file, Instant issueTime) throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            CertificateIssuer issuer = new CertificateIssuer(generator.generateKeyPair(), issueTime);
            KeyPair nodeKeys = generator.generateKeyPair();
            PemFile.writeFile(
                    file,
                    nodeKeys.getPrivate(),
                    List.of(
                            issuer.signCertificate(new X500Name("CN=Spongepool node"), nodeKeys.getPublic()),
                            issuer.signCertificate(issuer.authorityName, issuer.authorityKeys.getPublic())));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("Cannot generate " + file + ": " + e.getMessage(), e);
        }
    }

    private X509Certificate signCertificate(X500Name subject, PublicKey key)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        boolean authority = subject.equals(authorityName);
        return new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                authorityName,
                                authority ? BigInteger.ONE : BigInteger.TWO,
                                Date.from(issueTime.minus(MAX_CLOCK_SKEW)),
                                Date.from(issueTime.plus(VALIDITY)),
                                subject,
                                key)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
                        .addExtension(
                                Extension.keyUsage,
                                true,
                                new KeyUsage(authority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate())));
    }
}
