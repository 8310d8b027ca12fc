package org.hopproof.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The secrets of one host's networks, in one SQLite file with mode 0600. A write is durable when its method returns;
 * after an {@link IOException} it may or may not be on disk. Thread-safe, and operator commands may use the file while
 * the node runs. Methods block, so event loops must not call them.
 */
public final class NodeStore implements Closeable {
    public static final String FILE_NAME = "node.db";

    private static final int FORMAT_VERSION = 1;
    private static final String RESTORE_ACTION = "; stop the node and run 'hopproof restore --replace' with a backup";
    private static final List<String> SCHEMA = List.of("""
            CREATE TABLE networks (
                asn INTEGER PRIMARY KEY, keys BLOB NOT NULL, next_keys BLOB,
                router_hash BLOB NOT NULL, operator_hash BLOB NOT NULL, budget_state BLOB NOT NULL,
                initial_policy BLOB, is_move_requested INTEGER NOT NULL) STRICT
            """, """
            CREATE TABLE commitments (
                asn INTEGER NOT NULL, epoch INTEGER NOT NULL, leaf_count INTEGER NOT NULL,
                seed BLOB NOT NULL, root BLOB NOT NULL, policy BLOB NOT NULL, PRIMARY KEY (asn, epoch)) STRICT
            """, "PRAGMA user_version = " + FORMAT_VERSION);

    private final Path file;
    private final Database database;

    private NodeStore(Path file, Database database) {
        this.file = file;
        this.database = database;
    }

    /** Creates an empty store in {@code dataDirectory}, which must not hold one. */
    public static NodeStore create(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (Files.exists(file)) {
            throw new BadInputException(file + " already exists and holds private keys; choose another directory");
        }
        DurableFiles.createSecretDirectory(dataDirectory);
        DurableFiles.writeSecret(file, new byte[0]);
        try (Database database = new Database(file)) {
            database.runTransaction(() -> {
                for (String statement : SCHEMA) {
                    database.executeStatement(statement);
                }
            });
        }
        return open(dataDirectory);
    }

