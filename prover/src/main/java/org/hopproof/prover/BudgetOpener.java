package org.hopproof.prover;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetSpec;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.budget.BudgetStateStore;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.store.NodeStore;

/** Compares a host's ledger and enforcement settings with the log, also those of networks that move here. Thread-safe. */
final class BudgetOpener {
    private final Path ledgerDirectory;
    private final NodeStore store;
    private final Fingerprint host;
    private final BudgetSettings budgetSettings;
    private final Clock clock;
    private final List<Prover> provers;
    private final SettingsCoordinator settingsCoordinator;
    private volatile boolean hasLoggedLedger;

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
    void handleSync(Directory directory) {
        settingsCoordinator.handleSync(directory);
    }

    /** Gives each prover its budget. Call it once, after the first sync. */
    BudgetGroup openBudgets(Directory directory, BudgetStateStore stateStore) throws IOException {
        List<BudgetSpec> specs = provers.stream()
                .map(prover -> {
                    int index = directory.findIndex(prover.getAsn());
                    return new BudgetSpec(
                            prover.getAsn(),
                            budgetSettings,
                            BudgetState.decode(prover.getNetwork().budgetState()),
                            index >= 0 && directory.getEpoch(index) > 0);
                })
                .toList();
        int hostIndex = directory.findHostIndex(host);
        int[] movingIndexes = store.loadMoveRequests().stream()
                .mapToInt(directory::findIndex)
                .filter(index -> index >= 0
                        && directory.getCommitterIndex(index) >= 0
                        && !directory.isHostedBy(index, hostIndex))
                .toArray();
        long loggedCheckpoint = hostIndex >= 0
                ? HostCheckpoint.read(directory, hostIndex).ledgerCheckpoint()
                : findMovedCheckpoint(directory, movingIndexes);
        hasLoggedLedger = loggedCheckpoint > 0;
        BudgetGroup group = BudgetGroup.open(ledgerDirectory, clock, specs, loggedCheckpoint, stateStore);
        if (hostIndex >= 0) {
            // A network that returns to a former host finds an account that lacks what it paid elsewhere.
            IntStream.of(movingIndexes)
                    .forEach(index -> group.getBudget(directory.getAsn(index)).markLost());
        } else if (hasLoggedLedger) {
            group.repeatCheckpoint();
        }
        for (Prover prover : provers) {
            int index = directory.findIndex(prover.getAsn());
            if (index >= 0 && prover.isOutdated()) {
                group.getBudget(prover.getAsn()).reduceShare(countHosts(directory, index));
            }
            prover.setBudget(group.getBudget(prover.getAsn()));
        }
        settingsCoordinator.setBudgets(
                group,
                directory,
                IntStream.of(movingIndexes).mapToObj(directory::getAsn).toList());
        return group;
    }

    private static int countHosts(Directory directory, int networkIndex) {
        return (int) IntStream.range(0, Directory.SLOT_COUNT)
                .filter(slot -> directory.getHostIndex(networkIndex, slot) >= 0)
                .count();
    }

    /**
     * A host with a new key continues the ledger of the host that it replaces, so an old copy must not pass. It must be as
     * new as any host's, unless it names its host.
     */
    private long findMovedCheckpoint(Directory directory, int[] movingIndexes) throws IOException {
        Map<Integer, Integer> ledgerSlots =
                movingIndexes.length == 0 ? Map.of() : BudgetGroup.readHostSlots(ledgerDirectory);
        long latest = 0;
        Map<Integer, Prover> proverByAsn = provers.stream().collect(Collectors.toMap(Prover::getAsn, prover -> prover));
        for (int index : movingIndexes) {
            int asn = directory.getAsn(index);
            List<HostRecord> hosts = Objects.requireNonNull(proverByAsn.get(asn))
                    .getNetwork()
                    .secrets()
                    .hosts();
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
