package org.hopproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The directory into which Netty and SQLite unpack their native libraries. */
final class NativeLibraryDirectory {
    private static final String ERROR_HINT =
            "; name another directory with HOPPROOF_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY";

    private NativeLibraryDirectory() {}

    /** @throws IOException naming the cause, which the libraries report only as a linkage error on some thread */
    static void checkUsable() throws IOException {
        for (String property : List.of("io.netty.native.workdir", "org.sqlite.tmpdir")) {
            Path directory = Path.of(System.getProperty(property, System.getProperty("java.io.tmpdir")));
            if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
                throw new IOException("the temporary directory " + directory + " is missing or read-only" + ERROR_HINT);
            }
            Path probe = Files.createTempFile(
                    directory,
                    "hopproof",
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean isExecutable = Files.isExecutable(probe);
            Files.delete(probe);
            if (!isExecutable) {
                throw new IOException("the temporary directory " + directory
                        + " is mounted noexec, so native libraries cannot be loaded from it" + ERROR_HINT);
            }
        }
    }
}
