package org.hopproof.node.prover;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.commitment.Leaves;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.node.prover.ProverStatus.State;
import org.hopproof.node.store.StoredCommitment;
import org.hopproof.node.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/**
 * The commit state machine of one network. It compares the store with the directory and names the next step, which
 * the {@link Committer} executes in a batch. One thread uses it at a time.
 *
 * <p>A tree becomes current only when the directory shows its root, whatever an append returned. A pending tree is
 * appended again until the directory holds its epoch, and no other change starts before that. So a timeout, a lost
 * reply and a restart are all resolved by the same code.
 */
final class NetworkState {
    /**
     * The time between a key rotation and the commit that follows it: two of the longest mirror intervals. Peer claims
     * that were fetched while the two ends knew different keys do not open, and the new epoch replaces them.
     */
    static final long KEY_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    enum Step {
        NONE,
        /** Nothing to do until a timer expires. */
        WAIT,
        BIND_HOST,
        FINISH_MOVE,
        ROTATE_KEYS,
        FINISH_ROTATION,
        PREPARE_CHANGE,
        APPEND_ROOT
    }

    /** What all networks of a host see in one round. */
    record Round(Directory directory, KeyDirectory keyDirectory, HostRecord host, long nowNanos) {}

    /** A change that is not on disk yet. {@code tree} is null if the epoch stays. */
    record Change(
            NetworkState owner,
            StoredCommitment row,
            @Nullable CommittedPolicy tree,
            @Nullable PolicyRequest request) {}

    private final Prover prover;
    private final EpochSet epochs = new EpochSet();
    private final ArrayDeque<PolicyRequest> requests = new ArrayDeque<>(0);
    private @Nullable PolicyRequest pendingRequest;
    private @Nullable Long rotationSeenNanos;
    private int epochAtRotation;
    private boolean isAddressConfirmed;

    NetworkState(Prover prover) {
        this.prover = prover;
    }

    Prover getProver() {
        return prover;
    }

    void addRequest(PolicyRequest request) {
        requests.removeIf(queued -> queued.result().isDone());
        requests.add(request);
    }

    /** Rebuilds the stored tree whose root the log holds, and the one that follows it. {@code rows} ascend by epoch. */
    void rebuildTrees(List<StoredCommitment> rows, Round round) {
        Directory directory = round.directory();
        int index = directory.findIndex(prover.getAsn());
        NetworkKeys keys = index < 0 ? null : prover.getNetwork().findKeys(directory.getSigningKey(index));
        for (StoredCommitment row : rows) {
            if (keys == null
                    || row.leafCount() < 1
                    || row.leafCount() > directory.getSize()
                    || row.seed().length != Leaves.SEED_LENGTH) {
                continue;
            }
            int lastEpoch = directory.getLastEpoch(index);
            if (row.epoch() == lastEpoch + 1 || Arrays.equals(row.root(), directory.getRoot(index))) {
                CommittedPolicy tree = new CommittedPolicy(
                        row.policy(),
                        row.epoch(),
                        row.leafCount(),
                        row.seed(),
                        round.keyDirectory(),
                        keys,
                        epochs.getCurrent());
                if (tree.hasRoot(row.root())) {
                    prover.getBudget().setPolicy(row.policy());
                    epochs.setPending(tree);
                    epochs.followLog(lastEpoch, directory.getRoot(index), round.nowNanos());
                }
            }
        }
    }

