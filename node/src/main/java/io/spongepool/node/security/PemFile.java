package io.spongepool.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes certificates and PKCS #8 EC keys in PEM, with the JDK only. */
final class PemFile {
    private static final int MAX_FILE_BYTES = 64 << 10;
    private static final String CERTIFICATE_LABEL = "CERTIFICATE";
    private static final String KEY_LABEL = "PRIVATE KEY";

    private PemFile() {}

    static List<X509Certificate> readCertificates(Path file) throws IOException {
        try {
            List<X509Certificate> certificates = new ArrayList<>();
            for (byte[] block : readBlocks(file, CERTIFICATE_LABEL)) {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
            return List.copyOf(certificates);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + " contains a malformed certificate: " + e.getMessage(), e);
        }
    }

    /** Parses the result of {@link #formatCertificates}. */
    static List<X509Certificate> parseCertificates(String text) throws CertificateException {
        return CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(text.getBytes(ISO_8859_1)))
                .stream()
                .map(X509Certificate.class::cast)
                .toList();
    }

    static String formatCertificates(List<X509Certificate> certificates) throws IOException {
        StringBuilder text = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            try {
                text.append(formatBlock(CERTIFICATE_LABEL, certificate.getEncoded()));
            } catch (CertificateException e) {
                throw new IOException("Cannot encode the certificate of " + certificate.getSubjectX500Principal(), e);
            }
        }
        return text.toString();
    }

    static PrivateKey readKey(Path file) throws IOException {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(readBlocks(file, KEY_LABEL).get(0)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException("The private key in " + file + " is not an EC key in PKCS #8 format", e);
        }
    }

    private static List<byte[]> readBlocks(Path file, String label) throws IOException {
        String text;
        try {
            if (Files.size(file) > MAX_FILE_BYTES || !Files.isRegularFile(file)) {
                throw new IOException(file + " must be a regular file of at most " + MAX_FILE_BYTES + " bytes");
            }
            text = Files.readString(file, ISO_8859_1);
        } catch (NoSuchFileException e) {
            throw new IOException(
                    file
                            + " does not exist; copy the cluster's credentials there, or generate them with 'spongepool init'",
                    e);
        } catch (AccessDeniedException e) {
            throw new IOException(file + " is not readable by user " + System.getProperty("user.name"), e);
        }
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END " + label + "-----")
                .matcher(text)
                .results()
                .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
                .toList();
        if (blocks.isEmpty()) {
            throw new IOException(file + " contains no PEM block labeled " + label);
        }
        return blocks;
    }

    /**
     * Replaces {@code file} atomically. It keeps its owner, group, mode and ACL. A new file gets those of {@code node.pem},
     * or else mode 0600 and the owner of its directory.
     */
    static void writeFile(Path file, @Nullable PrivateKey key, List<X509Certificate> certificates) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling(".");
        // Its mode is 0700, so no other user opens the file before that has its final access rights.
        Path temporaryDirectory = Files.createTempDirectory(directory, "pem");
        Path temporaryFile = temporaryDirectory.resolve("new.pem");
        try {
            String text =
                    (key == null ? "" : formatBlock(KEY_LABEL, key.getEncoded())) + formatCertificates(certificates);
            // A rotation by root must leave the files readable by the node's user.
            Path reference = Files.exists(file) ? file : file.resolveSibling(Credentials.NODE_FILE);
            if (Files.exists(reference)) {
                // This is the JDK's only way to copy a POSIX ACL.
                Files.copy(reference, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
            } else {
                Files.createFile(temporaryFile);
            }
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-------"));
            Files.writeString(temporaryFile, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
            if (Files.exists(reference)) {
                copyAccessRights(reference, temporaryFile, key != null);
            } else {
                Files.setOwner(temporaryFile, Files.getOwner(directory));
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
            Files.delete(temporaryDirectory);
        }
    }

    /** Copies the owner, group and mode, except that other users cannot read a {@code target} that {@code hasKey}. */
    private static void copyAccessRights(Path reference, Path target, boolean hasKey) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(reference, PosixFileAttributes.class);
        Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
        if (hasKey) {
            permissions.remove(PosixFilePermission.OTHERS_READ);
        }
        PosixFileAttributeView view =
                Files.getFileAttributeView(target, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        try {
            view.setGroup(attributes.group());
        } catch (FileSystemException e) {
            // Only root and the group's members may set it, and it matters only if it decides who can read.
            if (permissions.contains(PosixFilePermission.GROUP_READ)
                    && !permissions.contains(PosixFilePermission.OTHERS_READ)) {
                throw new IOException(
                        "Cannot keep the group " + attributes.group() + " of " + reference + "; run this as root", e);
            }
        }
        view.setPermissions(permissions);
        view.setOwner(attributes.owner());
    }

    private static String formatBlock(String label, byte[] content) {
        return "-----BEGIN " + label + "-----\n"
                + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content) + "\n-----END " + label
                + "-----\n";
    }
}
