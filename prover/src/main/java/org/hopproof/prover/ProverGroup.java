package org.hopproof.prover;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.PartnerTable;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.BundlePublisher;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the provers of one host, with their store, their budgets and one thread for all commits. Thread-safe. */
public final class ProverGroup implements QuestionHandler, Closeable {
    public static final String LEDGER_DIRECTORY = "ledger";

    private static final Logger LOGGER = LoggerFactory.getLogger(ProverGroup.class);
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long RETRY_DELAY_MILLIS = 200;
    private static final String STOPPED = "the node stopped";

    private record Delivery(Fingerprint sender, List<StoredNetwork> copies, CompletableFuture<Void> result) {}

    private final Fingerprint host;
    private final LogMirror mirror;
    private final Clock clock;
    private final NodeStore store;
    private final DataDirectoryLock lock;
    private final List<Prover> provers;
    private final Int2ObjectOpenHashMap<Prover> proverByAsn = new Int2ObjectOpenHashMap<>(16, 0.5f);
    private final Committer committer;
    private final PartnerTable partnerTable;
    private final FormerHosts formerHosts;
    private final AtomicLong credentialVersion = new AtomicLong();
    private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
    private final Responder responder;
    private final SettingsCoordinator settingsCoordinator;
    private final BudgetOpener budgetOpener;
    private final PartnerCatchUp catchUp;
    private final AnswerCheck answerCheck;
    private final ReadBarrier readBarrier;
    private final Queue<ChangeRequest> requests = new ConcurrentLinkedQueue<>();
    private final Semaphore wakeups = new Semaphore(0);
    private final Consumer<LogView> syncListener = this::handleSync;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final Thread thread = TaskGuard.createThread("committer", this::runCommitter);
    private volatile @Nullable BudgetGroup budgets;
    private volatile @Nullable Replicator replicator;
    private volatile @Nullable BundlePublisher publisher;
    private volatile boolean isStopped;
    private Map<State, Integer> loggedCounts = Map.of();
    private @Nullable Directory lastSyncDirectory;

    private ProverGroup(
            Path dataDirectory,
            NodeStore store,
            Fingerprint host,
            BudgetSettings budgetSettings,
            LogMirror mirror,
            Clock clock)
            throws IOException {
        this.store = store;
        this.host = host;
        this.mirror = mirror;
        this.clock = clock;
        partnerTable = new PartnerTable(host);
        formerHosts = new FormerHosts(dataDirectory);
        List<StoredNetwork> networks = store.loadNetworks();
        QuestionCounters questionCounters = new QuestionCounters(networks.size());
        provers = IntStream.range(0, networks.size())
                .mapToObj(index -> new Prover(
                        networks.get(index),
                        this::submitRequest,
                        partnerTable,
                        mirror,
                        credentialVersion,
                        questionCounters,
                        index))
                .toList();
        provers.forEach(prover -> proverByAsn.put(prover.getAsn(), prover));
        committer =
                new Committer(provers, store, mirror, host, clock, wakeups::release, new LocalNetworks(), formerHosts);
        responder = new Responder(mirror, questionCounters);
        settingsCoordinator = new SettingsCoordinator(mirror, provers, partnerTable);
        budgetOpener = new BudgetOpener(
                dataDirectory.resolve(LEDGER_DIRECTORY),
                store,
                host,
                budgetSettings,
                clock,
                provers,
                settingsCoordinator);
        catchUp = new PartnerCatchUp(mirror, partnerTable, settingsCoordinator, new LocalNetworks());
        answerCheck = new AnswerCheck(mirror, host, clock, committer::getAppliedView, catchUp);
        readBarrier = new ReadBarrier(mirror, host, answerCheck, catchUp, new LocalNetworks());
        lock = DataDirectoryLock.acquire(dataDirectory);
    }

