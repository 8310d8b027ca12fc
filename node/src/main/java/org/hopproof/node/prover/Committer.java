package org.hopproof.node.prover;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.hopproof.node.prover.NetworkState.Change;
import org.hopproof.node.prover.NetworkState.Round;
import org.hopproof.node.prover.NetworkState.Step;
import org.hopproof.node.store.NodeStore;
import org.hopproof.node.store.StoredCommitment;
import org.hopproof.node.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the steps of all networks of a host in rounds: build trees in parallel, save them in one transaction, then
 * append their roots in one request. Confined to the group's thread; its methods block.
 */
final class Committer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);

    /** Limit on the trees that one round builds, so that a first start publishes its progress. */
    private static final int MAX_BATCH_SIZE = 2048;

    private final Int2ObjectMap<NetworkState> networks = new Int2ObjectLinkedOpenHashMap<>();
    private final NodeStore store;
    private final LogMirror mirror;
    private final HostRecord host;
    private final Clock clock;
    private Directory directory;
    private KeyDirectory keyDirectory;
    private final AtomicLong reloadCount = new AtomicLong();
    private long dataVersion;
    private boolean isIdle;

    /** {@code dataVersion} is that of the store before the provers' networks were loaded. */
    Committer(List<Prover> provers, NodeStore store, long dataVersion, LogMirror mirror, HostRecord host, Clock clock) {
        this.store = store;
        this.dataVersion = dataVersion;
        this.mirror = mirror;
        this.host = host;
        this.clock = clock;
        provers.forEach(prover -> networks.put(prover.getAsn(), new NetworkState(prover)));
        directory = Directory.createEmpty(mirror.getClient().getFederation());
        keyDirectory = new KeyDirectory(directory, provers.size());
    }

    void addRequest(PolicyRequest request) {
        networks.get(request.asn()).addRequest(request);
        isIdle = false;
    }

    void failRequests(String cause) {
        networks.values().forEach(network -> network.failRequests(cause));
    }

    /** Stops all provers while the log denies this host, which then cannot read the revocation or move behind that. */
    boolean stopIfDenied() {
        boolean isDenied = mirror.isDenied();
        if (isDenied) {
            networks.values().forEach(network -> network.stopAnswering(ProverStatus.State.ACCESS_DENIED));
            isIdle = false;
        }
        return isDenied;
    }

    /** Rebuilds the stored trees in parallel. The mirror must be synced. */
    void rebuildTrees() throws IOException {
        Round round = startRound();
        Map<Integer, List<StoredCommitment>> rows = store.loadCommitments().stream()
                .collect(groupingBy(row -> row.policy().asn()));
        Thread owner = Thread.currentThread();
        List.copyOf(networks.values()).parallelStream()
                .filter(network -> !owner.isInterrupted())
                .forEach(network -> network.rebuildTrees(
                        rows.getOrDefault(network.getProver().getAsn(), List.of()), round));
    }

    /**
     * Returns whether another round should follow at once. After an {@link IOException}, a later round repeats the
     * steps that failed.
     */
    boolean runRound() throws IOException, InterruptedException {
        Round round = startRound();
        // Read after the directory: keys are stored before they are appended, so the store is never the older of the
        // two.
        if (store.readDataVersion() != dataVersion) {
            reloadNetworks();
        }
        if (stopIfDenied() || isIdle) {
            return false;
        }
        Map<Step, List<NetworkState>> steps = networks.values().stream()
                .collect(groupingBy(network -> network.reconcile(round), () -> new EnumMap<>(Step.class), toList()));
        steps.remove(Step.NONE);
        isIdle = steps.isEmpty();
        steps.remove(Step.WAIT);

        List<Command> commands = new ArrayList<>();
        for (Step step : List.of(Step.BIND_HOST, Step.ROTATE_KEYS, Step.APPEND_ROOT)) {
            commands.addAll(signCommands(steps.getOrDefault(step, List.of()), step, round));
        }
        try {
            commands.addAll(signCommands(
                    saveChanges(steps.getOrDefault(Step.PREPARE_CHANGE, List.of()), round), Step.APPEND_ROOT, round));
            finishOperations(
                    steps.getOrDefault(Step.FINISH_MOVE, List.of()),
                    steps.getOrDefault(Step.FINISH_ROTATION, List.of()));
        } finally {
            // A full disk must not hold back roots that are already saved.
            appendCommands(commands);
        }
        return !steps.isEmpty();
    }

    private Round startRound() {
        Directory newest = mirror.getView().directory();
        if (!newest.sharesNetworks(directory)) {
            keyDirectory = keyDirectory.update(newest);
            isIdle = false;
        }
        directory = newest;
        return new Round(directory, keyDirectory, host, clock.getMonotonicNanos());
    }

    private void reloadNetworks() throws IOException {
        long version = store.readDataVersion();
        for (StoredNetwork stored : store.loadNetworks()) {
            NetworkState network = networks.get(stored.asn());
            if (network != null) {
                network.getProver().setNetwork(stored);
            }
        }
        dataVersion = version;
        reloadCount.incrementAndGet();
        isIdle = false;
    }

    /** Returns how often the provers' networks have been reloaded from the store. May be called on any thread. */
    long getReloadCount() {
        return reloadCount.get();
    }

    /** Returns the networks that now have a root to append. */
    private List<NetworkState> saveChanges(List<NetworkState> candidates, Round round) throws IOException {
        List<Change> changes = candidates.subList(0, Math.min(candidates.size(), MAX_BATCH_SIZE)).parallelStream()
                .map(network -> network.prepareChange(round))
                .filter(Objects::nonNull)
                .toList();
        if (changes.isEmpty()) {
            return List.of();
        }
        try {
            store.saveCommitments(changes.stream().map(Change::row).toList());
        } catch (IOException e) {
            for (Change change : changes) {
                if (change.request() != null) {
                    change.request()
                            .result()
                            .completeExceptionally(change.owner()
                                    .getProver()
                                    .createIndeterminate("the store did not confirm the write: " + e.getMessage()));
                }
            }
            throw e;
        }
        changes.forEach(change -> change.owner().applyChange(change, round.directory()));
        return changes.stream()
                .filter(change -> change.tree() != null)
                .map(Change::owner)
                .toList();
    }

    private void finishOperations(List<NetworkState> moved, List<NetworkState> rotated) throws IOException {
        if (!moved.isEmpty()) {
            store.setMoveRequested(
                    moved.stream().map(network -> network.getProver().getAsn()).toList(), false);
            LOGGER.info("{} networks moved to this host", moved.size());
        }
        for (NetworkState network : rotated) {
            store.finishKeyRotation(network.getProver().getAsn());
            LOGGER.info(
                    "{} finished its key rotation; make a new backup",
                    Asn.format(network.getProver().getAsn()));
        }
        if (!moved.isEmpty() || !rotated.isEmpty()) {
            reloadNetworks();
        }
    }

    private static List<Command> signCommands(List<NetworkState> signers, Step step, Round round) {
        return signers.parallelStream()
                .map(network -> network.createCommand(step, round))
                .toList();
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
