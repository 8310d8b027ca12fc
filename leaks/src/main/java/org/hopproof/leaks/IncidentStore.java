package org.hopproof.leaks;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hopproof.net.Database;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** The history of incidents: an SQLite file with one JSON row for each. Its {@code user_version} is the format's. */
final class IncidentStore implements Closeable {
    static final String FILE_NAME = "incidents.db";

    private static final int FORMAT_VERSION = 1;

    /** The last two fields are optional. {@code clients} are the keys of those that may have the incident's routes. */
    record Entry(
            IncidentReport report,
            boolean isClosed,
            boolean isStartNotificationDue,
            boolean isEndNotificationDue,
            @Nullable IncidentState notifiedState,
            @Nullable List<String> clients) {}

    private final Path file;
    private final Database database;

    /** Creates the file if it is absent. */
    IncidentStore(Path dataDirectory) throws IOException {
        file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            DurableFiles.writeSecret(file, new byte[0]);
        }
        database = new Database(file);
    }

    /** Returns the converted entries in order of id, and holds one unconverted entry at a time. Must be the first call. */
    <T> List<T> loadEntries(Function<Entry, T> converter) throws IOException {
        long version = database.readPragma("user_version");
        if (version == 0) {
            database.runTransaction(() -> {
                database.executeStatement("CREATE TABLE incidents (id INTEGER PRIMARY KEY, entry TEXT NOT NULL)");
                database.executeStatement("PRAGMA user_version = " + FORMAT_VERSION);
            });
        } else if (version != FORMAT_VERSION) {
            throw new IOException(file + " has format version " + version + "; this release reads " + FORMAT_VERSION);
        }
        try {
            return database.queryRows(
                    "SELECT id, entry FROM incidents ORDER BY id",
                    columns -> converter.apply(parseEntry(columns.getLong(1), columns.getString(2))));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private Entry parseEntry(long id, String json) {
        try {
            Entry entry = Json.MAPPER.readValue(json, Entry.class);
            if (entry.report().id() != id) {
                throw new IOException(file + " has incident " + entry.report().id() + " in row " + id);
            }
            return entry;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Saves and deletes in one durable transaction, and holds one entry at a time. */
    void applyChanges(List<Supplier<Entry>> savedEntries, List<Long> deletedIds) throws IOException {
        database.runTransaction(() -> {
            for (Supplier<Entry> supplier : savedEntries) {
                Entry entry = supplier.get();
                database.updateRow(
                        "INSERT OR REPLACE INTO incidents VALUES (?, ?)",
                        entry.report().id(),
                        Json.MAPPER.writeValueAsString(entry));
            }
            for (long id : deletedIds) {
                database.updateRow("DELETE FROM incidents WHERE id = ?", id);
            }
        });
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
