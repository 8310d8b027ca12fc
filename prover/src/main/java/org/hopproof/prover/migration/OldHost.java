package org.hopproof.prover.migration;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Database;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;

/** All that one host of version 0.1.0 to 0.4.0 has stored, from its data directory or from a backup. Immutable. */
public final class OldHost {
    public static final String STORE_NAME = "node.db";

    static final String LEDGER_DIRECTORY = "ledger";
    static final String UNFINISHED_RESTORE_NAME = "unfinished-restore";
    private static final int LAST_STORE_VERSION = 4;

    /** The ledger file with one network's account from another host: a CRC-32C, that host's fingerprint and an export. */
    private static final String ACCOUNT_FILE_PREFIX = "import-";

    /**
     * @param movingAsns the networks that {@code move} has requested for this host
     * @param ledgerCopies the exports that the other hosts have sent
     */
    record Store(
            List<OldNetwork> networks,
            List<OldRequest> requests,
            Set<Integer> movingAsns,
            Map<Fingerprint, byte[]> ledgerCopies) {}

    private final Store store;
    private final OldSettings settings;
    private final boolean isBackup;
    private final Map<Fingerprint, List<OldLedger>> ledgersByHost = new HashMap<>();

    /** {@code fingerprint} is that of the host to which the ledger belongs, if it is known. */
    OldHost(
            @Nullable Fingerprint fingerprint,
            Store store,
            Map<String, byte[]> ledgerFiles,
            OldSettings settings,
            boolean isBackup) {
        this.store = store;
        this.settings = settings;
        this.isBackup = isBackup;
        addLedger(
                fingerprint,
                OldLedger.readFiles(ledgerFiles.get(OldLedger.SNAPSHOT_NAME), ledgerFiles.get(OldLedger.JOURNAL_NAME)));
        store.ledgerCopies.forEach((host, export) -> addLedger(host, OldLedger.readExport(ByteBuffer.wrap(export))));
        int exportOffset = Integer.BYTES + Sha256.LENGTH;
        ledgerFiles.forEach((name, bytes) -> {
            if (name.startsWith(ACCOUNT_FILE_PREFIX)
                    && bytes.length > exportOffset
                    && OldLedger.hasLeadingChecksum(ByteBuffer.wrap(bytes))) {
                addLedger(
                        Fingerprint.fromBytes(Arrays.copyOfRange(bytes, Integer.BYTES, exportOffset)),
                        OldLedger.readExport(ByteBuffer.wrap(bytes).position(exportOffset)));
            }
        });
    }

    /** Lets the import choose the newest ledger of either source. Only {@link OldData} calls it, before any import exists. */
    void addLedgersOf(OldHost other) {
        other.ledgersByHost.forEach((host, ledgers) -> ledgers.forEach(ledger -> addLedger(host, ledger)));
    }

    private void addLedger(@Nullable Fingerprint host, @Nullable OldLedger ledger) {
        if (host != null && ledger != null) {
            ledgersByHost.computeIfAbsent(host, key -> new ArrayList<>()).add(ledger);
        }
    }

