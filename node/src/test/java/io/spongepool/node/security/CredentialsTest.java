package io.spongepool.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @TempDir
    Path directory;

    private Path nodeFile;

    @BeforeEach
    void generateCredentials() throws IOException {
        CredentialFiles.generate(directory);
        nodeFile = directory.resolve("node.pem");
    }

    @Test
    void createsPrivateFilesAndNeverOverwritesThem() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(nodeFile)))
                .isEqualTo("rw-------");
        assertThatIOException()
                .isThrownBy(() -> CredentialFiles.generate(directory))
                .withMessageContaining("already");
    }

    @Test
    void acceptsCrlfAndByteOrderMark() throws IOException {
        Files.writeString(nodeFile, "\ufeff" + Files.readString(nodeFile).replace("\n", " \r\n"));
        assertThat(Credentials.load(directory).getExpiry()).isAfter(Instant.now());
    }

    @Test
    void namesTheCauseOfInvalidCredentials() throws IOException {
        Files.setPosixFilePermissions(nodeFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertLoadFails("readable by all users");
        Path foreignFile = directory.resolve("foreign.pem");
        CertificateIssuer.issueCredentials(foreignFile, Instant.now());
        PemFile.writeFile(nodeFile, PemFile.readKey(foreignFile), PemFile.readCertificates(nodeFile));
        assertLoadFails("does not match");
        Files.write(nodeFile, Files.readAllBytes(foreignFile));
        assertLoadFails("not valid under the CAs");
        CertificateIssuer.issueCredentials(nodeFile, Instant.EPOCH);
        CredentialFiles.finishRotation(directory);
        assertLoadFails("expiry 1979");
        Files.writeString(nodeFile, "text");
        assertLoadFails("no PEM block labeled PRIVATE KEY");
        Files.delete(nodeFile);
        assertLoadFails("does not exist");
    }

    @Test
    void refusesRotationStepsOutOfOrder() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> CredentialFiles.activateRotation(directory))
                .withMessageContaining("No rotation is prepared");
        CredentialFiles.prepareRotation(directory);
        CredentialFiles.prepareRotation(directory);
        assertThat(PemFile.readCertificates(directory.resolve("trusted.pem"))).hasSize(2);
        assertThatIOException()
                .isThrownBy(() -> CredentialFiles.finishRotation(directory))
                .withMessageContaining("not activated");
    }

    private void assertLoadFails(String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> Credentials.load(directory))
                .withMessageContainingAll(nodeFile.toString(), expectedMessage);
    }
}
