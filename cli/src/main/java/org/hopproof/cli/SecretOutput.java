package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import picocli.CommandLine;

/** Standard output of a command that prints a secret. */
public final class SecretOutput {
    private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    private SecretOutput() {}

    /** Gives mode 0600 to a file that standard output is redirected to, which the shell has created under its umask. */
    public static void restrictFile(CommandLine commandLine) {
        try {
            if (Files.isRegularFile(STANDARD_OUTPUT)) {
                Files.setPosixFilePermissions(STANDARD_OUTPUT, PosixFilePermissions.fromString("rw-------"));
            }
        } catch (IOException e) {
            // As after sudo -u, where the shell's user owns the file.
            commandLine.getErr().println("warning: the output is secret, and its file cannot be given mode 0600: " + e);
        }
    }
}
