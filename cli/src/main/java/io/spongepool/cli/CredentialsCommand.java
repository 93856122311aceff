package io.spongepool.cli;

import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "credentials",
        description = "Generate or rotate the TLS credentials. A rotation is prepare, activate and finish.")
final class CredentialsCommand {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            scope = CommandLine.ScopeType.INHERIT,
            description = "The value of tls.directory. Default: ${DEFAULT-VALUE}")
    Path directory = Path.of(NodeConfig.DEFAULT_FILE).resolveSibling("tls");

    @Command(name = "generate", description = "Generate credentials for a new cluster.")
    void generateCredentials() throws IOException {
        CredentialFiles.generate(directory);
        System.out.println("Wrote " + directory);
    }

    @Command(name = "prepare", description = "Generate new credentials and trust them beside the old ones.")
    void prepareRotation() throws IOException {
        CredentialFiles.prepareRotation(directory);
        completeStep("Then run 'spongepool credentials activate'.");
    }

    @Command(name = "activate", description = "Present the new credentials.")
    void activateRotation() throws IOException {
        CredentialFiles.activateRotation(directory);
        completeStep("Then run 'spongepool credentials finish'.");
    }

    @Command(name = "finish", description = "Stop trusting the old credentials.")
    void finishRotation() throws IOException {
        completeStep(
                CredentialFiles.finishRotation(directory)
                        ? "That completes the rotation."
                        : "No rotation was in progress, so this step has retired no key.");
    }

    private void completeStep(String nextStep) {
        System.out.println("Copy node.pem and trusted.pem from " + directory
                + " to every worker and restart the nodes one at a time. " + nextStep);
    }
}
