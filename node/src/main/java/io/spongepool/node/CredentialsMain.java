package io.spongepool.node;

import io.spongepool.node.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Generates a local cluster's credentials in the directory that is its only argument. The cluster module cannot use the
 * command line for that, because the command line depends on it and is built later.
 */
public final class CredentialsMain {
    private CredentialsMain() {}

    public static void main(String[] arguments) throws IOException {
        CredentialFiles.generate(Path.of(arguments[0]));
    }
}
