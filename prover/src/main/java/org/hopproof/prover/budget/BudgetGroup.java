package org.hopproof.prover.budget;

import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.LedgerEntry.EntryType;
import org.hopproof.prover.budget.LedgerFiles.Content;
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
    private final LedgerCheckpointer checkpointer;

    /** The checkpoint that the log held for this host when the ledger was opened. */
    private final long loggedCheckpoint;

    /** That of the ledger then, if it was higher. */
    private final long openedCheckpoint;

    /** The networks in which each other host had an account that was not lost, in its last export. */
    private final Map<Fingerprint, Set<Integer>> partnerAccounts = new ConcurrentHashMap<>();

    private final Set<Integer> departedAsns = ConcurrentHashMap.newKeySet();
    private final AtomicLong snapshotDiscardCount = new AtomicLong();

    /** Whether the ledger was opened with charges that the log's checkpoint does not cover yet. */
    private volatile boolean hasPendingOpenedCharges;

    private volatile long coarseWallMillis;

    private BudgetGroup(
            LedgerFiles files, Clock clock, Content content, long loggedCheckpoint, BudgetStateStore store) {
        this.clock = clock;
        this.store = store;
        this.loggedCheckpoint = loggedCheckpoint;
        openedCheckpoint = Math.max(content.checkpoint(), loggedCheckpoint);
        ledger = new Ledger(
                files,
                clock,
                content.timeMillis(),
                openedCheckpoint,
                () -> collectEntries(asn -> true, Limiter::addSnapshotEntries));
        checkpointer = new LedgerCheckpointer(ledger, maintenance);
        coarseWallMillis = clock.getWallMillis();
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
        BudgetGroup group = new BudgetGroup(new LedgerFiles(directory), clock, content, loggedCheckpoint, store);
        try {
            group.createBudgets(specs, content, content.checkpoint() < loggedCheckpoint);
            group.ledger.start();
        } catch (RuntimeException e) {
            group.close();
            throw e;
        }
        group.maintenance.scheduleWithFixedDelay(
                TaskGuard.guardTask(group::refreshLimits),
                REFRESH_INTERVAL_SECONDS,
                REFRESH_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        if (content.checkpoint() > loggedCheckpoint) {
            // The host stopped before the log had its last charge.
            group.hasPendingOpenedCharges = true;
            group.checkpointer.requestCheckpoint().thenRun(() -> {
                group.hasPendingOpenedCharges = false;
                group.ledger.incrementVersion();
            });
        }
        return group;
    }

    /** Returns the checkpoint number of the ledger in {@code directory}, or -1 if it is missing or corrupt. */
    public static long readCheckpoint(Path directory) throws IOException {
        Content content = LedgerFiles.recoverContent(directory);
        return content == null ? -1 : content.checkpoint();
    }

    /** Returns the slot of the ledger's host in each network for which the ledger in {@code directory} records a standby. */
    public static Map<Integer, Integer> readHostSlots(Path directory) throws IOException {
        Content content = LedgerFiles.recoverContent(directory);
        return content == null
                ? Map.of()
                : replayAccounts(content).values().stream()
                        .filter(account -> account.share.hostCount() > 1)
                        .collect(Collectors.toMap(account -> account.asn, account -> account.share.hostSlot()));
    }

    private static Int2ObjectMap<Account> replayAccounts(Content content) {
        Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();
        for (LedgerEntry entry : content.entries()) {
            accounts.computeIfAbsent(entry.network(), Account::new).apply(entry);
        }
        return accounts;
    }

    private void createBudgets(List<BudgetSpec> specs, Content content, boolean isRolledBack) {
        Int2ObjectMap<Account> accounts = replayAccounts(content);
        int lostCount = 0;
        for (BudgetSpec spec : specs) {
            boolean isIncomplete = isRolledBack || !accounts.containsKey(spec.asn());
            Account account = accounts.computeIfAbsent(spec.asn(), Account::new);
            if (isIncomplete && spec.hasCommitment()) {
                account.apply(new LedgerEntry(
                        EntryType.LOST, spec.asn(), 0, 0, Math.max(account.lostMillis, spec.state().resetMillis)));
            }
            lostCount += account.isLost ? 1 : 0;
            budgets.put(
                    spec.asn(), new Budget(spec, new Limiter(account, ledger, checkpointer, spec.settings()), this));
        }
        if (lostCount > 0) {
            LOGGER.warn(
                    "The budget ledger of {} of {} networks is missing, corrupt or rolled back. Each refuses questions"
                            + " without a token until another of its hosts restores it, or its operator runs 'hopproof budget reset'",
                    lostCount,
                    specs.size());
        }
    }

    /** Completes once the log holds the host's present {@link HostCheckpoint}. The ledger's number does not rise for it. */
    public CompletableFuture<Void> repeatCheckpoint() {
        return checkpointer.repeatCheckpoint();
    }

    /** Continues from {@code checkpoint} if that is higher, as that of a host which this one has replaced. */
    public void raiseCheckpoint(long checkpoint) {
        ledger.raiseCheckpoint(checkpoint);
        ledger.commit().thenRun(checkpointer::repeatCheckpoint);
    }

    /** Makes every earlier copy of the ledger outdated. */
    void requestCheckpoint() {
        checkpointer.requestCheckpoint();
    }

    /** Keeps the {@link HostCheckpoint} of {@code host} in the log current until this group is closed. */
    public void startCheckpoints(
            LogMirror mirror,
            Fingerprint host,
            Function<Directory, Optional<Signer>> signerSource,
            LongSupplier settingsGeneration) {
        startCheckpoints(checkpoint -> {
            Directory directory = mirror.getView().directory();
            Signer signer = signerSource
                    .apply(directory)
                    .orElseThrow(() -> new IllegalStateException("no network is bound to host " + host));
            return mirror.getClient()
                    .appendAll(List.of(Commands.checkpointLedger(
                            directory,
                            signer.asn(),
                            signer.keys(),
                            host,
                            new HostCheckpoint(settingsGeneration.getAsLong(), checkpoint).encode())));
        });
    }

    void startCheckpoints(LongFunction<CompletableFuture<?>> logAppender) {
        checkpointer.start(logAppender);
    }

    /** Returns a number that changes whenever {@link #exportLedger} would, apart from the passing of time. */
    public long getLedgerVersion() {
        return ledger.getVersion();
    }

    /** Returns a copy of the accounts of the selected networks. It is secret: it lists former neighbors. */
    public byte[] exportLedger(IntPredicate isSelected) {
        // Read first, so that the entries include all that the checkpoint covers.
        long checkpoint = ledger.getDurableCheckpoint();
        long timeMillis = ledger.getTimeMillis();
        List<LedgerEntry> entries = collectEntries(isSelected, Limiter::addExportEntries);
        if (hasPendingOpenedCharges) {
            entries.removeIf(RecentCharges::isMark);
        }
        return LedgerExport.encode(new Content(timeMillis, checkpoint, entries));
    }

    /** Adds the free subjects in the export of another host of the same networks, or in a backup. */
    public CompletableFuture<?> mergeFreeSubjects(byte[] export) {
        return importAccounts(
                LedgerExport.decode(export, ledger.getTimeMillis()),
                (budget, snapshot) -> budget.getLimiter().mergeFreeSubjects(snapshot));
    }

    /** Returns another host's {@code export} with its times on this ledger's clock, so that a stored copy shows its age. */
    public byte[] convertToLocalClock(byte[] export) {
        return LedgerExport.encode(LedgerExport.decode(export, ledger.getTimeMillis()));
    }

    /**
     * Recalls what {@code partner} had spent and in which networks it had its share, after a restart.
     *
     * @param copy a result of {@link #convertToLocalClock}. One that is ahead of the ledger's clock counts as new
     */
    public void loadPartnerCopy(Fingerprint partner, byte[] copy) {
        observePartnerLedger(partner, copy);
        long receivedMillis = Math.min(LedgerExport.readTimeMillis(copy), ledger.getTimeMillis());
        importAccounts(
                LedgerExport.decode(copy, receivedMillis),
                (budget, snapshot) -> budget.getLimiter().observePartnerShare(snapshot));
    }

    /** Records in which networks {@code partner} has taken up its share, according to its {@code export}. */
    public void observePartnerLedger(Fingerprint partner, byte[] export) {
        List<LedgerEntry> entries = LedgerExport.decode(export, 0).entries();
        Set<Integer> asns = entries.stream().map(LedgerEntry::network).collect(Collectors.toCollection(HashSet::new));
        entries.stream().filter(entry -> entry.type() == EntryType.LOST).forEach(entry -> asns.remove(entry.network()));
        partnerAccounts.put(partner, asns);
    }

    boolean hasAccount(Fingerprint partner, int asn) {
        return partnerAccounts.getOrDefault(partner, Set.of()).contains(asn);
    }

    /**
     * Adds the free subjects of {@code imported}, and replaces the lost account with it unless it is behind {@code
     * minCheckpoint}.
     */
    public CompletableFuture<?> importAccount(LedgerImport imported, long minCheckpoint) {
        Content content = LedgerExport.decode(imported.export(), ledger.getTimeMillis());
        return importAccounts(content, (budget, snapshot) -> {
            // A backup also marks charges whose checkpoint the log never got.
            snapshot.removeIf(RecentCharges::isMark);
            if (content.checkpoint() >= minCheckpoint) {
                budget.restoreAccount(snapshot);
            }
            budget.getLimiter().mergeFreeSubjects(snapshot);
        });
    }

    /**
     * Replaces each lost account with its copy in {@code export}, so that the host resumes with what it had spent. An
     * export that is behind the checkpoint that the log held for this host is ignored. An account from an old disk that
     * has paid nothing since is not lost, but learns of hosts that were added since.
     */
    public CompletableFuture<?> restoreLedger(byte[] export) {
        Content content = LedgerExport.decode(export, ledger.getTimeMillis());
        return content.checkpoint() < loggedCheckpoint
                ? CompletableFuture.completedFuture(null)
                : importAccounts(content, (budget, snapshot) -> {
                    if (content.checkpoint() >= openedCheckpoint) {
                        budget.getLimiter().applyMissedShare(snapshot);
                    }
                    budget.restoreAccount(snapshot);
                });
    }

    /** Starts each lost account of a host that has never paid from the accounts in the {@code export} of {@code partner}. */
    public CompletableFuture<?> inheritLedger(Fingerprint partner, byte[] export) {
        Content content = LedgerExport.decode(export, ledger.getTimeMillis());
        return importAccounts(
                content, (budget, snapshot) -> budget.inheritAccount(partner, snapshot, content.checkpoint() > 0));
    }

    /** Returns a number that rises whenever an export that {@link #inheritLedger} has received is needed again. */
    public long getSnapshotDiscardCount() {
        return snapshotDiscardCount.get();
    }

    void recordSnapshotDiscard() {
        snapshotDiscardCount.incrementAndGet();
    }

    private CompletableFuture<?> importAccounts(Content content, BiConsumer<Budget, List<LedgerEntry>> importer) {
        content.entries().stream()
                .filter(entry -> budgets.containsKey(entry.network()))
                .collect(Collectors.groupingBy(LedgerEntry::network))
                .forEach((asn, snapshot) -> importer.accept(getBudget(asn), snapshot));
        return ledger.commit();
    }

    public Budget getBudget(int asn) {
        Budget budget = budgets.get(asn);
        if (budget == null) {
            throw new IllegalArgumentException("this host has no budget for " + Asn.format(asn));
        }
        return budget;
    }

    /** Records whether only other hosts run network {@code asn}. Its account here then becomes lost. */
    public void setDeparted(int asn, boolean isDeparted) {
        if (!isDeparted) {
            departedAsns.remove(asn);
        } else if (departedAsns.add(asn)) {
            getBudget(asn).markLost();
        }
    }

    /** Returns the number of networks in each status, for metrics. It omits those that have left this host. */
    public Map<Status, Integer> countByStatus() {
        Map<Status, Integer> counts = new EnumMap<>(Status.class);
        for (Status status : Status.values()) {
            counts.put(status, 0);
        }
        budgets.forEach((asn, budget) -> {
            if (!departedAsns.contains(asn)) {
                counts.merge(budget.getLimiter().getStatus(), 1, Integer::sum);
            }
        });
        return counts;
    }

    Ledger getLedger() {
        return ledger;
    }

    BudgetStateStore getStore() {
        return store;
    }

    long getWallMillis() {
        return clock.getWallMillis();
    }

    /** Returns the wall time of the last refresh, which is precise enough for the day of an answer token. */
    long getCoarseWallMillis() {
        return coarseWallMillis;
    }

    synchronized void refreshLimits() {
        coarseWallMillis = clock.getWallMillis();
        for (Budget budget : budgets.values()) {
            budget.getLimiter().refreshLimits();
            budget.migrateBlocks();
        }
    }

    private List<LedgerEntry> collectEntries(
            IntPredicate isSelected, BiConsumer<Limiter, List<LedgerEntry>> collector) {
        List<LedgerEntry> entries = new ArrayList<>();
        budgets.forEach((asn, budget) -> {
            if (isSelected.test(asn)) {
                collector.accept(budget.getLimiter(), entries);
            }
        });
        return entries;
    }

    @Override
    public void close() throws IOException {
        maintenance.shutdown();
        ledger.close();
    }
}