    /**
     * Loads the networks in {@code dataDirectory} and returns without waiting for the log. After the first sync the
     * group rebuilds its trees, binds each unbound network to {@code host}, and commits the initial policies.
     */
    public static ProverGroup start(
            Path dataDirectory, Fingerprint host, BudgetSettings budgetSettings, LogMirror mirror, Clock clock)
            throws IOException {
        NodeStore store = NodeStore.open(dataDirectory);
        try {
            ProverGroup group = new ProverGroup(dataDirectory, store, host, budgetSettings, mirror, clock);
            mirror.addListener(group.syncListener);
            group.thread.start();
            return group;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Returns the provers in ascending order of ASN. */
    public List<Prover> getProvers() {
        return provers;
    }

    /** Connects to the other hosts of the networks, now and whenever a standby is added. Call it once. */
    public void startReplication(Replicator.Settings settings) throws IOException {
        settingsCoordinator.setSettings(settings.sharedSettings());
        formerHosts.scheduleSettingsFetch(settings, settingsCoordinator::getMovingNetworks);
        replicator = new Replicator(settings, partnerTable, new LocalNetworks(), store, mirror);
    }

    /** Offers the networks' bundles to {@code newPublisher}, now and for each new epoch. Call it once. */
    public void startPublishing(BundlePublisher newPublisher) {
        publisher = newPublisher;
        committer.setPublisher(newPublisher);
        wakeups.release();
    }

    public SealingStatus getSealingStatus(Prover prover) {
        BundlePublisher started = publisher;
        return SealingStatus.read(prover, started == null ? 0 : started.getRelayCount());
    }

    /** Returns the other hosts of this host's networks. */
    public List<Partner> getPartners() {
        return partnerTable.getPartners();
    }

    /** Returns the number of networks with a change that another of their hosts has not confirmed. */
    public int countUnreplicated() {
        return (int) provers.stream()
                .filter(prover -> !prover.hasAllCopies() || !settingsCoordinator.isReplicated(prover))
                .count();
    }

    /** Stops all provers for good, because another process has started with this host's key. */
    public void markReplaced() {
        answerCheck.markReplaced();
        committer.markReplaced();
        wakeups.release();
    }

    public @Nullable Prover findProver(int asn) {
        return proverByAsn.get(asn);
    }

    /** Returns a number that changes after any network's credential has been replaced, and rarely otherwise. */
    public long getCredentialVersion() {
        return credentialVersion.get();
    }

    /**
     * Returns whether the log shows that no credential of {@code prover} has been replaced. It cannot before the first
     * sync, because the disk may be old, nor while it is stale if another host could have replaced one.
     */
    public boolean isSecretsVersionConfirmed(Prover prover) {
        LogView view = mirror.getView();
        LoggedNetwork logged = LoggedNetwork.find(view.directory(), prover.getAsn());
        return logged != null
                && !logged.isOutdatedAfterPromotion(prover.getNetwork())
                && (!logged.needsHistory(host) || isAdmissionApplied(logged, prover))
                && (view.isUsable(clock) || !(prover.hasPartners() || mirror.isDenied()));
    }

    private boolean isAdmissionApplied(LoggedNetwork logged, Prover prover) {
        LoggedNetwork applied = LoggedNetwork.find(committer.getAppliedView().directory(), prover.getAsn());
        return applied != null
                && applied.getAdmissionRevision() == logged.getAdmissionRevision()
                && !prover.isOutdated();
    }

    public SettingsCoordinator getSettingsCoordinator() {
        return settingsCoordinator;
    }

    public AnswerCheck getAnswerCheck() {
        return answerCheck;
    }

    public ReadBarrier getReadBarrier() {
        return readBarrier;
    }

    /** Returns the budgets, or null before the first log sync. */
    public @Nullable BudgetGroup findBudgets() {
        return budgets;
    }

    /** Completes when the group {@link #isSettled} for the first time. Fails if the store or ledger does. */
    public CompletableFuture<Void> whenReady() {
        return ready.copy();
    }

    /** Returns whether each prover is ready, or lacks what the hosts that reply cannot give it. */
    public boolean isSettled() {
        return provers.stream().noneMatch(prover -> {
                    State state = prover.getStatus().state();
                    return state == State.STARTING
                            || (state == State.READY && prover.getInSyncStatus().isAwaited());
                })
                && getPartners().stream().allMatch(partner -> partner.isUp() || partner.isDown())
                && (getPartners().isEmpty() || catchUp.isCaughtUp(mirror.getView()));
    }

    /** Returns whether routers should use this host for any of its networks. */
    public boolean isServingAny() {
        return provers.stream().anyMatch(answerCheck::isServing);
    }

    /** Returns the number of provers in each state that has any. */
    public Map<State, Integer> countByState() {
        return countStates(provers.stream().map(answerCheck::getStatus));
    }

    /** Like {@link #countByState}, for the provers that accept no credential. */
    public Map<State, Integer> countOutdatedByState() {
        return countStates(provers.stream().filter(Prover::isOutdated).map(answerCheck::getStatus));
    }

    private static Map<State, Integer> countStates(Stream<ProverStatus> statuses) {
        Map<State, Integer> counts = new EnumMap<>(State.class);
        statuses.forEach(status -> counts.merge(status.state(), 1, Integer::sum));
        return counts;
    }

    @Override
    public void handleQuestion(Question question, AnswerWriter writer) {
        handleQuestions(new Question[] {question}, 1, writer);
    }

    @Override
    public void handleQuestions(Question[] questions, int count, AnswerWriter writer) {
        boolean isFollowingLog = answerCheck.isFollowingLog();
        @Nullable Prover[] batch = new Prover[count];
        for (int index = 0; isFollowingLog && index < count; index++) {
            Prover prover = proverByAsn.get(questions[index].prover);
            batch[index] = prover == null || answerCheck.findDenial(prover) != null ? null : prover;
        }
        responder.answerQuestions(batch, questions, writer);
    }

    /** Runs on the mirror's thread, so that open sessions lose a replaced credential while the committer is blocked. */
    private void handleSync(LogView view) {
        wakeups.release();
        catchUp.advance();
        budgetOpener.handleSync(view);
        Directory previous = lastSyncDirectory;
        lastSyncDirectory = view.directory();
        if (previous == null || !view.directory().sharesNetworks(previous)) {
            provers.forEach(Prover::updateCredentialVersion);
        }
    }

    private void submitRequest(ChangeRequest request) {
        requests.add(request);
        wakeups.release();
        if (isStopped) {
            request.result().completeExceptionally(new ProverUnavailableException(STOPPED));
        }
    }

    private void runCommitter() {
        try {
            waitForFirstSync();
            catchUp.advance();
            openBudgets(mirror.getView().directory());
            committer.rebuildTrees();
            runRounds();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            if (!isStopped) {
                LOGGER.error("the committer failed, so this host answers and commits nothing until it restarts", e);
                provers.forEach(prover -> prover.publish(ProverStatus.of(State.FAILED, 0), null, List.of()));
                // Whoever waits for the start reports an earlier failure.
                if (ready.isDone()) {
                    TaskGuard.reportFatalFailure(thread.getName(), e);
                }
            }
            ready.completeExceptionally(e);
        } finally {
            isStopped = true;
            ready.completeExceptionally(new ProverUnavailableException(STOPPED));
            drainRequests();
            committer.failRequests(STOPPED);
            deliveries.forEach(delivery -> delivery.result().completeExceptionally(new IOException(STOPPED)));
        }
    }

    private void waitForFirstSync() throws InterruptedException {
        while (!mirror.getView().isSynced()) {
            drainRequests();
            committer.stopIfExcluded();
            wakeups.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void openBudgets(Directory directory) throws IOException {
        BudgetGroup group = budgetOpener.openBudgets(directory, this::updateBudgetState);
        budgets = group;
        group.startCheckpoints(mirror, host, this::findSigner, settingsCoordinator::getGeneration);
    }

    private CompletableFuture<?> updateBudgetState(int asn, UnaryOperator<BudgetState> update) {
        return proverByAsn
                .get(asn)
                .updateSecrets(
                        secrets -> secrets.withBudgetState(update.apply(BudgetState.decode(secrets.budgetState()))));
    }

    /** Returns a network that {@code directory} binds to this host, whose keys may sign for the host. */
    public Optional<BudgetGroup.Signer> findSigner(Directory directory) {
        int hostIndex = directory.findHostIndex(host);
        for (Prover prover : provers) {
            int index = directory.findIndex(prover.getAsn());
            if (index >= 0 && directory.isHostedBy(index, hostIndex)) {
                NetworkKeys keys = prover.getNetwork().secrets().findKeys(directory.getSigningKey(index));
                if (keys != null) {
                    return Optional.of(new BudgetGroup.Signer(prover.getAsn(), keys));
                }
            }
        }
        return Optional.empty();
    }

    private void runRounds() throws InterruptedException {
        String lastFailure = "";
        List<Boolean> lastHealth = List.of();
        while (!isStopped) {
            wakeups.drainPermits();
            if (drainRequests()) {
                refreshDirectory();
            }
            List<Partner> partners = getPartners();
            List<Boolean> health = partners.stream().map(Partner::isDown).toList();
            if (!health.equals(lastHealth)) {
                // A lost contact must reach the log when it happens, and not with the next change of customers.
                lastHealth = health;
                committer.activateAll();
            }
            try {
                mergeDeliveries();
                boolean hasMoreWork = committer.runRound();
                lastFailure = "";
                if (!hasMoreWork && !ready.isDone() && isSettled()) {
                    ready.complete(null);
                }
                reportStates();
                if (!hasMoreWork) {
                    wakeups.tryAcquire(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                }
            } catch (IOException e) {
                if (!lastFailure.equals(e.getMessage())) {
                    lastFailure = String.valueOf(e.getMessage());
                    LOGGER.warn("{}; retrying", lastFailure);
                }
                // A start raises the fence, which a full disk cannot record.
                if (!ready.isDone() && isSettled()) {
                    ready.complete(null);
                }
                reportStates();
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }

    /** A merge reconciles all waiting networks, so those of one sender share one. */
    private void mergeDeliveries() {
        Map<Fingerprint, List<Delivery>> batches = new LinkedHashMap<>();
        for (Delivery delivery = deliveries.poll(); delivery != null; delivery = deliveries.poll()) {
            batches.computeIfAbsent(delivery.sender(), sender -> new ArrayList<>())
                    .add(delivery);
        }
        batches.forEach((sender, batch) -> {
            try {
                committer.mergeCopies(
                        sender,
                        batch.stream()
                                .flatMap(delivery -> delivery.copies().stream())
                                .toList());
                batch.forEach(delivery -> delivery.result().complete(null));
            } catch (IOException e) {
                batch.forEach(delivery -> delivery.result().completeExceptionally(e));
            }
        });
    }

    /** What the replicator sees of this group. */
    private final class LocalNetworks implements Replicator.Local {
        @Override
        public StoredNetwork getNetwork(int asn) {
            return proverByAsn.get(asn).getNetwork();
        }

        @Override
        public int getNetworkCount() {
            return provers.size();
        }

        @Override
        public boolean isOutdated() {
            return provers.stream().anyMatch(Prover::isOutdated);
        }

        @Override
        public @Nullable BudgetGroup findBudgets() {
            return isStopped ? null : budgets;
        }

        @Override
        public boolean hasLoggedLedger() {
            return budgetOpener.hasLoggedLedger();
        }

        @Override
        public CompletableFuture<Void> mergeCopies(Fingerprint sender, List<StoredNetwork> copies) {
            Delivery delivery = new Delivery(sender, copies, new CompletableFuture<>());
            deliveries.add(delivery);
            wakeups.release();
            return delivery.result();
        }

        @Override
        public CompletableFuture<Boolean> applyChange(CustomerChange change) {
            return proverByAsn.get(change.asn()).applyForwardedChange(change);
        }

        @Override
        public CompletableFuture<?> grantHandover(int asn, int fence) {
            return proverByAsn.get(asn).grantHandover(fence);
        }

        @Override
        public void handleProgress() {
            catchUp.advance();
            wakeups.release();
        }
    }

    /** Returns whether there was a request. */
    private boolean drainRequests() {
        boolean hasRequest = false;
        for (ChangeRequest request = requests.poll(); request != null; request = requests.poll()) {
            committer.addRequest(request);
            hasRequest = true;
        }
        return hasRequest;
    }

    /** Lets a change see an ASN that was listed, or a change that another host made, a moment ago. Without the log, the older directory is used. */
    private void refreshDirectory() throws InterruptedException {
        try {
            mirror.syncNow().get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOGGER.debug("no log sync before a policy change: {}", e.toString());
        }
    }

    private void reportStates() {
        Map<State, Integer> counts = countStates(provers.stream().map(Prover::getStatus));
        counts.forEach((state, count) -> {
            if (!count.equals(loggedCounts.get(state))) {
                logState(state, count);
            }
        });
        loggedCounts = counts;
    }

    private void logState(State state, int count) {
        Prover first = provers.stream()
                .filter(prover -> prover.getStatus().state() == state)
                .findFirst()
                .orElseThrow();
        String operatorAction = first.getStatus().operatorAction();
        if (operatorAction != null) {
            LOGGER.warn(
                    "{}{} cannot answer: {}",
                    Asn.format(first.getAsn()),
                    count > 1 ? " and " + (count - 1) + " more" : "",
                    operatorAction);
        } else if (state == State.READY) {
            LOGGER.debug("{} of {} networks are committed", count, provers.size());
        }
    }

    /** Stops committing. A change in progress is resolved at the next start. */
    @Override
    public void close() throws IOException {
        isStopped = true;
        mirror.removeListener(syncListener);
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        Replicator started = replicator;
        if (started != null) {
            started.close();
        }
        try (formerHosts;
                lock;
                store) {
            BudgetGroup opened = budgets;
            if (opened != null) {
                opened.close();
            }
        }
    }
}
