package org.hopproof.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Operations on a directory with everything below it. Symbolic links are not followed. */
public final class FileTrees {
    private FileTrees() {}

    public static void delete(Path root) throws IOException {
        for (Path path : listPaths(root, Comparator.reverseOrder())) {
            Files.delete(path);
        }
    }

    /** Copies durably, with modes 0700 and 0600 whatever the modes of {@code source} are. */
    public static void copySecret(Path source, Path target) throws IOException {
        for (Path path : listPaths(source, Comparator.naturalOrder())) {
            Path copy = target.resolve(source.relativize(path));
            if (Files.isDirectory(path)) {
                DurableFiles.createSecretDirectory(copy);
                DurableFiles.syncPath(copy.resolve(".."));
            } else {
                DurableFiles.writeSecret(copy, Files.readAllBytes(path));
            }
        }
    }

    private static List<Path> listPaths(Path root, Comparator<Path> order) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted(order).toList();
        }
    }
}
