package io.spongepool.node.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the issuers of certificates by their signatures, since a CA with a new key may keep its name. Ignores expiry. */
final class Certificates {
    private Certificates() {}

    /** Returns the index of the last of {@code authorities} that has signed a certificate of {@code chain}, or -1. */
    static int findAuthorityIndex(List<X509Certificate> chain, List<X509Certificate> authorities) {
        return IntStream.range(0, authorities.size())
                .filter(index ->
                        chain.stream().anyMatch(certificate -> isSignedBy(certificate, authorities.get(index))))
                .max()
                .orElse(-1);
    }

    static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
