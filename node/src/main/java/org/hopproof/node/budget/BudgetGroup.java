package org.hopproof.node.budget;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.node.budget.BudgetReport.Status;
import org.hopproof.node.budget.LedgerEntry.EntryType;
import org.hopproof.node.budget.LedgerFiles.Content;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The budgets of one host. They share the ledger's files and its group commit, and nothing else. Thread-safe. */
public final class BudgetGroup implements Closeable {
    /** How often refills and expiry take effect, and a status change is logged. */
    private static final long REFRESH_INTERVAL_SECONDS = 5;

    private static final Logger LOGGER = LoggerFactory.getLogger(BudgetGroup.class);

    /** A network that is bound to this host, and so may sign its checkpoints. */
    public record Signer(int asn, NetworkKeys keys) {}

    private final Clock clock;
    private final BudgetStateStore store;
    private final Ledger ledger;
    private final Int2ObjectMap<Budget> budgets = new Int2ObjectOpenHashMap<>();
    private final ScheduledExecutorService maintenance =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("budget-maintenance", true));
    private final FastThreadLocal<Admission> admissions = new FastThreadLocal<>() {
        @Override
        protected Admission initialValue() {
            return new Admission(ledger);
        }
    };

    private BudgetGroup(LedgerFiles files, Clock clock, long timeMillis, long checkpoint, BudgetStateStore store) {
        this.clock = clock;
        this.store = store;
        ledger = new Ledger(files, clock, timeMillis, checkpoint, this::createSnapshotEntries);
    }

    /**
     * Recovers or creates the ledger in {@code directory}. Call it before the first commitment of any of the networks.
     * Entries of networks that {@code specs} omits are dropped.
     *
     * @param loggedCheckpoint this host's last checkpoint in the log, or 0; a ledger behind it was rolled back
     */
    public static BudgetGroup open(
            Path directory, Clock clock, List<BudgetSpec> specs, long loggedCheckpoint, BudgetStateStore store)
            throws IOException {
        Content content = LedgerFiles.recoverContent(directory);
        if (content == null) {
            content = new Content(clock.getWallMillis(), 0, List.of());
        }
        long checkpoint = Math.max(content.checkpoint(), loggedCheckpoint);
        BudgetGroup group = new BudgetGroup(new LedgerFiles(directory), clock, content.timeMillis(), checkpoint, store);
        try {
            group.createBudgets(specs, content, content.checkpoint() < loggedCheckpoint);
            group.refreshLimits();
            group.ledger.start();
        } catch (IOException | RuntimeException e) {
            group.close();
            throw e;
        }
        group.maintenance.scheduleWithFixedDelay(
                group::refreshLimits, REFRESH_INTERVAL_SECONDS, REFRESH_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return group;
    }

    private void createBudgets(List<BudgetSpec> specs, Content content, boolean isRolledBack) {
        Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();
        for (LedgerEntry entry : content.entries()) {
            accounts.computeIfAbsent(entry.network(), Account::new).apply(entry);
        }
        int lostCount = 0;
        for (BudgetSpec spec : specs) {
            boolean isIncomplete = isRolledBack || !accounts.containsKey(spec.asn());
            Account account = accounts.computeIfAbsent(spec.asn(), Account::new);
            if (isIncomplete && spec.hasCommitment()) {
                account.apply(new LedgerEntry(EntryType.LOST, spec.asn(), 0, 0, 0));
            }
            lostCount += account.isLost ? 1 : 0;
            budgets.put(spec.asn(), new Budget(spec, account, this, ledger));
        }
        if (lostCount > 0) {
            LOGGER.warn(
                    "The budget ledger of {} of {} networks is missing, corrupt or rolled back. Each refuses questions"
                            + " without a token until its operator runs 'hopproof budget reset'",
                    lostCount,
                    specs.size());
        }
    }

    /** Keeps the checkpoint of {@code host} in the log current until this group is closed. */
    public void startCheckpoints(
            LogMirror mirror, Fingerprint host, Function<Directory, Optional<Signer>> signerSource) {
        LedgerCheckpointer checkpointer = new LedgerCheckpointer(ledger, mirror, host, signerSource);
        maintenance.scheduleWithFixedDelay(
                checkpointer::appendIfDue, 0, LedgerCheckpointer.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public Budget getBudget(int asn) {
        Budget budget = budgets.get(asn);
        if (budget == null) {
            throw new IllegalArgumentException("this host has no budget for " + Asn.format(asn));
        }
        return budget;
    }

    /** Returns the number of networks in each status, for metrics. */
    public Map<Status, Integer> countByStatus() {
        Map<Status, Integer> counts = new EnumMap<>(Status.class);
        for (Status status : Status.values()) {
            counts.put(status, 0);
        }
        KeyedHash hash = new KeyedHash();
        for (Budget budget : budgets.values()) {
            counts.merge(budget.getLimiter().getStatus(hash), 1, Integer::sum);
        }
        return counts;
    }

    Ledger getLedger() {
        return ledger;
    }

    Admission getAdmission() {
        return admissions.get();
    }

    long getWallMillis() {
        return clock.getWallMillis();
    }

    CompletableFuture<?> runMaintenance(Runnable task) {
        return CompletableFuture.runAsync(task, maintenance);
    }

    void saveState(int asn, BudgetState state) throws IOException {
        store.save(asn, state.encode());
    }

    void refreshLimits() {
        KeyedHash hash = new KeyedHash();
        budgets.values().forEach(budget -> budget.getLimiter().refreshLimits(hash));
    }

    private List<LedgerEntry> createSnapshotEntries() {
        List<LedgerEntry> entries = new ArrayList<>();
        budgets.values().forEach(budget -> budget.getLimiter().addSnapshotEntries(entries));
        return entries;
    }

    @Override
    public void close() throws IOException {
        maintenance.shutdown();
        ledger.close();
    }
}
