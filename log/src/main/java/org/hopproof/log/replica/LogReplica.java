package org.hopproof.log.replica;

import com.sun.management.UnixOperatingSystemMXBean;
import io.microraft.RaftNode;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.DiskMarker;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.Peer;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.log.wire.ReplicaStatus.State;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.MetricsServer;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of the log. After a start it serves once the {@link RecoveryRule} allows it. Thread-safe. */
public final class LogReplica implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogReplica.class);
    private static final long MAINTENANCE_INTERVAL_MILLIS = 200;

    /** The parts that tests replace. */
    record Internals(
            int entriesPerSnapshot,
            RecoveryRule recoveryRule,
            RaftFile.Syncer syncer,
            LongConsumer entryObserver,
            long relayBytesPerSecond) {
        static final Internals DEFAULT = new Internals(8192, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC);

        Internals(int entriesPerSnapshot, RecoveryRule recoveryRule, RaftFile.Syncer syncer) {
            this(entriesPerSnapshot, recoveryRule, syncer, index -> {});
        }

        Internals(
                int entriesPerSnapshot, RecoveryRule recoveryRule, RaftFile.Syncer syncer, LongConsumer entryObserver) {
            this(entriesPerSnapshot, recoveryRule, syncer, entryObserver, GroupCommitter.RELAY_BYTES_PER_SECOND);
        }
    }

    final Consensus consensus;
    final ClientService clients;
    final RelayedReadService relayedReads;
    final GroupCommitter committer;
    final WriteService writes;
    final CiphertextStore ciphertexts;
    final CiphertextFetcher ciphertextFetcher;
    final HistoryFile history;
    final DirectoryFeed feed;
    final ExecutorService reader = Executors.newFixedThreadPool(2, new DefaultThreadFactory("log-reader", true));

    /** Reads of blocks wait for the disk and for each other, so they must not occupy the threads that encode responses. */
    final ExecutorService historyReader =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-history-reader", true));

    private final ExecutorService ciphertextReader =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-ciphertext-reader", true));
    private final ScheduledExecutorService ciphertextWriter =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-ciphertext-writer", true));
    private final ExecutorService verifier =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("log-verifier", true));
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final CompletableFuture<Void> recovered = new CompletableFuture<>();
    private final Fingerprint self;
    private final DataDirectory data;
    private final Transport acceptTransport;
    private final Transport clientTransport;
    private final Transport replicaTransport;
    private final Transport relayTransport;
    private final LogStateMachine stateMachine;
    private final Recovery recovery;
    private final HistoryFetcher historyFetcher;
    private final Maintenance maintenance;
    private final ForkCheck forkCheck;
    private final PeerConnections peers;
    private final DiskHealth diskHealth;
    private final LeaderHandover handover;
    private final List<HostRecord> listedReplicas;
    private final Thread backgroundThread;
    private volatile List<HostRecord> reportedVoters = List.of();
    private volatile @Nullable MetricsServer metricsServer;

    private LogReplica(
            ReplicaConfig config, Environment environment, Internals internals, Identity identity, DiskMarker marker)
            throws IOException {
        Federation federation = Federation.load(config.federationFile());
        self = identity.getFingerprint();
        data = DataDirectory.open(config.dataDirectory(), federation, internals.syncer(), marker);
        history = data.history();
        ciphertexts = data.ciphertexts();
        int clientThreadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
        acceptTransport = new Transport("log-accept", 1, environment.interceptor());
        clientTransport = new Transport("log-clients", clientThreadCount, environment.interceptor());
        replicaTransport = new Transport("log-replicas", 1, environment.interceptor());
        relayTransport = new Transport("log-relays", 1, environment.interceptor());
        peers = new PeerConnections(replicaTransport, identity);
        diskHealth = new DiskHealth(data);
        handover = new LeaderHandover(environment.clock());
        feed = new DirectoryFeed(Directory.createEmpty(federation), history);
        stateMachine = new LogStateMachine(feed, history, ciphertexts, stopped::completeExceptionally);
        stateMachine.setEntryObserver(internals.entryObserver());
        HostRecord record = federation.replicas().stream()
                .filter(replica -> replica.fingerprint().equals(self))
                .findFirst()
                .orElse(new HostRecord(config.listen(), self));
        historyFetcher = new HistoryFetcher(self, peers, history);
        ciphertextFetcher = new CiphertextFetcher(self, peers, ciphertexts, feed);
        consensus = new Consensus(
                record, data.raftFile(), stateMachine, peers, historyFetcher, ciphertextFetcher, handover, stopped);
        clients = new ClientService(consensus, feed, ciphertexts, reader, ciphertextReader, environment.clock());
        relayedReads =
                new RelayedReadService(identity, clients, feed, history, this::getVoters, reader, environment.clock());
        committer = new GroupCommitter(consensus, feed, internals.relayBytesPerSecond());
        writes = new WriteService(clients, consensus, committer, feed, verifier);
        recovery = new Recovery(
                self,
                federation.replicas(),
                consensus,
                peers,
                historyFetcher,
                ciphertextFetcher,
                internals.recoveryRule());
        maintenance = new Maintenance(peers);
        forkCheck = new ForkCheck(peers);
        listedReplicas = federation.replicas();
        backgroundThread = TaskGuard.createThread("log-maintenance", () -> runInBackground(environment, internals));
    }

    /**
     * Creates the data directory of a new federation's replica. Never use it on a lost disk: an empty replica recovers
     * by itself, and the others must know that it is empty.
     */
    public static void bootstrap(ReplicaConfig config) throws IOException {
        Federation federation = Federation.load(config.federationFile());
        requireListed(config, federation, Identity.load(config.identityFile()));
        try (DataDirectory data = DataDirectory.openOffline(config.dataDirectory(), federation)) {
            if (Files.exists(config.dataDirectory().resolve(RaftFile.FILE_NAME))
                    || data.history().getHeight() > 0) {
                throw new BadInputException(config.dataDirectory() + " already holds a log");
            }
            data.raftFile().replaceImage(RaftImage.createInitial(federation.replicas()));
        }
    }

    static void requireListed(ReplicaConfig config, Federation federation, Identity identity) {
        if (federation.replicas().stream()
                .noneMatch(replica -> replica.fingerprint().equals(identity.getFingerprint()))) {
            throw new BadInputException(
                    config.federationFile() + " does not list this replica's key " + identity.getFingerprint());
        }
    }

    /** Returns once the replica listens. It recovers in the background; see {@link #isReady()}. */
    public static LogReplica start(ReplicaConfig config, Environment environment) throws IOException {
        return start(config, environment, Internals.DEFAULT, DiskMarker.Location.findDefault());
    }

    /** Starts a replica of a lab, in which deleting {@code runtimeDirectory} has the effect of a reboot. */
    public static LogReplica start(ReplicaConfig config, Environment environment, Path runtimeDirectory)
            throws IOException {
        DurableFiles.createSecretDirectory(runtimeDirectory);
        return start(config, environment, Internals.DEFAULT, DiskMarker.Location.findIn(runtimeDirectory));
    }

    static LogReplica start(
            ReplicaConfig config,
            Environment environment,
            Internals internals,
            DiskMarker.@Nullable Location markerLocation)
            throws IOException {
        Identity identity = Identity.load(config.identityFile());
        LogReplica replica = new LogReplica(
                config, environment, internals, identity, DiskMarker.create(markerLocation, identity.getFingerprint()));
        try {
            replica.clientTransport.listenWithLimit(
                    replica.acceptTransport.getNextEventLoop(),
                    computeMaxConnectionCount(),
                    config.listen(),
                    RpcServer.createAcceptor(identity, Method.class, key -> new ReplicaSession(replica, key)));
            if (config.metricsListen() != null) {
                replica.metricsServer = MetricsServer.start(
                        config.metricsListen(), metrics -> ReplicaMetrics.collectMetrics(replica, metrics));
            }
        } catch (IOException | RuntimeException e) {
            replica.close();
            throw e;
        }
        replica.backgroundThread.start();
        replica.ciphertextWriter.scheduleWithFixedDelay(
                TaskGuard.guardTask(replica::writeCiphertexts), 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return replica;
    }

    /** A quarter of the descriptors stay for the files and the other replicas. */
    private static long computeMaxConnectionCount() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount()
                / 4
                * 3;
    }

    /** Leaves little to flush at a snapshot. The maintenance may wait for other replicas. */
    private void writeCiphertexts() {
        try {
            ciphertexts.flush();
            ciphertexts.deleteGarbage();
        } catch (IOException | RuntimeException | Error e) {
            stopped.completeExceptionally(e);
        }
    }

    /** This thread is never interrupted, because that would close the history's file channels. */
    private void runInBackground(Environment environment, Internals internals) {
        try {
            RaftImage image = recovery.recoverImage(stopped);
            if (image == null) {
                return;
            }
            recovered.complete(null);
            stateMachine.prepareReplay(image);
            consensus
                    .activate(image, internals.entriesPerSnapshot(), environment.clock())
                    .get();
            for (RaftNode node; (node = consensus.findNode()) != null; ) {
                maintainOnce(node);
                TimeUnit.MILLISECONDS.sleep(MAINTENANCE_INTERVAL_MILLIS);
            }
        } catch (ExecutionException e) {
            stopped.completeExceptionally(e.getCause());
        } catch (IOException | InterruptedException | RuntimeException e) {
            stopped.completeExceptionally(e);
        }
    }

    private void maintainOnce(RaftNode node) throws IOException {
        if (consensus.isLeader() && !diskHealth.isFitToLead() && handover.isAllowed()) {
            tryHandover();
        }
        consensus.completeSnapshot();
        historyFetcher.repairHistory(feed.getDirectory().getHeight(), getVoters());
        ciphertextFetcher.repairStore(getVoters());
        HostRecord leader = consensus.findLeader();
        if (leader == null) {
            reportedVoters = maintenance.discoverVoters(Stream.of(getVoters(), listedReplicas, reportedVoters)
                    .flatMap(List::stream)
                    .toList());
        } else if (getVoters().contains(leader)) {
            reportedVoters = List.of();
        }
        if (stateMachine.isSnapshotDue()) {
            node.takeSnapshot();
        }
        if (consensus.isLeader()) {
            maintenance.reconcileVoters(node, feed.getDirectory());
        }
        ChainHead head = feed.getDirectory().getHead();
        // The check reads blocks over the link on which a lagging replica catches up.
        if (leader != null && getState() != State.RECOVERING && forkCheck.isOutvoted(head, getTerm(), getVoters())) {
            consensus.discardState(new IOException("this replica's " + head
                    + " differs from that of a majority; start it again to recover from the other replicas"));
        }
    }

    private void tryHandover() {
        List<HostRecord> voters = getVoters();
        List<HostRecord> others = voters.stream()
                .filter(voter -> !voter.fingerprint().equals(self))
                .toList();
        if (handover.tryStart(peers.readStatuses(others).values(), voters.size())) {
            LOGGER.warn("giving up the leadership; {}", diskHealth.describeFault());
        }
    }

    private List<HostRecord> getVoters() {
        RaftNode node = consensus.findNode();
        return node == null
                ? List.of()
                : Peer.toRecords(node.getEffectiveMembers().getVotingMembers());
    }

    /** Returns the replica with this TLS key, or null if that key may not speak as a replica. */
    @Nullable
    HostRecord findReplica(Fingerprint key) {
        RaftNode node = consensus.findNode();
        Directory directory = feed.getDirectory();
        List<HostRecord> replicas = new ArrayList<>(getVoters());
        if (node != null) {
            replicas.addAll(Peer.toRecords(node.getCommittedMembers().getMembers()));
        }
        if (directory.getReplicaRevision() > 0) {
            replicas.addAll(directory.getFederation().replicas());
        }
        replicas.addAll(node == null ? recovery.getKnownReplicas() : reportedVoters);
        return replicas.stream()
                .filter(replica -> replica.fingerprint().equals(key))
                .findFirst()
                .orElse(null);
    }

    /** Hosts' handshakes must delay neither heartbeats nor head reads, so replicas and shared relays each have an event loop. */
    @Nullable
    EventLoop findEventLoop(Fingerprint key) {
        if (findReplica(key) != null) {
            return replicaTransport.getNextEventLoop();
        }
        return relayedReads.isSharedRelay(key) ? relayTransport.getNextEventLoop() : null;
    }

    Directory getDirectory() {
        return feed.getDirectory();
    }

    boolean isStopped() {
        return stopped.isDone();
    }

    public State getState() {
        if (consensus.findNode() == null) {
            return isStopped() ? State.STOPPED : State.RECOVERING;
        }
        if (getVoters().stream().noneMatch(voter -> voter.fingerprint().equals(self))) {
            return State.JOINING;
        }
        if (consensus.findLeader() == null) {
            return State.ELECTING;
        }
        if (isLeader()) {
            return State.LEADER;
        }
        return consensus.isLagging() ? State.RECOVERING : State.FOLLOWER;
    }

    /** Returns whether the replica votes, knows a leader and has its committed entries. */
    public boolean isReady() {
        State state = getState();
        return state == State.LEADER || state == State.FOLLOWER;
    }

    public boolean isLeader() {
        return consensus.isLeader();
    }

    /** Returns the Raft term, or 0 while recovering. */
    public int getTerm() {
        RaftNode node = consensus.findNode();
        return node == null ? 0 : node.getTerm().getTerm();
    }

    /** Waits for the Raft thread's current task. Not available after {@link #close()}. */
    public ReplicaStatus getStatus() {
        return readStatus().join();
    }

    CompletableFuture<ReplicaStatus> readStatus() {
        return consensus.readProbe().thenApply(probe -> {
            State state = getState();
            return new ReplicaStatus(
                    state,
                    probe.term(),
                    probe.lastLogTerm(),
                    probe.lastLogIndex(),
                    feed.getDirectory().getHeight(),
                    history.getHeight(),
                    probe.voters(),
                    Stream.of(state == State.RECOVERING ? getWaitCause() : "", diskHealth.describeFault())
                            .filter(part -> !part.isEmpty())
                            .collect(Collectors.joining("; ")));
        });
    }

    /** Succeeds at once if the replica has already recovered. */
    CompletableFuture<?> requestResume() {
        return recovered.isDone() ? recovered : CompletableFuture.anyOf(recovered, recovery.requestResume());
    }

    private String getWaitCause() {
        return consensus.findNode() == null ? recovery.getWaitCause() : "fetching entries from the leader";
    }

    /**
     * Returns a future that completes when the replica is closed or removed from the group, and fails on a fatal error
     * such as a failed write. From then on it takes no part in the log; the process should close it and exit.
     */
    public CompletableFuture<Void> whenStopped() {
        return stopped.copy();
    }

    @Override
    public void close() {
        stopped.complete(null);
        if (metricsServer != null) {
            metricsServer.close();
        }
        acceptTransport.close();
        clientTransport.close();
        relayTransport.close();
        replicaTransport.close();
        relayedReads.close();
        committer.close();
        consensus.close();
        ciphertextReader.shutdown();
        ciphertextWriter.shutdown();
        reader.shutdown();
        historyReader.shutdown();
        verifier.shutdown();
        try (data) {
            backgroundThread.join(TimeUnit.SECONDS.toMillis(5));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
