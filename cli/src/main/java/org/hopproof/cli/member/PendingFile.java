package org.hopproof.cli.member;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.hopproof.core.BadInputException;
import org.hopproof.net.DurableFiles;

/**
 * The next content of {@code target}, in a hidden file beside it. A command saves a new secret here before its write to the
 * log, and renames it afterwards. So the log never lists a secret that no disk has, and {@code target} never holds one that
 * the log lacks.
 */
record PendingFile(Path target) {
    /** For a file of the option {@code --output}. */
    static PendingFile ofOutput(Path target) {
        Path directory = target.toAbsolutePath().getParent();
        if (directory == null || !Files.isDirectory(directory)) {
            throw new BadInputException("--output " + target + ": the directory " + directory + " does not exist");
        }
        return new PendingFile(target);
    }

    Path getPath() {
        return target.resolveSibling("." + target.getFileName() + ".pending");
    }

    /** Returns whether an interrupted command has left the file. */
    boolean exists() {
        return Files.exists(getPath());
    }

    void commit() throws IOException {
        Files.move(getPath(), target, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(requireNonNull(target.toAbsolutePath().getParent()));
    }

    void discard() throws IOException {
        Files.deleteIfExists(getPath());
    }
}