    /** Publishes what the prover may answer under the round's directory, and returns the next step. */
    Step reconcile(Round round) {
        Directory directory = round.directory();
        StoredNetwork network = prover.getNetwork();
        int index = directory.findIndex(network.asn());
        if (index < 0 || !directory.isMember(index)) {
            return stopAnswering(State.NOT_ADMITTED);
        }
        NetworkKeys keys = network.findKeys(directory.getSigningKey(index));
        if (keys == null) {
            return stopAnswering(State.KEYS_LOST);
        }
        int hostIndex = directory.getHostIndex(index);
        if (hostIndex < 0
                || !directory
                        .getHost(hostIndex)
                        .fingerprint()
                        .equals(round.host().fingerprint())) {
            if (hostIndex >= 0 && !network.isMoveRequested()) {
                return stopAnswering(State.MOVED);
            }
            prover.publish(ProverStatus.of(State.STARTING, 0), null, List.of());
            return Step.BIND_HOST;
        }
        epochs.followLog(directory.getLastEpoch(index), directory.getRoot(index), round.nowNanos());
        epochs.getAll().forEach(tree -> tree.refreshKeys(round.keyDirectory(), keys));
        publishTrees(directory, index);
        resolvePendingRequest();

        // The address is announced once per start, so that two copies of one host key do not keep replacing it.
        isAddressConfirmed |= directory.getHost(hostIndex).equals(round.host());
        if (!isAddressConfirmed) {
            return Step.BIND_HOST;
        }
        return network.isMoveRequested() ? Step.FINISH_MOVE : selectStep(round, index, keys);
    }

    private Step selectStep(Round round, int index, NetworkKeys keys) {
        if (epochs.getPending() != null) {
            return Step.APPEND_ROOT;
        }
        NetworkKeys nextKeys = prover.getNetwork().nextKeys();
        if (nextKeys != keys) {
            rotationSeenNanos = null;
            if (nextKeys != null) {
                return Step.ROTATE_KEYS;
            }
        } else if (rotationSeenNanos == null || round.nowNanos() - rotationSeenNanos < KEY_PROPAGATION_NANOS) {
            rotationSeenNanos = Objects.requireNonNullElse(rotationSeenNanos, round.nowNanos());
            epochAtRotation = round.directory().getLastEpoch(index);
        } else {
            CommittedPolicy current = epochs.getCurrent();
            return current != null && current.getEpoch() <= epochAtRotation
                    ? Step.PREPARE_CHANGE
                    : Step.FINISH_ROTATION;
        }
        if (!requests.isEmpty() || prover.getStatus().state() == State.STARTING) {
            return Step.PREPARE_CHANGE;
        }
        return epochs.hasSuperseded() || nextKeys != null ? Step.WAIT : Step.NONE;
    }

    private void publishTrees(Directory directory, int index) {
        CommittedPolicy current = epochs.getCurrent();
        Policy initialPolicy = prover.getNetwork().initialPolicy();
        State state;
        if (current != null) {
            state = State.READY;
        } else if (epochs.getPending() != null) {
            state = State.STARTING;
        } else if (directory.getEpoch(index) > 0) {
            state = State.COMMITMENT_LOST;
        } else if (initialPolicy == null || directory.getLastEpoch(index) > 0) {
            state = State.NO_POLICY;
        } else {
            state = findUnlisted(initialPolicy, directory).length == 0 ? State.STARTING : State.INITIAL_POLICY_REJECTED;
        }
        prover.publish(ProverStatus.of(state, current == null ? 0 : current.getEpoch()), current, epochs.getAll());
    }

    private void resolvePendingRequest() {
        if (pendingRequest == null || epochs.getPending() != null) {
            return;
        }
        CommittedPolicy current = epochs.getCurrent();
        if (current != null) {
            pendingRequest.result().complete(current.getEpoch());
        } else {
            pendingRequest.result().completeExceptionally(prover.createUnavailable());
        }
        pendingRequest = null;
    }

    Step stopAnswering(State state) {
        ProverStatus status = ProverStatus.of(state, 0);
        prover.publish(status, null, List.of());
        failRequests(status.describeCause());
        return Step.NONE;
    }

    void failRequests(String cause) {
        if (pendingRequest != null) {
            pendingRequest.result().completeExceptionally(prover.createIndeterminate(cause));
            pendingRequest = null;
        }
        requests.forEach(request -> request.result().completeExceptionally(prover.createFailure(cause)));
        requests.clear();
    }

