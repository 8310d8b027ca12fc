package org.hopproof.net;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** File replacement that survives power loss: a reader sees the old content or the new, never a mix. */
public final class DurableFiles {
    /** Changes the attributes of a replacement before it takes the file's name. */
    @FunctionalInterface
    public interface AttributeSetter {
        void setAttributes(Path replacement) throws IOException;
    }

    @FunctionalInterface
    interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private static final String TEMPORARY_SUFFIX = ".tmp";

    private DurableFiles() {}

    /** Like {@link #writeSecret}, for content that is not in memory at once. */
    static void streamSecret(Path file, ContentWriter writer) throws IOException {
        replaceFile(file, writer, "rw-------", replacement -> {});
    }

    /** Deletes the unfinished replacements of {@code file} that a killed process has left. */
    static void deleteLeftovers(Path file) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        try (DirectoryStream<Path> leftovers =
                Files.newDirectoryStream(directory, "." + file.getFileName() + "*" + TEMPORARY_SUFFIX)) {
            for (Path leftover : leftovers) {
                Files.delete(leftover);
            }
        }
    }

    /** Replaces {@code file} with mode 0600. */
    public static void writeSecret(Path file, byte[] content) throws IOException {
        writeSecret(file, content, replacement -> {});
    }

    /** Replaces {@code file} with one that has mode 0600 until {@code setter} has run. */
    public static void writeSecret(Path file, byte[] content, AttributeSetter setter) throws IOException {
        replaceFile(file, output -> output.write(content), "rw-------", setter);
    }

    /** Replaces {@code file} with mode 0644. */
    public static void writePublic(Path file, byte[] content) throws IOException {
        replaceFile(file, output -> output.write(content), "rw-r--r--", replacement -> {});
    }

    /** Creates {@code directory} and its missing parents with mode 0700. */
    public static void createSecretDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Calls fsync on a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static void replaceFile(Path file, ContentWriter writer, String mode, AttributeSetter setter)
            throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path temporary = Files.createTempFile(
                directory,
                "." + file.getFileName(),
                TEMPORARY_SUFFIX,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
        try {
            try (OutputStream output = Files.newOutputStream(temporary)) {
                writer.writeContent(output);
            }
            setter.setAttributes(temporary);
            syncPath(temporary);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        syncPath(directory);
    }
}
