package org.hopproof.prover;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetSpec;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.budget.BudgetStateStore;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.budget.LedgerImport;
import org.hopproof.prover.replication.Generations;
import org.hopproof.prover.store.NodeStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a host's ledger and enforcement settings with the log, also those of networks that move here. Thread-safe. */
final class BudgetOpener {
    private static final Logger LOGGER = LoggerFactory.getLogger(BudgetOpener.class);

    /** @param formerHosts the other hosts of the network, with the checkpoints that this host has compared */
    private record Move(int asn, boolean wasHosted, Map<Fingerprint, HostCheckpoint> formerHosts) {}

    private final Path ledgerDirectory;
    private final NodeStore store;
    private final Fingerprint host;
    private final BudgetSettings budgetSettings;
    private final Clock clock;
    private final List<Prover> provers;
    private final SettingsCoordinator settingsCoordinator;

    /** The moves that the log has yet to show. */
    private final Queue<Move> moves = new ConcurrentLinkedQueue<>();

    private volatile @Nullable BudgetGroup budgets;
    private volatile boolean hasLoggedLedger;
    private @Nullable Directory lastDirectory;

    BudgetOpener(
            Path ledgerDirectory,
            NodeStore store,
            Fingerprint host,
            BudgetSettings budgetSettings,
            Clock clock,
            List<Prover> provers,
            SettingsCoordinator settingsCoordinator) {
        this.ledgerDirectory = ledgerDirectory;
        this.store = store;
        this.host = host;
        this.budgetSettings = budgetSettings;
        this.clock = clock;
        this.provers = provers;
        this.settingsCoordinator = settingsCoordinator;
    }

    /** Returns whether the log held a ledger checkpoint of this host, or of one that it replaces, at the start. */
    boolean hasLoggedLedger() {
        return hasLoggedLedger;
    }

    /** Call it after each sync. */
    void handleSync(LogView view) {
        settingsCoordinator.handleSync(view);
        BudgetGroup group = budgets;
        if (group != null && !moves.isEmpty()) {
            moves.removeIf(move -> followMove(move, view.directory(), group));
        }
        if (group != null) {
            followDepartures(view.directory(), group);
        }
    }

    /**
     * Marks the account of each network that has left this host as lost. The charges of the remaining networks keep the
     * ledger's checkpoint current, so the checkpoint does not show that this account is outdated.
     */
    private synchronized void followDepartures(Directory directory, BudgetGroup group) {
        Directory previous = lastDirectory;
        lastDirectory = directory;
        int hostIndex = directory.findHostIndex(host);
        if (hostIndex < 0
                || directory.getHostedCount(hostIndex) == 0
                || (previous != null && directory.sharesNetworks(previous))) {
            return;
        }
        for (Prover prover : provers) {
            int asn = prover.getAsn();
            int index = directory.findIndex(asn);
            if (index >= 0 && directory.isHostedBy(index, hostIndex)) {
                group.setDeparted(asn, false);
            } else if (index >= 0
                    && directory.getCommitterIndex(index) >= 0
                    && (previous == null || listHosts(previous, asn).contains(host))
                    && moves.stream().noneMatch(move -> move.asn() == asn)) {
                group.setDeparted(asn, true);
            }
        }
    }

    /** The former hosts go on until the log shows the move. Returns whether it does. */
    private boolean followMove(Move move, Directory directory, BudgetGroup group) {
        move.formerHosts().replaceAll((formerHost, compared) -> {
            HostCheckpoint logged = HostCheckpoint.read(directory, directory.findHostIndex(formerHost));
            if (!move.wasHosted() && logged.ledgerCheckpoint() > compared.ledgerCheckpoint()) {
                group.getBudget(move.asn()).markLost();
            }
            if (!move.wasHosted() && logged.settingsGeneration() > compared.settingsGeneration()) {
                settingsCoordinator.followFormerHost(move.asn(), formerHost, logged.settingsGeneration());
            }
            return logged;
        });
        boolean isFinished = listHosts(directory, move.asn()).equals(List.of(host));
        if (isFinished) {
            // Only now, because a higher number would let the ledger pass after a former host's next charge.
            group.raiseCheckpoint(move.formerHosts().values().stream()
                    .mapToLong(HostCheckpoint::ledgerCheckpoint)
                    .reduce(0, Math::max));
            deleteImport(move.asn());
        }
        return isFinished;
    }