    /**
     * Prepares the oldest request. Without one, it prepares the initial policy or the epoch after a key rotation.
     * Returns null if the request is complete without a write.
     */
    @Nullable
    Change prepareChange(Round round) {
        PolicyRequest request = requests.poll();
        CommittedPolicy current = epochs.getCurrent();
        if (request == null) {
            Policy policy =
                    current != null ? current.policy() : prover.getNetwork().initialPolicy();
            return buildChange(Objects.requireNonNull(policy), round, null);
        }
        if (request.result().isDone()) {
            return null;
        }
        try {
            Policy policy = request.policy().get();
            checkPolicy(policy, round.directory());
            if (current == null || !current.policy().hasSameCommittedLists(policy)) {
                return buildChange(policy, round, request);
            }
            return new Change(this, current.toStored().withPolicy(policy), null, request);
        } catch (RuntimeException e) {
            request.result().completeExceptionally(e);
            return null;
        }
    }

    private Change buildChange(Policy policy, Round round, @Nullable PolicyRequest request) {
        Directory directory = round.directory();
        CommittedPolicy tree = new CommittedPolicy(
                policy,
                directory.getLastEpoch(directory.findIndex(policy.asn())) + 1,
                directory.getSize(),
                Secrets.generateBytes(Leaves.SEED_LENGTH),
                round.keyDirectory(),
                getKeys(directory),
                epochs.getCurrent());
        return new Change(this, tree.toStored(), tree, request);
    }

    private void checkPolicy(Policy policy, Directory directory) {
        if (policy.asn() != prover.getAsn()) {
            throw new BadInputException(
                    "the policy is for " + Asn.format(policy.asn()) + ", not " + Asn.format(prover.getAsn()));
        }
        checkListed(policy, directory);
    }

    static void checkListed(Policy policy, Directory directory) {
        int[] unlisted = findUnlisted(policy, directory);
        if (unlisted.length > 0) {
            throw new BadInputException(
                    "the policy names " + Asn.format(unlisted[0])
                            + (unlisted.length > 1 ? " and " + (unlisted.length - 1) + " more" : "")
                            + ", which the directory does not list; ask the federation operator to list a range of ASNs that includes it");
        }
    }

    private static int[] findUnlisted(Policy policy, Directory directory) {
        return IntStream.of(policy.getNeighbors())
                .filter(asn -> directory.findIndex(asn) < 0)
                .toArray();
    }

    /** Applies a change that is now on disk. A new tree becomes answerable here, before its root is appended. */
    void applyChange(Change change, Directory directory) {
        prover.getBudget().setPolicy(change.row().policy());
        if (change.tree() != null) {
            epochs.setPending(change.tree());
        } else {
            Objects.requireNonNull(epochs.getCurrent())
                    .replaceCustomers(change.row().policy());
        }
        pendingRequest = change.request();
        publishTrees(directory, directory.findIndex(prover.getAsn()));
        resolvePendingRequest();
    }

    /** Signs the command of {@code step}, which must be one that appends. */
    Command createCommand(Step step, Round round) {
        Directory directory = round.directory();
        int asn = prover.getAsn();
        NetworkKeys keys = getKeys(directory);
        return switch (step) {
            case BIND_HOST -> Commands.bindHost(directory, asn, keys, round.host());
            case ROTATE_KEYS ->
                Commands.rotateKeys(
                        directory,
                        asn,
                        keys,
                        Objects.requireNonNull(prover.getNetwork().nextKeys()));
            case APPEND_ROOT -> {
                StoredCommitment row =
                        Objects.requireNonNull(epochs.getPending()).toStored();
                yield Commands.commit(directory, asn, keys, row.epoch(), row.leafCount(), row.root());
            }
            default -> throw new IllegalArgumentException("step " + step + " appends no command");
        };
    }

    private NetworkKeys getKeys(Directory directory) {
        byte[] signingKey = directory.getSigningKey(directory.findIndex(prover.getAsn()));
        return Objects.requireNonNull(prover.getNetwork().findKeys(signingKey));
    }
}
