package org.hopproof.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library and deletes the extracted file at once. The driver deletes it only on a normal JVM exit,
 * so every halt or SIGKILL would leave a copy in the temporary directory. Thread-safe.
 */
public final class SqliteLibrary {
    private static final String DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

    private static boolean isLoaded;

    private SqliteLibrary() {}

    /** Locks the driver's class, because the system property is shared with other class loaders too. */
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    public static void load() throws IOException {
        synchronized (SQLiteJDBCLoader.class) {
            if (!isLoaded) {
                extractAndLoad();
            }
        }
    }

    private static void extractAndLoad() throws IOException {
        String parent = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
        Path directory = Files.createTempDirectory(Path.of(parent), "hopproof-sqlite-");
        System.setProperty(DIRECTORY_PROPERTY, directory.toString());
        try {
            SQLiteJDBCLoader.initialize();
            isLoaded = true;
        } catch (Exception e) {
            throw new IOException(
                    "cannot load SQLite's native library from " + parent + "; check its free space: " + e.getMessage(),
                    e);
        } finally {
            System.setProperty(DIRECTORY_PROPERTY, parent);
            FileTrees.delete(directory);
        }
    }
}
