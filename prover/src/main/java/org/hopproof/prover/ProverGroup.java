package org.hopproof.prover;

import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.MirrorFile;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.TaskGuard;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.LocalWriter;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.BundlePublisher;
import org.hopproof.transport.HostTransport;
import org.hopproof.transport.Question;
import org.hopproof.transport.QuestionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the provers of one host, and its mirror of the log. Thread-safe.
 *
 * <p>Each sync reaches the provers before the mirror shows it. So the mirror's lease covers the record of every network.
 */
public final class ProverGroup implements QuestionHandler, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProverGroup.class);

    final QuestionCounters questionCounters;

    private final Fingerprint host;
    private final Clock clock;
    private final HostFiles files;
    private final DataDirectoryLock lock;
    private final StateCache cache;
    private final List<Prover> provers;
    private final Int2ObjectOpenHashMap<Prover> proverByAsn = new Int2ObjectOpenHashMap<>(16, 0.5f);
    private final ThreadPoolExecutor executor = createExecutor();
    private final StateDriver driver;
    private final LogMirror mirror;
    private final Responder responder;
    private final FileUpdater fileUpdater;
    private final ViewDispatcher dispatcher;
    private final AtomicIntegerArray stateCounts = new AtomicIntegerArray(State.values().length);
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    private volatile @Nullable BundlePublisher publisher;
    private volatile boolean isReplaced;
    private Map<State, Integer> loggedCounts = Map.of();

    private ProverGroup(
            HostFiles files,
            DataDirectoryLock lock,
            StateCache cache,
            List<NetworkOrigin> origins,
            WriterKey key,
            BudgetSettings limits,
            LogClient client,
            Clock clock)
            throws IOException {
        this.files = files;
        this.lock = lock;
        this.cache = cache;
        this.clock = clock;
        host = key.getFingerprint();
        LogView unsynced = LogView.createUnsynced(Directory.createEmpty(client.getFederation()));

        questionCounters = new QuestionCounters(origins.size());
        provers = IntStream.range(0, origins.size())
                .mapToObj(index -> new Prover(this, index, origins.get(index), unsynced))
                .toList();
        provers.forEach(prover -> proverByAsn.put(prover.getAsn(), prover));
        stateCounts.set(State.STARTING.ordinal(), provers.size());
        fileUpdater = new FileUpdater(files, key, limits, origins, provers);
        dispatcher = new ViewDispatcher(provers, proverByAsn, client, fileUpdater, unsynced.directory());
        LocalWriter writer = new LocalWriter(
                client.getFederation(),
                key,
                limits,
                new RetainingScheme(),
                clock,
                new SecureRandom(),
                files.loadRestoredLimits());
        driver = new StateDriver(writer, origins, client, cache, dispatcher, executor);
        mirror = driver.getMirror();
        responder = new Responder(mirror, questionCounters);

        mirror.addListener(view -> reportStates());
    }

    private static ThreadPoolExecutor createExecutor() {
        int threadCount = Runtime.getRuntime().availableProcessors();
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tree-builder", true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /**
     * Opens the cached records and returns without waiting for the log. After the first sync the group builds its trees,
     * creates the records that are missing, and binds the host. Closing the group leaves {@code client} open.
     *
     * @param limits those of the host's configuration
     */
    public static ProverGroup start(
            HostFiles files, Identity identity, BudgetSettings limits, LogClient client, Clock clock)
            throws IOException {
        MirrorFile mirrorFile = new MirrorFile(files.getMirrorFile(), client.getFederation());
        return start(files, identity, limits, client, clock, mirrorFile::loadDirectory);
    }

    /** The same, with {@code savedDirectory} in place of the mirror's file. */
    public static ProverGroup start(
            HostFiles files,
            Identity identity,
            BudgetSettings limits,
            LogClient client,
            Clock clock,
            Supplier<@Nullable Directory> savedDirectory)
            throws IOException {
        DurableFiles.createSecretDirectory(files.dataDirectory());
        DataDirectoryLock lock = DataDirectoryLock.acquire(files.dataDirectory());
        StateCache cache = null;
        try {
            List<NetworkOrigin> origins = files.loadOrigins(identity.getFingerprint(), limits);
            cache = StateCache.open(files.dataDirectory(), clock);
            ProverGroup group =
                    new ProverGroup(files, lock, cache, origins, new WriterKey(identity), limits, client, clock);
            group.mirror.resumeFrom(savedDirectory.get());
            group.driver.start();
            return group;
        } catch (IOException | RuntimeException e) {
            try (lock) {
                if (cache != null) {
                    cache.close();
                }
            }
            throw e;
        }
    }

    public LogMirror getMirror() {
        return mirror;
    }

    public HostFiles getFiles() {
        return files;
    }

    /** Returns the provers in ascending order of ASN. */
    public List<Prover> getProvers() {
        return provers;
    }

    public @Nullable Prover findProver(int asn) {
        return proverByAsn.get(asn);
    }

    /** Offers the networks' bundles to {@code newPublisher}, now and for each new epoch. Call it once. */
    public void startPublishing(BundlePublisher newPublisher) {
        publisher = newPublisher;
        provers.forEach(prover -> prover.trees.update());
    }

    public SealingStatus getSealingStatus(Prover prover) {
        BundlePublisher started = publisher;
        return SealingStatus.read(prover, started == null ? 0 : started.getRelayCount());
    }

    /** Stops all provers and their writes for good, because another process has started with this host's key. */
    public void markReplaced() {
        isReplaced = true;
        driver.stopWriting("another process has started with this host's key");
        provers.forEach(prover -> prover.trees.update());
    }

    /** Returns a number that changes after any network's credential has been replaced. */
    public long getCredentialVersion() {
        return dispatcher.getCredentialVersion();
    }

    /** Returns why the cache lacks a record that is in effect, or nothing. */
    public Optional<String> findCacheFailure() {
        return driver.findCacheFailure();
    }

    /** Returns why the host's files may still have replaced keys, or nothing. */
    public Optional<String> findFileFailure() {
        return fileUpdater.findFailure();
    }

    /** Completes when the group {@link #isSettled} for the first time. Fails if it is closed before. */
    public CompletableFuture<Void> whenReady() {
        return ready.copy();
    }

    /** Returns whether the host has synced, and each prover is ready or waits for an operator or another host. */
    public boolean isSettled() {
        return stateCounts.get(State.STARTING.ordinal()) == 0
                && mirror.getView().isSynced();
    }

    /** Returns whether routers should use this host for any of its networks. */
    public boolean isServingAny() {
        return stateCounts.get(State.READY.ordinal()) + stateCounts.get(State.NO_POLICY.ordinal()) > 0;
    }

    /** Returns the number of provers in each state that has any. */
    public Map<State, Integer> countByState() {
        Map<State, Integer> counts = new EnumMap<>(State.class);
        for (State state : State.values()) {
            int count = stateCounts.get(state.ordinal());
            if (count > 0) {
                counts.put(state, count);
            }
        }
        return counts;
    }

    /** Returns the number of budgets in each status that has any. It omits the networks that have left this host. */
    public Map<BudgetReport.Status, Integer> countBudgetsByStatus() {
        Map<BudgetReport.Status, Integer> counts = new EnumMap<>(BudgetReport.Status.class);
        for (Prover prover : provers) {
            Budget budget = prover.findBudget();
            if (budget != null && prover.getStatus().state() != State.MOVED) {
                counts.merge(budget.getStatus(), 1, Integer::sum);
            }
        }
        return counts;
    }

    /** Returns a network that {@code directory} binds to this host, whose keys may sign for the host. */
    public Optional<HostTransport.Signer> findSigner(Directory directory) {
        return provers.stream()
                .filter(prover -> isBound(prover.getAsn(), directory))
                .flatMap(prover -> prover.trees.listKeys().stream()
                        .filter(keys -> directory.isCurrentKey(prover.getAsn(), keys.getSigningKey()))
                        .map(keys -> new HostTransport.Signer(prover.getAsn(), keys)))
                .findFirst();
    }

    @Override
    public void handleQuestion(Question question, AnswerWriter writer) {
        handleQuestions(new Question[] {question}, 1, writer);
    }

    @Override
    public void handleQuestions(Question[] questions, int count, AnswerWriter writer) {
        // Without the log, the host cannot know of a revocation or of another host's change.
        boolean isFollowingLog = mirror.getView().isUsable(clock);
        @Nullable Prover[] batch = new Prover[count];
        for (int index = 0; isFollowingLog && index < count; index++) {
            batch[index] = proverByAsn.get(questions[index].prover);
        }
        responder.answerQuestions(batch, questions, writer);
    }

    Fingerprint getHost() {
        return host;
    }

    Clock getClock() {
        return clock;
    }

    KeyDirectory getKeyDirectory() {
        return dispatcher.getKeyDirectory();
    }

    @Nullable
    BundlePublisher findPublisher() {
        return publisher;
    }

    boolean isReplaced() {
        return isReplaced;
    }

    boolean isBound(int asn, Directory directory) {
        int index = directory.findIndex(asn);
        return index >= 0 && directory.isHostedBy(index, directory.findHostIndex(host));
    }

    CompletableFuture<Change.Receipt> submitChange(int asn, Change change) {
        return driver.submitChange(asn, change);
    }

    void buildTree(Runnable task) {
        executor.execute(TaskGuard.guardTask(task));
    }

    void recordTransition(State previous, State next) {
        stateCounts.incrementAndGet(next.ordinal());
        if (stateCounts.decrementAndGet(previous.ordinal()) == 0 && previous == State.STARTING) {
            executor.execute(this::finishStart);
        }
    }

    private void finishStart() {
        if (isSettled()) {
            fileUpdater.startUpdate().thenRunAsync(this::reportReady, executor);
        }
    }

    private void reportReady() {
        ready.complete(null);
    }

    /** Runs on the mirror's thread. */
    private void reportStates() {
        if (isSettled() && (!ready.isDone() || fileUpdater.isUpdateDue())) {
            executor.execute(this::finishStart);
        }
        Map<State, Integer> counts = countByState();
        counts.forEach((state, count) -> {
            if (state != State.STARTING && state != State.READY && !count.equals(loggedCounts.get(state))) {
                provers.stream()
                        .filter(prover -> prover.getStatus().state() == state)
                        .findFirst()
                        .ifPresent(first -> LOGGER.warn(
                                "{}{} cannot answer: {}",
                                Asn.format(first.getAsn()),
                                count > 1 ? " and " + (count - 1) + " more" : "",
                                first.getStatus().describeCause()));
            }
        });
        loggedCounts = counts;
    }

    /** Keeps the tree of each draft, so that the host need not build it again once the log has its root. */
    private final class RetainingScheme extends TreeScheme {
        @Override
        public byte[] computeRoot(NetworkState state, Directory directory) {
            return proverByAsn.get(state.getAsn()).trees.buildPending(state);
        }
    }

    /** Fails the changes that are not acknowledged. The log may still apply them. */
    @Override
    public void close() throws IOException {
        driver.close();
        fileUpdater.stop();
        executor.shutdownNow();
        ready.completeExceptionally(new ProverUnavailableException("the node stopped"));
        try (lock) {
            cache.close();
        }
    }
}
