package org.hopproof.prover.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Binary;
import org.hopproof.net.Database;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.SqliteLibrary;

/**
 * The secrets of one host's networks, in one SQLite file with mode 0600. A write is durable when its method returns;
 * after an {@link IOException} it may or may not be on disk. Thread-safe, and operator commands may use the file while
 * the node runs. Methods block, so event loops must not call them.
 */
public final class NodeStore implements Closeable {
    public static final String FILE_NAME = "node.db";
    public static final String JOURNAL_NAME = FILE_NAME + "-journal";

    /** While the data directory has this entry, the node's files are a mix of those before and after a restore. */
    public static final String UNFINISHED_RESTORE_NAME = "unfinished-restore";

    private static final int FORMAT_VERSION = 4;
    private static final String RESTORE_ACTION = "; stop the node and run 'hopproof restore --replace' with a backup";
    private static final String SELECT_REQUESTS = "SELECT * FROM secrets_requests ORDER BY time_millis";
    private static final String UNREPLICATED_TABLE =
            "CREATE TABLE unreplicated_requests (asn INTEGER PRIMARY KEY) STRICT";
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE network_states (asn INTEGER PRIMARY KEY, state BLOB NOT NULL) STRICT",
            "CREATE TABLE move_requests (asn INTEGER PRIMARY KEY) STRICT",
            """
            CREATE TABLE secrets_requests (
                asn INTEGER NOT NULL, time_millis INTEGER NOT NULL, kind TEXT NOT NULL, value BLOB NOT NULL,
                PRIMARY KEY (asn, time_millis)) STRICT
            """,
            "CREATE TABLE ledger_copies (host TEXT PRIMARY KEY, ledger BLOB NOT NULL) STRICT",
            UNREPLICATED_TABLE,
            "PRAGMA user_version = " + FORMAT_VERSION);

    private final Path file;
    private final Database database;

    private NodeStore(Path file, Database database) {
        this.file = file;
        this.database = database;
    }

    /** Creates a store with {@code networks} in {@code dataDirectory}, which must not hold one. A crash leaves none. */
    public static void create(Path dataDirectory, List<StoredNetwork> networks) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (Files.exists(file)) {
            throw new BadInputException(file + " already exists and holds private keys; choose another directory");
        }
        DurableFiles.createSecretDirectory(dataDirectory);
        Path temporaryFile = dataDirectory.resolve(FILE_NAME + ".new");
        DurableFiles.writeSecret(temporaryFile, new byte[0]);
        try (NodeStore store = new NodeStore(temporaryFile, new Database(temporaryFile))) {
            store.database.runTransaction(() -> {
                store.createTables();
                store.writeNetworks(networks);
            });
        }
        Files.deleteIfExists(dataDirectory.resolve(FILE_NAME + ".new-journal"));
        Files.deleteIfExists(dataDirectory.resolve(JOURNAL_NAME));
        Files.move(temporaryFile, file);
        DurableFiles.syncPath(dataDirectory);
    }

    private void createTables() throws IOException {
        for (String statement : SCHEMA) {
            database.executeStatement(statement);
        }
    }

    private void migrateFormat() throws IOException {
        // Another process may have migrated the store before this transaction began.
        long version = database.readPragma("user_version");
        if (version == 1) {
            createTables();
            writeNetworks(Version1Format.readTables(database).convertNetworks());
            database.executeStatement("INSERT INTO move_requests SELECT asn FROM networks WHERE is_move_requested");
            database.executeStatement("DROP TABLE networks");
            database.executeStatement("DROP TABLE commitments");
        } else if (version < FORMAT_VERSION) {
            migrateRequests(
                    database.queryRows(
                            "SELECT state FROM network_states", row -> decodeNetwork(row.getBytes(1), version == 2)),
                    database.queryRows(SELECT_REQUESTS, row -> readRequest(row, row.getBytes("value"))));
            database.executeStatement(UNREPLICATED_TABLE);
            database.executeStatement("PRAGMA user_version = " + FORMAT_VERSION);
        }
    }

    /** Rewrites the rows of version 2 or 3, whose secrets name their requests by time, with ids and checksums. */
    private void migrateRequests(List<StoredNetwork> networks, List<SecretsRequest.Queued> requests)
            throws IOException {
        Map<Integer, List<SecretsRequest.Queued>> requestsByAsn =
                requests.stream().collect(Collectors.groupingBy(SecretsRequest.Queued::asn));
        List<StoredNetwork> migrated = new ArrayList<>();
        for (StoredNetwork network : networks) {
            List<SecretsRequest.Queued> queue = requestsByAsn.getOrDefault(network.asn(), List.of());
            NetworkSecrets pending = network.pendingSecrets();
            migrated.add(network.withSecrets(
                    addIncludedIds(network.secrets(), queue), pending == null ? null : addIncludedIds(pending, queue)));
        }
        writeNetworks(migrated);
        writeRequests(requests);
    }

    /** Only an equal time identifies a request, since another host's request may have raised the secrets' time. */
    private static NetworkSecrets addIncludedIds(NetworkSecrets secrets, List<SecretsRequest.Queued> queue) {
        long requestMillis = secrets.version().requestMillis();
        if (queue.stream().noneMatch(queued -> queued.timeMillis() == requestMillis)) {
            return secrets;
        }
        return secrets.withRequestIds(queue.stream()
                .filter(queued -> queued.timeMillis() <= requestMillis)
                .map(SecretsRequest.Queued::computeId)
                .toList());
    }

    /** Opens the store in {@code dataDirectory}, migrating versions 1 to 3. The message of a failure says what the operator must do. */
    public static NodeStore open(Path dataDirectory) throws IOException {
        checkRestoreFinished(dataDirectory);
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new BadInputException(
                    file + " does not exist" + RESTORE_ACTION + ", or 'hopproof init' for a new member");
        }
        SqliteLibrary.load();
        Database database = null;
        try {
            database = new Database(file);
            long version = database.readPragma("user_version");
            NodeStore store = new NodeStore(file, database);
            if (version >= 1 && version < FORMAT_VERSION) {
                if (DataDirectoryLock.isLocked(dataDirectory)) {
                    throw new BadInputException("an earlier version of hopproof is running on " + dataDirectory
                            + ", and could not read the store after its migration; restart that node first");
                }
                database.runTransaction(store::migrateFormat);
            } else if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version " + version + ", not " + FORMAT_VERSION);
            }
            return store;
        } catch (IOException | BadInputException e) {
            if (database != null) {
                database.close();
            }
            if (e instanceof BadInputException badInput) {
                throw badInput;
            }
            throw addRemedy((IOException) e);
        }
    }

    /** A restore would set an intact store aside for an older one, so only damage gets that advice. */
    private static IOException addRemedy(IOException failure) {
        return Database.isEnvironmentFailure(failure)
                ? failure
                : new DamagedStoreException(failure.getMessage() + RESTORE_ACTION, failure);
    }

    /** Raises {@link BadInputException} if a restore into {@code dataDirectory} has not finished. */
    public static void checkRestoreFinished(Path dataDirectory) {
        if (Files.exists(dataDirectory.resolve(UNFINISHED_RESTORE_NAME))) {
            throw new BadInputException(
                    "a restore into " + dataDirectory + " has not finished; run the same 'hopproof restore' again");
        }
    }

    /** Returns a number that changes whenever another connection writes to the store. */
    public long readDataVersion() throws IOException {
        return database.readPragma("data_version");
    }

    /** Returns the networks in ascending order of ASN. */
    public List<StoredNetwork> loadNetworks() throws IOException {
        return loadRows("SELECT state FROM network_states ORDER BY asn", NodeStore::readNetwork);
    }

    public StoredNetwork loadNetwork(int asn) throws IOException {
        return loadRows("SELECT state FROM network_states WHERE asn = " + Asn.toLong(asn), NodeStore::readNetwork)
                .stream()
                .findFirst()
                .orElseThrow(() -> new BadInputException(file + " does not hold " + Asn.format(asn)));
    }

    private static StoredNetwork readNetwork(ResultSet row) throws SQLException {
        return decodeNetwork(Checksums.removeChecksum(row.getBytes("state")), false);
    }

    private static StoredNetwork decodeNetwork(byte[] state, boolean isLegacy) {
        return Binary.decode(state, input -> StoredNetwork.readFrom(input, isLegacy));
    }

    private <T> List<T> loadRows(String sql, Database.RowReader<T> reader) throws IOException {
        try {
            return database.queryRows(sql, reader);
        } catch (IOException e) {
            throw addRemedy(e);
        }
    }

    /**
     * Adds or replaces {@code networks} in one transaction. While a node runs, only that node may call it.
     */
    public void saveNetworks(List<StoredNetwork> networks) throws IOException {
        database.runTransaction(() -> writeNetworks(networks));
    }

    private void writeNetworks(List<StoredNetwork> networks) throws IOException {
        database.updateRows(
                "INSERT OR REPLACE INTO network_states VALUES (?, ?)",
                networks.stream()
                        .map(network -> new Object[] {
                            Asn.toLong(network.asn()), Checksums.appendChecksum(Binary.encode(network::writeTo))
                        })
                        .toList());
    }

    /**
     * Deletes {@code finished}, which tells their commands that they are done.
     *
     * @param unreplicatedAsns the networks of which a host has not confirmed the change
     */
    public void deleteRequests(List<SecretsRequest.Queued> finished, Set<Integer> unreplicatedAsns) throws IOException {
        database.runTransaction(() -> {
            for (SecretsRequest.Queued queued : finished) {
                long asn = Asn.toLong(queued.asn());
                database.updateRow(
                        "DELETE FROM secrets_requests WHERE asn = ? AND time_millis = ?", asn, queued.timeMillis());
                database.updateRow(
                        unreplicatedAsns.contains(queued.asn())
                                ? "INSERT OR IGNORE INTO unreplicated_requests VALUES (?)"
                                : "DELETE FROM unreplicated_requests WHERE asn = ?",
                        asn);
            }
        });
    }

    /** Returns whether every host of {@code asn} had confirmed its latest finished request when that finished. */
    public boolean isLastRequestReplicated(int asn) throws IOException {
        return loadRows("SELECT asn FROM unreplicated_requests WHERE asn = " + Asn.toLong(asn), row -> row.getLong(1))
                .isEmpty();
    }

    /** Returns whether {@code queued} is still to take effect. */
    public boolean hasRequest(SecretsRequest.Queued queued) throws IOException {
        return loadRequests().stream()
                .anyMatch(row -> row.asn() == queued.asn() && row.timeMillis() == queued.timeMillis());
    }

    /** Queues {@code request} behind the network's earlier ones. The node executes it once it runs and reaches the log. */
    public SecretsRequest.Queued addRequest(int asn, SecretsRequest request) throws IOException {
        AtomicLong timeMillis = new AtomicLong(System.currentTimeMillis());
        database.runTransaction(() -> {
            loadRequests().forEach(queued -> timeMillis.accumulateAndGet(queued.timeMillis() + 1, Math::max));
            writeRequests(List.of(new SecretsRequest.Queued(loadNetwork(asn).asn(), timeMillis.get(), request)));
        });
        return new SecretsRequest.Queued(asn, timeMillis.get(), request);
    }

    /** Queues the requests of a backup with their identities, so that none applies a second time. */
    public void restoreRequests(List<SecretsRequest.Queued> requests) throws IOException {
        database.runTransaction(() -> writeRequests(requests));
    }

    private void writeRequests(List<SecretsRequest.Queued> requests) throws IOException {
        for (SecretsRequest.Queued queued : requests) {
            database.updateRow(
                    "INSERT OR REPLACE INTO secrets_requests VALUES (?, ?, ?, ?)",
                    Asn.toLong(queued.asn()),
                    queued.timeMillis(),
                    queued.request().kind().name(),
                    Checksums.appendChecksum(queued.request().value()));
        }
    }

    /** Returns the queued requests, oldest first. */
    public List<SecretsRequest.Queued> loadRequests() throws IOException {
        return loadRows(SELECT_REQUESTS, row -> readRequest(row, Checksums.removeChecksum(row.getBytes("value"))));
    }

    private static SecretsRequest.Queued readRequest(ResultSet row, byte[] value) throws SQLException {
        return new SecretsRequest.Queued(
                (int) row.getLong("asn"),
                row.getLong("time_millis"),
                new SecretsRequest(SecretsRequest.Kind.valueOf(row.getString("kind")), value));
    }

    /** Sets whether the node takes the networks over from the host that the directory names. */
    public void setMoveRequested(List<Integer> asns, boolean isMoveRequested) throws IOException {
        database.runTransaction(() -> database.updateRows(
                isMoveRequested
                        ? "INSERT OR IGNORE INTO move_requests VALUES (?)"
                        : "DELETE FROM move_requests WHERE asn = ?",
                asns.stream().map(asn -> new Object[] {Asn.toLong(asn)}).toList()));
    }

    public Set<Integer> loadMoveRequests() throws IOException {
        return Set.copyOf(loadRows("SELECT asn FROM move_requests", row -> (int) row.getLong("asn")));
    }

    /** Keeps the budget ledger of another host, which gets it back if it loses its disk. */
    public void saveLedgerCopy(Fingerprint host, byte[] ledger) throws IOException {
        database.updateRow("INSERT OR REPLACE INTO ledger_copies VALUES (?, ?)", host.hex(), ledger);
    }

    public Optional<byte[]> loadLedgerCopy(Fingerprint host) throws IOException {
        return loadRows("SELECT ledger FROM ledger_copies WHERE host = '" + host.hex() + "'", row -> row.getBytes(1))
                .stream()
                .findFirst();
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
