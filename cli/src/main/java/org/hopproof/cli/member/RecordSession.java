package org.hopproof.cli.member;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.TreeScheme;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.ChangeFailedException;
import org.hopproof.prover.state.LocalWriter;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.DataDirectoryLock;
import org.jspecify.annotations.Nullable;

/** A command's access to the records of some networks, with one key. It has synced with the log once it is open. */
final class RecordSession implements Closeable {
    /** Its acknowledgement shows that the record exists, and lists the session's key. */
    static final Change NO_CHANGE = Change.of((state, context) -> state);

    /** A failure after which the change may be in effect, or may still take effect. */
    static final class IndeterminateException extends IOException {
        private static final long serialVersionUID = 1;

        IndeterminateException(ChangeFailedException cause) {
            super(cause.getMessage() + ". Repeat the command", cause);
        }
    }

    /** No majority of the replicas responds. */
    static final class LogUnavailableException extends IOException {
        private static final long serialVersionUID = 1;

        LogUnavailableException(RpcException cause) {
            super(cause.getMessage() + "; the command needs the log", cause);
        }
    }

    private final Map<Integer, StateView> views = new ConcurrentHashMap<>();

    /** In the order of closing. */
    private final Deque<Closeable> resources = new ArrayDeque<>();

    private final NodeFiles files;
    private final StateDriver driver;
    private boolean isNodeRunning;