    /** Reads the files of the stopped host {@code fingerprint}. A damaged ledger counts as spent; other damage is an error. */
    public static OldHost load(Path dataDirectory, Fingerprint fingerprint) throws IOException {
        if (Files.exists(dataDirectory.resolve(UNFINISHED_RESTORE_NAME))) {
            throw new BadInputException("a restore into " + dataDirectory
                    + " has not finished; repeat it with 'hopproof restore --replace'");
        }
        Map<String, byte[]> ledgerFiles = new HashMap<>();
        if (Files.isDirectory(dataDirectory.resolve(LEDGER_DIRECTORY))) {
            try (Stream<Path> files = Files.list(dataDirectory.resolve(LEDGER_DIRECTORY))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    ledgerFiles.put(String.valueOf(file.getFileName()), Files.readAllBytes(file));
                }
            }
        }
        Path settingsFile = dataDirectory.resolve(OldSettings.FILE_NAME);
        OldSettings settings = Files.exists(settingsFile)
                ? Json.readFile(Json.MAPPER, settingsFile, OldSettings.class)
                : OldSettings.NONE;
        Path storeFile = dataDirectory.resolve(STORE_NAME);
        try (Database database = new Database(storeFile)) {
            long version = database.readPragma("user_version");
            if (version < 1 || version > LAST_STORE_VERSION) {
                throw new BadInputException(
                        storeFile + " has format version " + version + "; expected 1 to " + LAST_STORE_VERSION);
            }
            return new OldHost(
                    fingerprint,
                    version == 1 ? readVersion1(database) : readStore(database, version),
                    ledgerFiles,
                    settings,
                    false);
        }
    }

    private static Store readStore(Database database, long version) throws IOException {
        Map<Fingerprint, byte[]> ledgerCopies = new HashMap<>();
        database.queryRows(
                        "SELECT host, ledger FROM ledger_copies",
                        row -> Map.entry(new Fingerprint(row.getString(1)), row.getBytes(2)))
                .forEach(copy -> ledgerCopies.put(copy.getKey(), copy.getValue()));
        return new Store(
                database.queryRows(
                        "SELECT state FROM network_states ORDER BY asn",
                        row -> OldNetwork.decode(removeChecksum(row.getBytes(1), version), version == 2)),
                database.queryRows(
                        "SELECT asn, time_millis, kind, value FROM secrets_requests ORDER BY time_millis",
                        row -> new OldRequest(
                                (int) row.getLong(1),
                                row.getLong(2),
                                OldRequest.Kind.valueOf(row.getString(3)),
                                removeChecksum(row.getBytes(4), version))),
                Set.copyOf(database.queryRows("SELECT asn FROM move_requests", row -> (int) row.getLong(1))),
                ledgerCopies);
    }

    /** Format 4 ends each value with its CRC-32C. */
    private static byte[] removeChecksum(byte[] stored, long version) {
        if (version < LAST_STORE_VERSION) {
            return stored;
        }
        int length = stored.length - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(stored, 0, Math.max(0, length));
        if (length < 0 || ByteBuffer.wrap(stored).getInt(length) != (int) checksum.getValue()) {
            throw new BadInputException("a row is damaged: its checksum does not match; restore a backup");
        }
        return Arrays.copyOf(stored, length);
    }

    private static Store readVersion1(Database database) throws IOException {
        List<OldNetwork.Version1Row> networks = database.queryRows(
                "SELECT * FROM networks ORDER BY asn",
                row -> new OldNetwork.Version1Row(
                        (int) row.getLong("asn"),
                        row.getBytes("keys"),
                        row.getBytes("next_keys"),
                        row.getBytes("router_hash"),
                        row.getBytes("operator_hash"),
                        row.getBytes("budget_state"),
                        row.getBytes("initial_policy")));
        List<OldCommitment.Version1Row> commitments = database.queryRows(
                "SELECT * FROM commitments ORDER BY asn, epoch",
                row -> new OldCommitment.Version1Row(
                        (int) row.getLong("asn"),
                        row.getInt("epoch"),
                        row.getInt("leaf_count"),
                        row.getBytes("seed"),
                        row.getBytes("root"),
                        row.getBytes("policy")));
        Set<Integer> movingAsns = Set.copyOf(
                database.queryRows("SELECT asn FROM networks WHERE is_move_requested", row -> (int) row.getLong(1)));
        return new Store(convertVersion1(networks, commitments), List.of(), movingAsns, Map.of());
    }

    static List<OldNetwork> convertVersion1(
            List<OldNetwork.Version1Row> networks, List<OldCommitment.Version1Row> commitments) {
        Map<Integer, List<OldCommitment.Version1Row>> rowsByAsn =
                commitments.stream().collect(groupingBy(OldCommitment.Version1Row::asn));
        return networks.stream()
                .map(network -> network.convert(rowsByAsn.getOrDefault(network.asn(), List.of())))
                .toList();
    }

    /**
     * Returns the import of each network, in ascending order of ASN.
     *
     * @param localHost the host that will run them
     * @param configuredLimits the limits in its configuration
     */
    public List<NetworkImport> listImports(Fingerprint localHost, BudgetSettings configuredLimits) {
        Map<Integer, List<OldRequest>> requestsByAsn = store.requests.stream().collect(groupingBy(OldRequest::asn));
        return store.networks.stream()
                .map(network -> new NetworkImport(
                        this,
                        network,
                        requestsByAsn.getOrDefault(network.asn(), List.of()),
                        localHost,
                        configuredLimits,
                        store.movingAsns.contains(network.asn())
                                ? NetworkImport.Authority.MOVE
                                : isBackup ? NetworkImport.Authority.TAKEOVER : NetworkImport.Authority.COMMITTER,
                        false))
                .toList();
    }

    boolean isBackup() {
        return isBackup;
    }

    OldSettings getSettings() {
        return settings;
    }

    /** Returns the newest ledger of {@code host} that has an account of {@code asn}. */
    @Nullable
    OldLedger findLedger(Fingerprint host, int asn) {
        return ledgersByHost.getOrDefault(host, List.of()).stream()
                .filter(ledger -> ledger.accounts.containsKey(asn))
                .reduce((first, second) -> second.checkpoint > first.checkpoint ? second : first)
                .orElse(null);
    }

    List<OldLedger.Account> listAccounts(int asn) {
        return ledgersByHost.values().stream()
                .flatMap(List::stream)
                .map(ledger -> ledger.accounts.get(asn))
                .filter(Objects::nonNull)
                .toList();
    }
}
