package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Database;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;

/** Restores backups, and compares the files of nodes. */
abstract class RestoreTestBase extends MemberTestBase {
    /** Files that are compared by table, or hold no state of a network. */
    private static final Set<String> UNCOMPARED_FILE_NAMES =
            Set.of(NodeStore.FILE_NAME, "node.db-journal", NodeFiles.ADMISSION_NAME);

    /** Returns the SHA-256 of every file that is not empty, so that a new kind of file fails the comparison. */
    static Map<Path, String> readFiles(Path directory) throws IOException {
        Map<Path, String> hashes = new HashMap<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.size(file) > 0
                        && !UNCOMPARED_FILE_NAMES.contains(file.getFileName().toString())) {
                    // The name of an archive is random.
                    hashes.put(
                            Path.of(directory
                                    .relativize(file)
                                    .toString()
                                    .replaceFirst("replaced-[0-9a-f]+/", "replaced/")),
                            HexFormat.of().formatHex(Sha256.hash(Files.readAllBytes(file))));
                }
            }
        }
        return hashes;
    }

    /** Returns the rows of every table of the store. */
    static Map<String, List<String>> readTables(Path directory) throws IOException {
        Map<String, List<String>> tables = new HashMap<>();
        try (Database database = new Database(directory.resolve("data").resolve(NodeStore.FILE_NAME))) {
            for (String name : database.queryRows(
                    "SELECT name FROM sqlite_schema WHERE type = 'table'", row -> row.getString(1))) {
                tables.put(name, database.queryRows("SELECT * FROM " + name + " ORDER BY 1", row -> {
                    StringBuilder text = new StringBuilder();
                    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                        text.append(HexFormat.of().formatHex(row.getBytes(column)))
                                .append(' ');
                    }
                    return text.toString();
                }));
            }
        }
        return tables;
    }

    static void configureLimits(Path directory, BudgetSettings limits) throws IOException {
        NodeConfig config = NodeConfig.load(getConfig(directory));
        config.budget = limits;
        config.save(getConfig(directory));
    }

    /** Lists the node and one standby in the network's stored secrets. */
    void addStandby() throws IOException {
        NodeFiles files = NodeFiles.load(getConfig(nodeDirectory));
        List<HostRecord> hosts = List.of(
                new HostRecord(new Address("127.0.0.1", 1), files.loadFingerprint()),
                new HostRecord(new Address("127.0.0.1", 2), Identity.generate().getFingerprint()));
        try (NodeStore store = files.openStore()) {
            StoredNetwork network = store.loadNetwork(ASN);
            store.saveNetworks(List.of(network.withSecrets(network.secrets().withHosts(hosts), null)));
        }
    }

    void saveNetworkBackup() {
        runCommand(
                new BackupCommand(),
                "--config",
                getConfig(nodeDirectory),
                "--output",
                backupFile,
                "--as",
                "4200000000");
    }

    Path addToAnotherHost() {
        Path target = root.resolve("other");
        runInit("--as", "64501", "--directory", target);
        saveNetworkBackup();
        restoreBackup(target);
        return target;
    }

    String restoreBackup(Path directory, Object... options) {
        Stream<Object> arguments = Stream.of(
                "--config",
                getConfig(directory),
                "--input",
                backupFile,
                "--passphrase-file",
                nodeDirectory.resolve("backup.passphrase"));
        return runCommand(
                new RestoreCommand(),
                Stream.concat(arguments, Stream.of(options)).toArray());
    }
}
