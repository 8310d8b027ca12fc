package org.hopproof.prover;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.core.commitment.OwnCommitment;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.UnbuiltCommitment.LazyTree;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateDriver;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.StateView;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.Keys;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the trees and bundles of one network in step with its record, and gives the prover those that it may answer from.
 * Thread-safe. No tree is built under its lock.
 *
 * <pre>
 * pending       the tree of this host's last draft. It becomes current if the record shows its root
 * current       the tree of the record, while the directory has its root. If no draft has built it, the executor does
 * unbuilt       what the verifier reads of the epochs that have arrived meanwhile
 * superseded    earlier current trees, for questions from mirrors that lag
 * </pre>
 */
@SuppressWarnings("ReferenceEquality") // An unchanged record or directory is the same object.
final class NetworkTrees {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkTrees.class);
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.completedFuture(null);

    /** Bounds the memory of a network that changes more than once a second. */
    private static final int MAX_SUPERSEDED_COUNT = 64;

    private record Superseded(CommittedPolicy tree, long sinceNanos) {}

    private final Prover prover;
    private final ProverGroup group;
    private final NetworkBundles bundles;
    private final List<Superseded> superseded = new ArrayList<>(0);

    private @Nullable CommittedPolicy current;
    private @Nullable CommittedPolicy pending;
    private Keys pendingKeys = Keys.getDefaultInstance();
    private long pendingSinceNanos;

    /** The record whose customers {@link #current} has. */
    private @Nullable NetworkState appliedRecord;

    /** The current keys of the cached record, and then its retired ones. */
    private volatile List<NetworkKeys> keys = List.of();

    private volatile CompletableFuture<Void> build = COMPLETED;
    private boolean isBuilding;

    /** Newest first. An entry outlasts its use, so that a reader finds either it or its tree. */
    private volatile List<UnbuiltCommitment> unbuilt = List.of();

    /** The root of a record whose tree has another. */
    private ByteString mismatchedRoot = ByteString.EMPTY;

    NetworkTrees(Prover prover, ProverGroup group) {
        this.prover = prover;
        this.group = group;
        bundles = new NetworkBundles(group);
    }

    List<NetworkKeys> listKeys() {
        return keys;
    }

    void setKeys(List<NetworkKeys> newKeys) {
        keys = newKeys;
    }

    /** Completes once no tree of a view before this call is being built. */
    CompletableFuture<Void> whenBuilt() {
        return build;
    }

    /** Takes no lock. */
    @Nullable
    OwnCommitment findUnbuilt(int epoch) {
        for (UnbuiltCommitment candidate : unbuilt) {
            if (candidate.getEpoch() == epoch) {
                return candidate;
            }
        }
        return null;
    }

    synchronized int countStoringRelays() {
        return bundles.countStoringRelays(current);
    }

    /** Builds the tree of a draft on the calling thread, unless the last draft had that tree, and returns its root. */
    byte[] buildPending(NetworkState draft) {
        synchronized (this) {
            if (pending != null && hasRootOf(pending, draft) && pendingKeys.equals(draft.getKeys())) {
                pendingSinceNanos = group.getClock().getMonotonicNanos();
                return pending.getRoot();
            }
        }
        CommittedPolicy built = buildTree(draft, States.getKeys(draft));
        synchronized (this) {
            pending = built;
            pendingKeys = draft.getKeys();
            pendingSinceNanos = group.getClock().getMonotonicNanos();
            update();
        }
        return built.getRoot();
    }

    private CommittedPolicy buildTree(NetworkState record, NetworkKeys recordKeys) {
        CommittedPolicy previous;
        synchronized (this) {
            previous = current;
        }
        return new CommittedPolicy(
                States.getPolicy(record), record.getCommitment(), group.getKeyDirectory(), recordKeys, previous);
    }

    /** See {@link StateDriver.Listener#publishBundle}. */
    synchronized CompletableFuture<?> publishPending(NetworkState written, boolean isRequired) {
        CommittedPolicy offered = pending;
        // No verifier has an answer to refresh before the first epoch.
        if (offered == null || current == null || !hasRootOf(offered, written)) {
            return COMPLETED;
        }
        return bundles.offerPending(offered, written, keys.get(0), isRequired).whenComplete((unused, failure) -> {
            if (failure != null) {
                discardPending(offered);
            }
        });
    }

    private synchronized void discardPending(CommittedPolicy discarded) {
        if (pending == discarded) {
            pending = null;
            update();
        }
    }

    /** Follows the prover's view, the host's key directory and the time. */
    synchronized void update() {
        StateView view = prover.getView();
        NetworkState record = view.status() == StateStatus.READY && !group.isReplaced() ? view.cached() : null;
        long nowNanos = group.getClock().getMonotonicNanos();
        if (record == null) {
            // A restored record may reuse the number of any earlier epoch.
            current = null;
            superseded.clear();
            unbuilt = List.of();
        } else if (current == null || !hasRootOf(current, record)) {
            followRecord(record, nowNanos);
        }
        superseded.removeIf(entry -> nowNanos - entry.sinceNanos >= RETENTION_NANOS);
        if (!unbuilt.isEmpty() && !isBuilding && nowNanos - unbuilt.get(0).sinceNanos() >= RETENTION_NANOS) {
            unbuilt = List.of();
        }
        if (pending != null && (group.isReplaced() || nowNanos - pendingSinceNanos >= RETENTION_NANOS)) {
            pending = null;
        }
        if (record != null && current != null && hasRootOf(current, record) && record != appliedRecord) {
            Policy policy = States.getPolicy(record);
            if (!policy.equals(current.policy())) {
                current.replaceCustomers(policy);
            }
            appliedRecord = record;
        }
        List<CommittedPolicy> earlier = superseded.isEmpty()
                ? List.of()
                : superseded.stream().map(Superseded::tree).toList();
        if (record != null) {
            KeyDirectory directory = group.getKeyDirectory();
            earlier.forEach(tree -> tree.refreshKeys(directory, keys.get(0)));
            if (current != null) {
                current.refreshKeys(directory, keys.get(0));
                bundles.offerCurrent(current, record, keys.get(0));
            }
        }
        bundles.withdrawOthers(current, pending);
        prover.publishTrees(computeStatus(view, record), current, earlier, pending);
    }

    private static boolean hasRootOf(CommittedPolicy tree, NetworkState record) {
        return tree.hasRoot(record.getCommitment().getRoot().toByteArray());
    }

    private void followRecord(NetworkState record, long nowNanos) {
        if (pending != null && hasRootOf(pending, record)) {
            replaceCurrent(pending, nowNanos);
            pending = null;
        } else if (!mismatchedRoot.equals(record.getCommitment().getRoot())) {
            // A host that starts serves nothing before its first tree.
            LazyTree tree = current == null ? createLazyTree(record) : addUnbuilt(record, nowNanos);
            if (!isBuilding) {
                isBuilding = true;
                CompletableFuture<Void> started = new CompletableFuture<>();
                build = started;
                group.buildTree(() -> buildCurrent(record, tree, started));
            }
        }
    }

    private LazyTree createLazyTree(NetworkState record) {
        NetworkKeys recordKeys = keys.get(0);
        return new LazyTree(() -> buildTree(record, recordKeys));
    }

    private LazyTree addUnbuilt(NetworkState record, long nowNanos) {
        UnbuiltCommitment last = unbuilt.isEmpty() ? null : unbuilt.get(0);
        if (last != null && last.record() == record) {
            return last.tree();
        }
        boolean isSameEpoch = last != null && last.record().getCommitment().equals(record.getCommitment());
        LazyTree tree = last != null && isSameEpoch ? last.tree() : createLazyTree(record);
        unbuilt = Stream.concat(
                        Stream.of(new UnbuiltCommitment(record, States.getPolicy(record), tree, nowNanos)),
                        unbuilt.stream().skip(isSameEpoch ? 1 : 0))
                .limit(MAX_SUPERSEDED_COUNT)
                .toList();
        return tree;
    }

    private void replaceCurrent(@Nullable CommittedPolicy next, long nowNanos) {
        if (current != null) {
            superseded.add(0, new Superseded(current, nowNanos));
            superseded
                    .subList(Math.min(superseded.size(), MAX_SUPERSEDED_COUNT), superseded.size())
                    .clear();
        }
        current = next;
        appliedRecord = null;
    }

    /** The tree before it stays current meanwhile. It answers only questions that cite its own epoch. */
    private void buildCurrent(NetworkState record, LazyTree tree, CompletableFuture<Void> started) {
        CommittedPolicy built = null;
        try {
            built = tree.getTree();
        } catch (RuntimeException e) {
            LOGGER.error("Cannot build the tree of {}", Asn.format(prover.getAsn()), e);
        }
        CompletableFuture<Void> next;
        synchronized (this) {
            isBuilding = false;
            boolean isMatch = built != null && hasRootOf(built, record);
            if (current == null || current.getEpoch() <= record.getCommitment().getEpoch()) {
                replaceCurrent(isMatch ? built : null, group.getClock().getMonotonicNanos());
            }
            if (!isMatch) {
                handleMismatch(record.getCommitment().getRoot());
            }
            update();
            next = isBuilding ? build : COMPLETED;
        }
        next.thenRun(() -> started.complete(null));
    }

    /**
     * A write that was planned before a forced recovery can hold a root over another order of ASNs. A new epoch repairs
     * that. It is written only once, so that hosts that disagree do not commit for ever.
     */
    private void handleMismatch(ByteString root) {
        LOGGER.error("The tree of {} lacks the root of its record", Asn.format(prover.getAsn()));
        if (mismatchedRoot.isEmpty()) {
            group.submitChange(prover.getAsn(), PolicyChanges.requestEpoch());
        }
        mismatchedRoot = root;
        unbuilt = List.of();
    }

    private ProverStatus computeStatus(StateView view, @Nullable NetworkState record) {
        if (group.isReplaced()) {
            return ProverStatus.REPLACED;
        }
        if (record != null && mismatchedRoot.equals(record.getCommitment().getRoot())) {
            return ProverStatus.ROOT_MISMATCH;
        }
        // Other hosts find this one only once it has bound itself.
        if ((record != null || view.status() == StateStatus.NO_POLICY)
                && !prover.isServing()
                && !group.isBound(prover.getAsn(), view.logView().directory())) {
            return ProverStatus.STARTING;
        }
        return current == null
                ? ProverStatus.createWithoutTree(view)
                : new ProverStatus(State.READY, current.getEpoch(), null);
    }
}
