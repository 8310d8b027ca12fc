package org.hopproof.prover;

import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.NetworkState.Change;
import org.hopproof.prover.NetworkState.Step;
import org.hopproof.prover.replication.FormerHosts;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.transport.BundlePublisher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the steps of all networks of a host in rounds: it builds trees in parallel, saves them in one transaction,
 * and appends in one request. Confined to the group's thread. Its methods block on the disk and the log, but never on
 * another host, which may be waiting for this one.
 */
final class Committer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);

    /** Limit on the trees that one round builds, so that a first start publishes its progress. */
    private static final int MAX_BATCH_SIZE = 2048;

    /** Limit on the networks in one append, which keeps the commands of each in one of the client's requests. */
    private static final int MAX_FENCE_RAISE_COUNT = RemoteLogClient.MAX_BATCH_COUNT / FenceRaiser.MAX_INCREMENT;

    /** How often the timers of all networks are checked while the directory does not change. */
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Task(NetworkState network, Step step) {}

    private final Int2ObjectMap<NetworkState> networks = new Int2ObjectLinkedOpenHashMap<>();

    /** The networks that the next round reconciles. */
    private final Set<NetworkState> active = new LinkedHashSet<>();

    private final HistoryReader historyReader;
    private final NodeStore store;
    private final LogMirror mirror;
    private final Fingerprint host;
    private final Clock clock;
    private final Runnable wakeUp;
    private final Replicator.Local local;
    private final FormerHosts formerHosts;
    private volatile @Nullable BundlePublisher publisher;
    private boolean hasPublisher;
    private LogView roundView;
    private volatile LogView appliedView;
    private KeyDirectory keyDirectory;
    private long dataVersion = -1;
    private long nextScanNanos;
    private volatile boolean isReplaced;

    Committer(
            List<Prover> provers,
            NodeStore store,
            LogMirror mirror,
            Fingerprint host,
            Clock clock,
            Runnable wakeUp,
            Replicator.Local local,
            FormerHosts formerHosts)
            throws IOException {
        this.wakeUp = wakeUp;
        this.local = local;
        this.formerHosts = formerHosts;
        this.store = store;
        this.mirror = mirror;
        this.host = host;
        this.clock = clock;
        historyReader = new HistoryReader(mirror.getClient(), networks.keySet());
        provers.forEach(prover -> networks.put(prover.getAsn(), new NetworkState(prover, historyReader, formerHosts)));
        Map<Integer, List<SecretsRequest.Queued>> requests = loadRequestsByAsn();
        networks.forEach(
                (asn, network) -> network.getStoreRequests().setInitialQueue(requests.getOrDefault(asn, List.of())));
        Directory directory = Directory.createEmpty(mirror.getClient().getFederation());
        roundView = LogView.createUnsynced(directory);
        appliedView = roundView;
        keyDirectory = new KeyDirectory(directory, provers.size());
        nextScanNanos = clock.getMonotonicNanos();
        updateLogKeys();
    }

    /** An unbound host, as after a move or a second admission, must sign with the key that the log holds now. */
    private void updateLogKeys() {
        List<Map.Entry<Integer, NetworkKeys>> keys = new ArrayList<>(networks.size());
        networks.forEach((asn, network) ->
                network.getProver().getNetwork().listKeys().forEach(candidate -> keys.add(Map.entry(asn, candidate))));
        mirror.getClient().setHostedKeys(keys);
    }

    void addRequest(ChangeRequest request) {
        NetworkState network = networks.get(request.asn());
        network.getRequests().add(request, clock.getMonotonicNanos());
        active.add(network);
    }

    /** Makes the next round reconcile every network. */
    void activateAll() {
        active.addAll(networks.values());
    }

    void failRequests(String cause) {
        networks.values().forEach(network -> network.getRequests().failAll(cause));
    }

    /** Returns the view that the provers reflect, which trails the mirror's. May be called on any thread. */
    LogView getAppliedView() {
        return appliedView;
    }

    /** May be called on any thread. */
    void setPublisher(BundlePublisher newPublisher) {
        publisher = newPublisher;
    }

    /** May be called on any thread. */
    void markReplaced() {
        isReplaced = true;
    }

    /**
     * Stops all provers if a copy of this host has started since, or while the log denies this host, which then cannot
     * read the revocation or move behind that.
     */
    boolean stopIfExcluded() {
        boolean isExcluded = isReplaced || mirror.isDenied();
        if (isExcluded) {
            ProverStatus.State state = isReplaced ? ProverStatus.State.MOVED : ProverStatus.State.ACCESS_DENIED;
            networks.values().forEach(network -> network.stopAnswering(state));
            active.addAll(networks.values());
        }
        return isExcluded;
    }

    /** Rebuilds the stored trees in parallel. The mirror must be synced. */
    void rebuildTrees() {
        buildTrees(networks.values(), startRound());
    }

    private static void buildTrees(Collection<NetworkState> owners, Round round) {
        Thread thread = Thread.currentThread();
        List.copyOf(owners).parallelStream()
                .filter(network -> !thread.isInterrupted())
                .forEach(network -> network.buildTrees(round));
    }

    /** Saves what the copies from another host add, and answers from them at once. */
    void mergeCopies(Fingerprint sender, List<StoredNetwork> copies) throws IOException {
        Round round = startRound();
        Map<NetworkState, StoredNetwork> changed = new LinkedHashMap<>();
        for (StoredNetwork copy : copies) {
            NetworkState network = networks.get(copy.asn());
            if (network != null) {
                StoredNetwork local =
                        changed.getOrDefault(network, network.getProver().getNetwork());
                StoredNetwork merged = network.mergeCopy(local, copy, sender, round);
                if (!merged.equals(local)) {
                    changed.put(network, merged);
                }
            }
        }
        saveNetworks(changed);
        changed.keySet().forEach(network -> network.getProver().copyToPartnersExcept(sender));
        buildTrees(changed.keySet(), round);
        active.addAll(changed.keySet());
        if (!stopIfExcluded()) {
            reconcileNetworks(round);
        }
        copies.stream()
                .map(copy -> networks.get(copy.asn()))
                .filter(Objects::nonNull)
                .forEach(network -> network.getProver().recordMerge(sender));
    }

    private void saveNetworks(Map<NetworkState, StoredNetwork> rows) throws IOException {
        if (!rows.isEmpty()) {
            store.saveNetworks(List.copyOf(rows.values()));
            rows.forEach(NetworkState::setSaved);
        }
    }

    /**
     * Returns whether another round should follow at once. After an {@link IOException}, a later round repeats the
     * steps that failed.
     */
    boolean runRound() throws IOException, InterruptedException {
        Round round = startRound();
        loadStoreRequests();
        if (stopIfExcluded()) {
            return false;
        }
        if (historyReader.advanceReplay(round)) {
            active.addAll(networks.values());
        }
        List<Task> tasks = reconcileNetworks(round);
        List<Command> commands = new ArrayList<>(signCommands(tasks, round));
        try {
            savePromotedSecrets();
            deleteFinishedRequests();
            List<NetworkState> changed = saveChanges(tasks, round);
            commands.addAll(signCommands(
                    changed.stream()
                            .map(network -> new Task(network, network.reconcile(round)))
                            .toList(),
                    round));
            finishMoves(tasks);
        } finally {
            // A full disk must not hold back roots that are already saved.
            appendCommands(commands);
            raiseFences(tasks, round);
        }
        return !tasks.isEmpty() || historyReader.hasResponse();
    }

    private Round startRound() {
        LogView view = mirror.getView();
        Directory newest = view.directory();
        long nowNanos = clock.getMonotonicNanos();
        if (!newest.sharesNetworks(roundView.directory())) {
            keyDirectory = keyDirectory.update(newest);
            nextScanNanos = nowNanos;
        }
        if (!hasPublisher && publisher != null) {
            hasPublisher = true;
            nextScanNanos = nowNanos;
        }
        if (nowNanos - nextScanNanos >= 0) {
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
            active.addAll(networks.values());
            updateLogKeys();
        }
        roundView = view;
        return new Round(
                view, keyDirectory, host, nowNanos, clock.getWallMillis(), publisher, wakeUp, local::mergeCopies);
    }

    private void loadStoreRequests() throws IOException {
        long version = store.readDataVersion();
        if (version != dataVersion) {
            Map<Integer, List<SecretsRequest.Queued>> requests = loadRequestsByAsn();
            Set<Integer> moves = store.loadMoveRequests();
            networks.forEach((asn, network) ->
                    network.setStoreRequests(requests.getOrDefault(asn, List.of()), moves.contains(asn)));
            active.addAll(networks.values());
            dataVersion = version;
        }
    }

    private Map<Integer, List<SecretsRequest.Queued>> loadRequestsByAsn() throws IOException {
        return store.loadRequests().stream().collect(groupingBy(SecretsRequest.Queued::asn));
    }

    /** Returns the steps that can be executed now. */
    private List<Task> reconcileNetworks(Round round) {
        List<Task> tasks = new ArrayList<>();
        active.removeIf(network -> {
            Step step = network.reconcile(round);
            if (step != Step.NONE && step != Step.WAIT) {
                tasks.add(new Task(network, step));
            }
            return step == Step.NONE && !network.isUnsaved() && !hasFinishedRequests(network);
        });
        appliedView = roundView;
        return tasks;
    }

    private void savePromotedSecrets() throws IOException {
        Map<NetworkState, StoredNetwork> rows = new LinkedHashMap<>();
        active.stream()
                .filter(NetworkState::isUnsaved)
                .forEach(network -> rows.put(network, network.getProver().getNetwork()));
        saveNetworks(rows);
    }

    private void deleteFinishedRequests() throws IOException {
        List<NetworkState> finished =
                active.stream().filter(Committer::hasFinishedRequests).toList();
        if (!finished.isEmpty()) {
            store.deleteRequests(
                    finished.stream()
                            .flatMap(network -> network.getStoreRequests().getFinished().stream())
                            .toList(),
                    finished.stream()
                            .filter(network -> !network.getStoreRequests().isReplicated())
                            .map(network -> network.getProver().getAsn())
                            .collect(Collectors.toSet()));
            finished.forEach(network -> network.getStoreRequests().removeFinished());
        }
    }

    private static boolean hasFinishedRequests(NetworkState network) {
        return !network.getStoreRequests().getFinished().isEmpty();
    }

    /** Returns the networks that have changed. */
    private List<NetworkState> saveChanges(List<Task> tasks, Round round) throws IOException {
        List<Change> changes = tasks.stream()
                .filter(task -> task.step().compareTo(Step.SERVE_REQUEST) >= 0)
                .limit(MAX_BATCH_SIZE)
                .toList()
                .parallelStream()
                .map(task -> task.network().prepareChange(task.step(), round))
                .filter(Objects::nonNull)
                .toList();
        if (changes.isEmpty()) {
            return List.of();
        }
        try {
            store.saveNetworks(changes.stream().map(Change::network).toList());
        } catch (IOException e) {
            for (Change change : changes) {
                if (change.request() != null) {
                    change.request()
                            .result()
                            .completeExceptionally(getOwner(change)
                                    .getProver()
                                    .createIndeterminate("the store did not confirm the write: " + e.getMessage()));
                }
            }
            throw e;
        }
        changes.forEach(change -> getOwner(change).applyChange(change, round));
        return changes.stream().map(this::getOwner).toList();
    }

    private NetworkState getOwner(Change change) {
        return networks.get(change.network().asn());
    }

    private void finishMoves(List<Task> tasks) throws IOException {
        List<NetworkState> moved = tasks.stream()
                .filter(task -> task.step() == Step.FINISH_MOVE)
                .map(Task::network)
                .toList();
        if (!moved.isEmpty()) {
            store.setMoveRequested(
                    moved.stream().map(network -> network.getProver().getAsn()).toList(), false);
            moved.forEach(NetworkState::finishMove);
            if (store.loadMoveRequests().isEmpty()) {
                formerHosts.deleteKey();
            }
            LOGGER.info("{} networks moved to this host", moved.size());
        }
    }

    private static List<Command> signCommands(List<Task> tasks, Round round) {
        return tasks.parallelStream()
                .flatMap(task -> task.network().createCommands(task.step(), round).stream())
                .toList();
    }

    private void raiseFences(List<Task> tasks, Round round) throws IOException, InterruptedException {
        List<NetworkState> owners = tasks.stream()
                .filter(task ->
                        task.step() == Step.RAISE_FENCE && !task.network().isUnsaved())
                .map(Task::network)
                .toList();
        for (int start = 0; start < owners.size(); start += MAX_FENCE_RAISE_COUNT) {
            List<NetworkState> batch = owners.subList(start, Math.min(owners.size(), start + MAX_FENCE_RAISE_COUNT));
            appendCommands(batch.parallelStream()
                    .flatMap(network -> network.signFenceRaise(round).stream())
                    .toList());
            batch.forEach(NetworkState::confirmFenceRaise);
        }
    }

    private void appendCommands(List<Command> commands) throws IOException, InterruptedException {
        if (commands.isEmpty()) {
            return;
        }
        List<Outcome> outcomes;
        try {
            outcomes = mirror.getClient().append(commands).get();
            mirror.syncNow().get();
        } catch (ExecutionException e) {
            throw new IOException(
                    "the log did not confirm an append: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
        for (Outcome outcome : outcomes) {
            if (!outcome.isAccepted()) {
                throw new IOException("the log rejected a command: " + outcome.message());
            }
        }
    }
}