    private void deleteImport(int asn) {
        try {
            Files.deleteIfExists(ledgerDirectory.resolve(LedgerImport.getFileName(asn)));
        } catch (IOException e) {
            LOGGER.warn("cannot delete the imported ledger of {}: {}", Asn.format(asn), e.toString());
        }
    }

    static List<Fingerprint> listHosts(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        return IntStream.range(0, index < 0 ? 0 : Directory.SLOT_COUNT)
                .map(slot -> directory.getHostIndex(index, slot))
                .filter(hostIndex -> hostIndex >= 0)
                .mapToObj(directory::getHostFingerprint)
                .toList();
    }

    /** Gives each prover its budget. Call it once, after the first sync. */
    BudgetGroup openBudgets(Directory directory, BudgetStateStore stateStore) throws IOException {
        Set<Integer> requestedAsns = store.loadMoveRequests();
        // A revocation has erased the former hosts, so no checkpoint shows whether this disk is current.
        List<Integer> revokedAsns = requestedAsns.stream()
                .filter(asn -> hasErasedHosts(directory, asn))
                .toList();
        List<Move> requestedMoves = requestedAsns.stream()
                .map(asn -> createMove(asn, directory))
                .filter(move -> !move.formerHosts().isEmpty())
                .toList();
        Set<Integer> movingAsns = requestedMoves.stream()
                .filter(move -> !move.wasHosted())
                .map(Move::asn)
                .collect(Collectors.toSet());
        Map<Integer, LedgerImport> imports = loadImports();
        List<Prover> carried = provers.stream()
                .filter(prover -> movingAsns.contains(prover.getAsn()) && !imports.containsKey(prover.getAsn()))
                .toList();
        int hostIndex = directory.findHostIndex(host);
        long loggedCheckpoint = hostIndex >= 0
                ? HostCheckpoint.read(directory, hostIndex).ledgerCheckpoint()
                : findMovedCheckpoint(directory, carried);
        hasLoggedLedger = loggedCheckpoint > 0;
        List<BudgetSpec> specs =
                provers.stream().map(prover -> createSpec(prover, directory)).toList();
        BudgetGroup group = BudgetGroup.open(ledgerDirectory, clock, specs, loggedCheckpoint, stateStore);
        for (Fingerprint partner : listPartners()) {
            store.loadLedgerCopy(partner).ifPresent(copy -> group.loadPartnerCopy(partner, copy));
        }
        // Otherwise the ledger has an account that lacks what its network has paid elsewhere.
        boolean isFormerHostsLedger = hostIndex < 0 && haveCommonHost(directory, carried);
        for (Prover prover : provers) {
            int asn = prover.getAsn();
            Budget budget = group.getBudget(asn);
            LedgerImport imported = imports.get(asn);
            if (revokedAsns.contains(asn) || (movingAsns.contains(asn) && (imported != null || !isFormerHostsLedger))) {
                budget.markLost();
            }
            List<Fingerprint> hosts = listHosts(directory, asn);
            if (prover.isOutdated()) {
                budget.reduceShare(hosts.size());
            }
            prover.setBudget(budget);
            if (imported != null) {
                importAccount(group, asn, imported, movingAsns.contains(asn), directory);
            }
        }
        // A later move compares its backup with this host alone. The time in seconds exceeds both numbers of the erased
        // hosts.
        long minCheckpoint = revokedAsns.isEmpty() ? 0 : Generations.computeGeneration(clock.getWallMillis()) + 1;
        settingsCoordinator.setBudgets(
                group, directory, requestedMoves.stream().map(Move::asn).toList(), revokedAsns, minCheckpoint);
        if (minCheckpoint > 0) {
            group.raiseCheckpoint(minCheckpoint);
        }
        moves.addAll(requestedMoves);
        followDepartures(directory, group);
        budgets = group;
        return group;
    }

