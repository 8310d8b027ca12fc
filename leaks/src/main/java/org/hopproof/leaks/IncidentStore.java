package org.hopproof.leaks;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    /** Returns the entries in order of id. Must be the first call. */
    List<Entry> loadEntries() throws IOException {
        long version = database.readPragma("user_version");
        if (version == 0) {
            database.runTransaction(() -> {
                database.executeStatement("CREATE TABLE incidents (id INTEGER PRIMARY KEY, entry TEXT NOT NULL)");
                database.executeStatement("PRAGMA user_version = " + FORMAT_VERSION);
            });
        } else if (version != FORMAT_VERSION) {
            throw new IOException(file + " has format version " + version + "; this release reads " + FORMAT_VERSION);
        }
        List<Entry> entries = new ArrayList<>();
        for (Map.Entry<Long, String> row : database.queryRows(
                "SELECT id, entry FROM incidents ORDER BY id",
                columns -> Map.entry(columns.getLong(1), columns.getString(2)))) {
            Entry entry = Json.MAPPER.readValue(row.getValue(), Entry.class);
            if (entry.report().id() != row.getKey()) {
                throw new IOException(file + " has incident " + entry.report().id() + " in row " + row.getKey());
            }
            entries.add(entry);
        }
        return entries;
    }

    /** Saves and deletes in one durable transaction. */
    void applyChanges(List<Entry> savedEntries, List<Long> deletedIds) throws IOException {
        List<@Nullable Object[]> savedRows = new ArrayList<>();
        for (Entry entry : savedEntries) {
            savedRows.add(new Object[] {entry.report().id(), Json.MAPPER.writeValueAsString(entry)});
        }
        List<@Nullable Object[]> deletedRows = new ArrayList<>();
        deletedIds.forEach(id -> deletedRows.add(new Object[] {id}));
        database.runTransaction(() -> {
            database.updateRows("INSERT OR REPLACE INTO incidents VALUES (?, ?)", savedRows);
            database.updateRows("DELETE FROM incidents WHERE id = ?", deletedRows);
        });
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
