package org.hopproof.prover.state;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Clock;
import org.hopproof.net.Database;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last committed ciphertext of each of a host's networks, and the one before it, in one SQLite file. It matters only
 * if the log loses a record, so a damaged file is set aside. One thread may use it at a time.
 *
 * <p>The file also counts the time for which the host has run. The ledger's clock advances with that, so neither a step
 * of the wall clock nor an old disk refills a budget.
 */
public final class StateCache implements Closeable {
    public static final String FILE_NAME = "records.db";

    private static final Logger LOGGER = LoggerFactory.getLogger(StateCache.class);
    private static final int FORMAT_VERSION = 1;
    private static final List<String> SCHEMA = List.of(
            """
            CREATE TABLE records (
                asn INTEGER PRIMARY KEY,
                ciphertext BLOB NOT NULL,
                previous_ciphertext BLOB,
                saved_uptime_millis INTEGER NOT NULL) STRICT
            """,
            "CREATE TABLE uptime (millis INTEGER NOT NULL) STRICT",
            "INSERT INTO uptime VALUES (0)",
            "PRAGMA user_version = " + FORMAT_VERSION);
    private static final String SAVE_RECORD = """
            INSERT INTO records VALUES (?, ?, NULL, ?) ON CONFLICT (asn) DO UPDATE SET
                previous_ciphertext = ciphertext,
                ciphertext = excluded.ciphertext,
                saved_uptime_millis = excluded.saved_uptime_millis
            """;

    /** @param elapsedMillis the time for which the host has run since it saved {@code ciphertext} */
    public record Entry(byte[] ciphertext, long elapsedMillis) {}

    final Database database;
    private final Clock clock;

    /** The monotonic time at which the uptime was 0, had the host never stopped. */
    private long originNanos;

    private Map<Integer, Entry> openedEntries = Map.of();

    private StateCache(Database database, Clock clock) {
        this.database = database;
        this.clock = clock;
    }

    /** Opens or creates the file in {@code dataDirectory}. */
    public static StateCache open(Path dataDirectory, Clock clock) throws IOException {
        DurableFiles.createSecretDirectory(dataDirectory);
        Path file = dataDirectory.resolve(FILE_NAME);
        try {
            return openFile(file, clock);
        } catch (IOException e) {
            if (!Files.exists(file) || Database.isEnvironmentFailure(e)) {
                throw e;
            }
            Path damagedFile = dataDirectory.resolve(FILE_NAME + ".damaged");
            LOGGER.warn("Moving the cache to {}, and fetching the records again: {}", damagedFile, e.getMessage());
            Files.move(file, damagedFile, StandardCopyOption.REPLACE_EXISTING);
            Files.deleteIfExists(dataDirectory.resolve(FILE_NAME + "-journal"));
            return openFile(file, clock);
        }
    }

    /** Returns the cached ciphertexts by ASN, and changes nothing. A node may be running. */
    public static Map<Integer, byte[]> readCiphertexts(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return Map.of();
        }
        try (Database reader = Database.openReader(file)) {
            return reader.readPragma("user_version") == 0
                    ? Map.of()
                    : reader
                            .queryRows(
                                    "SELECT asn, ciphertext FROM records",
                                    row -> Map.entry((int) row.getLong(1), row.getBytes(2)))
                            .stream()
                            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        }
    }

    private static StateCache openFile(Path file, Clock clock) throws IOException {
        if (!Files.exists(file)) {
            DurableFiles.writeSecret(file, new byte[0]);
        }
        StateCache cache = new StateCache(new Database(file), clock);
        try {
            cache.loadTables();
            return cache;
        } catch (IOException e) {
            cache.close();
            throw e;
        }
    }

    /** Writes nothing to an existing cache, so a node starts on a full disk. A write-ahead log would need new files. */
    private void loadTables() throws IOException {
        if (database.readPragma("user_version") == 0) {
            database.runTransaction(() -> {
                for (String statement : SCHEMA) {
                    database.executeStatement(statement);
                }
            });
        }
        long uptimeMillis = database.queryRows("SELECT max(millis) FROM uptime", row -> row.getLong(1))
                .get(0);
        originNanos = clock.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(uptimeMillis);
        openedEntries = database
                .queryRows(
                        "SELECT asn, ciphertext, saved_uptime_millis FROM records",
                        row -> Map.entry(
                                (int) row.getLong(1),
                                new Entry(row.getBytes(2), Math.max(0, uptimeMillis - row.getLong(3)))))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns, by ASN, what the file held when it was opened. Later calls return nothing, which frees the memory. */
    Map<Integer, Entry> takeEntries() {
        Map<Integer, Entry> entries = openedEntries;
        openedEntries = Map.of();
        return entries;
    }

    /** Returns the ciphertext that the cached one replaced, from which a record can be repaired. */
    public byte @Nullable [] readPreviousCiphertext(int asn) throws IOException {
        List<byte[]> rows = database.queryRows(
                "SELECT previous_ciphertext FROM records WHERE previous_ciphertext NOT NULL AND asn = "
                        + Asn.toLong(asn),
                row -> row.getBytes(1));
        return rows.isEmpty() ? null : rows.get(0);
    }

    /** Saves {@code ciphertexts}, by ASN, and the uptime in one durable transaction. */
    public void saveRecords(Map<Integer, byte[]> ciphertexts) throws IOException {
        long uptimeMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - originNanos);
        database.runTransaction(() -> {
            database.executeStatement("UPDATE uptime SET millis = " + uptimeMillis);
            database.updateRows(
                    SAVE_RECORD,
                    ciphertexts.entrySet().stream()
                            .map(entry -> new Object[] {Asn.toLong(entry.getKey()), entry.getValue(), uptimeMillis})
                            .toList());
        });
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