    /** @param knownRecords their keys let the log tell a writer that it has removed from a network that it lacks */
    private RecordSession(
            NodeFiles files,
            Identity key,
            List<NetworkOrigin> origins,
            Collection<NetworkState> knownRecords,
            boolean isHost)
            throws IOException {
        this.files = files;
        try {
            Federation federation = Federation.load(files.getFederationFile());
            StateCache cache = isHost ? StateCache.open(files.getDataDirectory(), Clock.SYSTEM) : null;
            if (cache != null) {
                resources.push(cache);
            }
            RemoteLogClient client = RemoteLogClient.createForBoundHost(federation, key, Environment.SYSTEM);
            resources.push(client::close);
            client.setHostedKeys(listSigners(origins, knownRecords));
            driver = new StateDriver(
                    new LocalWriter(
                            federation,
                            new WriterKey(key),
                            isHost ? files.config().budget : null,
                            new TreeScheme(),
                            Clock.SYSTEM,
                            new SecureRandom(),
                            isHost ? files.getHostFiles().loadRestoredLimits() : asn -> false),
                    isHost
                            ? origins
                            : origins.stream().map(RecordSession::omitImport).toList(),
                    client,
                    cache,
                    new ViewCollector(),
                    ForkJoinPool.commonPool());
            CompletableFuture<?> firstSync = driver.syncNow();
            driver.start();
            resources.push(driver::close);
            waitForSync(firstSync);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Opens a session that writes only the changes that it is given. {@code key} may be that of a running node. */
    static RecordSession open(NodeFiles files, Identity key, List<NetworkOrigin> origins) throws IOException {
        return open(files, key, origins, List.of());
    }

    static RecordSession open(
            NodeFiles files, Identity key, List<NetworkOrigin> origins, Collection<NetworkState> knownRecords)
            throws IOException {
        return new RecordSession(files, key, origins, knownRecords, false);
    }

    /**
     * Opens a session that stands in for the stopped node, whose lock the caller holds. Like the node, it first imports the
     * data of an earlier version, and restores from the cache what the log has lost.
     */
    static RecordSession openAsHost(NodeFiles files, Identity key, List<NetworkOrigin> origins) throws IOException {
        return new RecordSession(files, key, origins, List.of(), true);
    }

    /**
     * Opens a session with the host's key, beside the node if that runs, and otherwise in its stead. It excludes other
     * commands, so read the files that they replace only once it is open.
     */
    static RecordSession openForNode(NodeFiles files, List<NetworkOrigin> origins) throws IOException {
        DataDirectoryLock commandLock = files.lockCommands();
        try {
            RecordSession session = openWithHostKey(files, origins);
            session.resources.addLast(commandLock);
            return session;
        } catch (IOException | RuntimeException e) {
            commandLock.close();
            throw e;
        }
    }

    private static RecordSession openWithHostKey(NodeFiles files, List<NetworkOrigin> origins) throws IOException {
        DataDirectoryLock lock;
        try {
            lock = files.lockStoppedNode();
        } catch (BadInputException isLocked) {
            RecordSession session = open(files, files.loadIdentity(), origins);
            session.isNodeRunning = true;
            return session;
        }
        try {
            RecordSession session = openAsHost(files, files.loadIdentity(), origins);
            session.resources.addLast(lock);
            return session;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private record UnimportedNetwork(int asn, byte[] presharedKey) implements NetworkOrigin {
        @Override
        public byte[] getPresharedKey() {
            return presharedKey;
        }

        @Override
        public NetworkState createRecord(Directory directory) {
            throw new BadInputException("the node has not imported the data of its earlier version; see 'hopproof"
                    + " status', or stop the node and repeat the command");
        }
    }

    /** Only a host imports. */
    private static NetworkOrigin omitImport(NetworkOrigin origin) {
        return origin instanceof NetworkImport ? new UnimportedNetwork(origin.asn(), origin.getPresharedKey()) : origin;
    }

    /** A writer that a record lists needs only the network's ASN, with any key. */
    private static List<Map.Entry<Integer, NetworkKeys>> listSigners(
            List<NetworkOrigin> origins, Collection<NetworkState> knownRecords) {
        NetworkKeys anyKeys = NetworkKeys.generate();
        return Stream.concat(
                        Stream.concat(
                                        knownRecords.stream(),
                                        origins.stream()
                                                .flatMap(origin -> Stream.ofNullable(origin.findInitialRecord())))
                                .flatMap(state ->
                                        States.listKeys(state).stream().map(keys -> Map.entry(state.getAsn(), keys))),
                        origins.stream().map(origin -> Map.entry(origin.asn(), anyKeys)))
                .toList();
    }

    private final class ViewCollector implements StateDriver.Listener {
        @Override
        public void applyView(int asn, StateView view) {
            views.put(asn, view);
        }

        /** A command reaches no relay. A running host publishes the bundle of each epoch that it learns. */
        @Override
        public CompletableFuture<?> publishBundle(NetworkState state, boolean isRequired) {
            return isRequired
                    ? CompletableFuture.failedFuture(new IOException("the change needs a new sealed epoch"))
                    : CompletableFuture.completedFuture(null);
        }
    }

    boolean isNodeRunning() {
        return isNodeRunning;
    }

    /** Fails if the log is unavailable. A refusal of the key becomes the networks' status. */
    void syncRecords() throws IOException {
        waitForSync(driver.syncNow());
    }

    private static void waitForSync(CompletableFuture<?> sync) throws IOException {
        try {
            sync.join();
        } catch (CompletionException e) {
            RpcException failure = RpcException.from(e);
            if (failure.getCode() != RpcException.Code.DENIED) {
                throw new LogUnavailableException(failure);
            }
        }
    }

    StateView getView(int asn) {
        return requireNonNull(views.get(asn));
    }

    /** Returns whether the log withholds the network's record from this session's key. */
    boolean isDenied(int asn) {
        StateStatus status = getView(asn).status();
        return status == StateStatus.REMOVED
                || status == StateStatus.ACCESS_DENIED
                || status == StateStatus.NOT_ADMITTED;
    }

    /** Returns the record as of the last sync, or null if this session's key has read none. */
    @Nullable
    NetworkState findRecord(int asn) {
        return isDenied(asn) ? null : getView(asn).cached();
    }

    /** Like {@link #findRecord}, but first creates the record, or fails with the cause. */
    NetworkState readRecord(int asn) throws IOException {
        if (findRecord(asn) == null) {
            submitChange(asn, NO_CHANGE);
        }
        return requireNonNull(getView(asn).cached());
    }

    /** Returns once the log has acknowledged {@code change}. */
    void submitChange(int asn, Change change) throws IOException {
        submitChanges(List.of(asn), change);
    }

    /** Applies {@code change} to each network, with one write each. It raises the first failure once all have ended. */
    void submitChanges(List<Integer> asns, Change change) throws IOException {
        try {
            CompletableFuture.allOf(asns.stream()
                            .map(asn -> driver.submitChange(asn, change))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof ChangeFailedException failure) {
                throw failure.isIndeterminate()
                        ? new IndeterminateException(failure)
                        : new IOException(failure.getMessage(), failure);
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /**
     * Like {@link #submitChanges}, for a change that replaces this session's key by {@code successor}. The log may refuse the
     * old key before it has responded to the write, so then only the new key shows the result.
     */
    void submitHandover(List<NetworkOrigin> origins, Change change, Identity successor) throws IOException {
        try {
            submitChanges(origins.stream().map(NetworkOrigin::asn).toList(), change);
        } catch (IndeterminateException e) {
            if (listReadable(files, successor, origins).size() < origins.size()) {
                throw e;
            }
        }
    }

    /** Returns the ASNs of those of {@code origins} whose record lists {@code key}. */
    static List<Integer> listReadable(NodeFiles files, Identity key, List<NetworkOrigin> origins) throws IOException {
        try (RecordSession session = open(files, key, origins)) {
            return origins.stream()
                    .map(NetworkOrigin::asn)
                    .filter(asn -> session.findRecord(asn) != null)
                    .toList();
        }
    }

    /** Commits {@code pendingFiles} once {@code change} is acknowledged, and discards them if it can never take effect. */
    void submitWithFiles(int asn, Change change, List<PendingFile> pendingFiles) throws IOException {
        try {
            submitChange(asn, change);
        } catch (IndeterminateException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            for (PendingFile file : pendingFiles) {
                file.discard();
            }
            throw e;
        }
        for (PendingFile file : pendingFiles) {
            file.commit();
        }
    }

    @Override
    public void close() throws IOException {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }
}