    /** Opens the store in {@code dataDirectory}. The message of a failure says what the operator must do. */
    public static NodeStore open(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new BadInputException(
                    file + " does not exist" + RESTORE_ACTION + ", or 'hopproof init' for a new member");
        }
        Database database = null;
        try {
            database = new Database(file);
            long version = database.readPragma("user_version");
            if (version != FORMAT_VERSION) {
                throw new IOException(file + " has format version " + version + ", not " + FORMAT_VERSION);
            }
            return new NodeStore(file, database);
        } catch (IOException e) {
            if (database != null) {
                database.close();
            }
            throw new IOException(e.getMessage() + RESTORE_ACTION, e);
        }
    }

    /** Moves the files of a closed store, which may be missing or corrupt, to {@code targetDirectory}. */
    public static void moveFiles(Path dataDirectory, Path targetDirectory) throws IOException {
        for (String name : List.of(FILE_NAME + "-journal", FILE_NAME)) {
            if (Files.exists(dataDirectory.resolve(name))) {
                Files.move(dataDirectory.resolve(name), targetDirectory.resolve(name));
            }
        }
    }

    /** Returns a number that changes whenever another connection writes to the store. */
    public long readDataVersion() throws IOException {
        return database.readPragma("data_version");
    }

    public List<StoredNetwork> loadNetworks() throws IOException {
        return loadRows("SELECT * FROM networks ORDER BY asn", NodeStore::readNetwork);
    }

    /** Returns the commitments of all networks, by ASN and then by epoch. */
    public List<StoredCommitment> loadCommitments() throws IOException {
        return loadRows(
                "SELECT * FROM commitments ORDER BY asn, epoch",
                row -> new StoredCommitment(
                        PolicyCodec.decode((int) row.getLong("asn"), row.getBytes("policy")),
                        row.getInt("epoch"),
                        row.getInt("leaf_count"),
                        row.getBytes("seed"),
                        row.getBytes("root")));
    }

    private <T> List<T> loadRows(String sql, Database.RowReader<T> reader) throws IOException {
        try {
            return database.queryRows(sql, reader);
        } catch (IOException e) {
            throw new IOException(e.getMessage() + RESTORE_ACTION, e);
        }
    }

    private static StoredNetwork readNetwork(ResultSet row) throws SQLException {
        int asn = (int) row.getLong("asn");
        byte[] nextKeys = row.getBytes("next_keys");
        byte[] initialPolicy = row.getBytes("initial_policy");
        return new StoredNetwork(
                asn,
                NetworkKeys.fromBytes(row.getBytes("keys")),
                nextKeys == null ? null : NetworkKeys.fromBytes(nextKeys),
                row.getBytes("router_hash"),
                row.getBytes("operator_hash"),
                row.getBytes("budget_state"),
                initialPolicy == null ? null : PolicyCodec.decode(asn, initialPolicy),
                row.getBoolean("is_move_requested"));
    }

    /** Adds networks that the store does not hold, with their commitments, in one transaction. */
    public void addNetworks(List<StoredNetwork> networks, List<StoredCommitment> commitments) throws IOException {
        database.runTransaction(() -> {
            database.updateRows(
                    "INSERT INTO networks VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                    networks.stream().map(NodeStore::encodeNetwork).toList());
            insertCommitments(commitments);
        });
    }

    private static @Nullable Object[] encodeNetwork(StoredNetwork network) {
        return new @Nullable Object[] {
            Asn.toLong(network.asn()),
            network.keys().toBytes(),
            network.nextKeys() == null ? null : network.nextKeys().toBytes(),
            network.routerCredentialHash(),
            network.operatorCredentialHash(),
            network.budgetState(),
            network.initialPolicy() == null ? null : PolicyCodec.encode(network.initialPolicy()),
            network.isMoveRequested()
        };
    }

    /**
     * Saves {@code commitments} in one transaction. Of each network's other commitments it keeps only the preceding
     * epoch, which stays current until the log accepts the new one.
     */
    public void saveCommitments(List<StoredCommitment> commitments) throws IOException {
        database.runTransaction(() -> {
            database.updateRows(
                    "DELETE FROM commitments WHERE asn = ? AND epoch != ?",
                    commitments.stream()
                            .map(commitment ->
                                    new Object[] {Asn.toLong(commitment.policy().asn()), commitment.epoch() - 1})
                            .toList());
            insertCommitments(commitments);
        });
    }

    private void insertCommitments(List<StoredCommitment> commitments) throws IOException {
        database.updateRows(
                "INSERT INTO commitments VALUES (?, ?, ?, ?, ?, ?)",
                commitments.stream()
                        .map(commitment -> new Object[] {
                            Asn.toLong(commitment.policy().asn()),
                            commitment.epoch(),
                            commitment.leafCount(),
                            commitment.seed(),
                            commitment.root(),
                            PolicyCodec.encode(commitment.policy())
                        })
                        .toList());
    }

    public void saveBudgetState(int asn, byte[] encoded) throws IOException {
        updateNetwork(asn, "budget_state = ?", encoded);
    }

    public void saveCredential(int asn, Access access, String credential) throws IOException {
        updateNetwork(
                asn, access == Access.ROUTER ? "router_hash = ?" : "operator_hash = ?", Credentials.hash(credential));
    }

    /** Asks the node to rotate to {@code nextKeys}. An unfinished rotation keeps its keys, which the log may hold. */
    public void requestKeyRotation(int asn, NetworkKeys nextKeys) throws IOException {
        updateNetwork(asn, "next_keys = coalesce(next_keys, ?)", nextKeys.toBytes());
    }

    /** Replaces the keys with the next keys. */
    public void finishKeyRotation(int asn) throws IOException {
        updateNetwork(asn, "keys = coalesce(next_keys, keys), next_keys = ?", null);
    }

    public void setMoveRequested(List<Integer> asns, boolean isMoveRequested) throws IOException {
        database.runTransaction(() -> {
            for (int asn : asns) {
                updateNetwork(asn, "is_move_requested = ?", isMoveRequested);
            }
        });
    }

    /** Reads both tables in one transaction. */
    public Backup createBackup(byte[] hostKey) throws IOException {
        List<StoredNetwork> networks = new ArrayList<>();
        List<StoredCommitment> commitments = new ArrayList<>();
        database.runTransaction(() -> {
            networks.addAll(loadNetworks());
            commitments.addAll(loadCommitments());
        });
        return new Backup(hostKey, networks, commitments);
    }

    private void updateNetwork(int asn, String assignments, @Nullable Object value) throws IOException {
        if (database.updateRow("UPDATE networks SET " + assignments + " WHERE asn = ?", value, Asn.toLong(asn)) == 0) {
            throw new BadInputException(file + " does not hold " + Asn.format(asn));
        }
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