    private BudgetSpec createSpec(Prover prover, Directory directory) {
        int index = directory.findIndex(prover.getAsn());
        // A second admission has no epoch. It starts with a full budget only on a host without a logged ledger.
        return new BudgetSpec(
                prover.getAsn(),
                budgetSettings,
                BudgetState.decode(prover.getNetwork().budgetState()),
                index >= 0 && (hasLoggedLedger ? directory.getLastEpoch(index) : directory.getEpoch(index)) > 0);
    }

    /** A host that was bound since, but has not committed, may not have logged a checkpoint either. */
    private static boolean hasErasedHosts(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        return index >= 0
                && directory.getLastEpoch(index) > 0
                && (directory.getEpoch(index) == 0 || listHosts(directory, asn).isEmpty());
    }

    private Move createMove(int asn, Directory directory) {
        List<Fingerprint> hosts = listHosts(directory, asn);
        return new Move(
                asn,
                hosts.contains(host),
                hosts.stream()
                        .filter(other -> !other.equals(host))
                        .collect(Collectors.toMap(
                                other -> other,
                                other -> HostCheckpoint.read(directory, directory.findHostIndex(other)))));
    }

    private List<Fingerprint> listPartners() {
        return provers.stream()
                .flatMap(prover -> prover.getPartners().stream())
                .map(partner -> partner.getHost().fingerprint())
                .distinct()
                .toList();
    }

    private Map<Integer, LedgerImport> loadImports() throws IOException {
        Map<Integer, LedgerImport> imports = new HashMap<>();
        for (Prover prover : provers) {
            LedgerImport imported = LedgerImport.load(ledgerDirectory, prover.getAsn());
            if (imported != null) {
                imports.put(prover.getAsn(), imported);
            }
        }
        return imports;
    }

    /** The file stays until the network is here, because a move may take several starts. */
    private void importAccount(
            BudgetGroup group, int asn, LedgerImport imported, boolean isMoving, Directory directory) {
        List<Fingerprint> hosts = listHosts(directory, asn);
        boolean isOwnShare =
                hosts.contains(imported.host()) && (isMoving || imported.host().equals(host));
        long minCheckpoint = isOwnShare
                ? HostCheckpoint.read(directory, directory.findHostIndex(imported.host()))
                        .ledgerCheckpoint()
                : Long.MAX_VALUE;
        boolean isSaved = group.importAccount(imported, minCheckpoint)
                .handle((unused, failure) -> failure == null)
                .join();
        if (isSaved && hosts.contains(host)) {
            deleteImport(asn);
        }
    }

    /** A ledger is that of one host, and checkpoints of different hosts are not comparable. */
    private static boolean haveCommonHost(Directory directory, List<Prover> moving) {
        return moving.isEmpty()
                || listHosts(directory, moving.get(0).getAsn()).stream()
                        .anyMatch(candidate -> moving.stream()
                                .allMatch(prover ->
                                        listHosts(directory, prover.getAsn()).contains(candidate)));
    }

    /**
     * A host with a new key continues the ledger of the host that it replaces, so an old copy must not pass. It must be as
     * new as any host's, unless it names its host.
     */
    private long findMovedCheckpoint(Directory directory, List<Prover> moving) throws IOException {
        Map<Integer, Integer> ledgerSlots = moving.isEmpty() ? Map.of() : BudgetGroup.readHostSlots(ledgerDirectory);
        long latest = 0;
        for (Prover prover : moving) {
            int asn = prover.getAsn();
            int index = directory.findIndex(asn);
            List<HostRecord> hosts = prover.getNetwork().secrets().hosts();
            int ledgerSlot = ledgerSlots.getOrDefault(asn, hosts.size());
            int ledgerHostIndex = ledgerSlot < hosts.size()
                    ? directory.findHostIndex(hosts.get(ledgerSlot).fingerprint())
                    : -1;
            for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
                int hostIndex = directory.getHostIndex(index, slot);
                HostCheckpoint logged = HostCheckpoint.read(directory, hostIndex);
                boolean isOtherLedger = hostIndex != ledgerHostIndex && directory.isHostedBy(index, ledgerHostIndex);
                latest = Math.max(latest, isOtherLedger ? 0 : logged.ledgerCheckpoint());
            }
        }
        return latest;
    }
}
