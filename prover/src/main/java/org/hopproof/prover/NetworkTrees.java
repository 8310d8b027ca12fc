package org.hopproof.prover;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.CommitmentPlanner.Plan;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.state.proto.Bundle;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.store.BundleSpec;
import org.hopproof.prover.store.CustomerEdits;
import org.hopproof.prover.store.ProviderClaim;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** Builds the trees of one network's stored commitments, and gives its prover those that it may answer from. */
final class NetworkTrees {
    private final Prover prover;
    private final EpochSet epochs = new EpochSet();
    private @Nullable CommittedPolicy editedTree;
    private @Nullable CustomerEdits appliedEdits;
    private @Nullable Policy budgetPolicy;

    NetworkTrees(Prover prover) {
        this.prover = prover;
    }

    @Nullable
    CommittedPolicy getCurrent() {
        return epochs.getCurrent();
    }

    @Nullable
    CommittedPolicy getPending() {
        return epochs.getPending();
    }

    boolean hasRoot(byte[] root) {
        return epochs.getAll().stream().anyMatch(tree -> tree.hasRoot(root));
    }

    void setPending(CommittedPolicy tree) {
        prover.getBudget().setPolicy(tree.policy());
        epochs.setPending(tree);
        budgetPolicy = null;
    }

    CommittedPolicy buildTree(Plan plan, Round round, NetworkKeys keys) {
        return buildTree(plan, round.directory().getCurrentShape(), round, keys);
    }

    private CommittedPolicy buildTree(Plan plan, TreeShape shape, Round round, NetworkKeys keys) {
        BundleSpec bundle = plan.metadata().bundle();
        Commitment commitment = Commitment.newBuilder()
                .setFormat(TreeSpecs.FORMAT)
                .setEpoch(plan.epoch())
                .setShape(shape.allowsLeafCount(plan.leafCount()) ? shape.getNumber() : 0)
                .setLeafCount(plan.leafCount())
                .setSeed(ByteString.copyFrom(plan.seed()))
                .setHasProviderClaim(plan.metadata().providerClaim() == ProviderClaim.ACTIVE)
                .setBundle(Bundle.newBuilder()
                        .setTokenKey(ByteString.copyFrom(bundle.tokenKey()))
                        .setEntryCount(bundle.entryCount())
                        .addAllSubjects(IntArrayList.wrap(bundle.subjects())))
                .build();
        CommittedPolicy tree =
                new CommittedPolicy(plan.policy(), commitment, round.keyDirectory(), keys, epochs.getCurrent());
        tree.setMetadata(plan.metadata());
        return tree;
    }

    /** Returns the shape of the logged root if that has {@code epoch}, and otherwise the shape of a new commit. */
    private static TreeShape selectShape(int epoch, LoggedNetwork logged) {
        TreeShape shape = epoch == logged.getLastEpoch() ? logged.directory().findRootShape(logged.index()) : null;
        return shape != null ? shape : logged.directory().getCurrentShape();
    }

    /** Returns the commitment that the log holds if the node made it by itself from a stored one, or else null. */
    @Nullable
    StoredCommitment deriveCurrent(CommitmentPlanner planner, LoggedNetwork logged, Round round) {
        StoredNetwork network = prover.getNetwork();
        NetworkKeys keys = logged.findKeys(network);
        if (keys == null || logged.getRoot().length == 0 || logged.findCurrentRow(network) != null) {
            return null;
        }
        int leafCount = logged.directory().getLeafCount(logged.index());
        // If a provider was not listed at the first epoch, as none is under leaf count 0, the claim is suspended since.
        List<StoredCommitment> rows = network.commitments().isEmpty() && network.initialPolicy() != null
                ? List.of(network.createInitialRow(leafCount), network.createInitialRow(0))
                : network.commitments();
        return rows.stream()
                .filter(row -> row.epoch() < logged.getLastEpoch())
                .map(row -> buildTree(
                        planner.planRecommit(row, logged.getLastEpoch(), leafCount, round),
                        selectShape(logged.getLastEpoch(), logged),
                        round,
                        keys))
                .filter(tree -> tree.hasRoot(logged.getRoot()))
                .findFirst()
                .map(CommittedPolicy::toStored)
                .orElse(null);
    }

    void buildMissing(LoggedNetwork logged, Round round) {
        followLog(logged, round);
        StoredNetwork network = prover.getNetwork();
        CommittedPolicy current =
                epochs.getCurrent() == null ? rebuildTree(logged.findCurrentRow(network), logged, round) : null;
        if (current != null) {
            prover.getBudget().setPolicy(current.policy());
            epochs.setCurrent(current);
        }
        CommittedPolicy pending =
                epochs.getPending() == null ? rebuildTree(logged.findPendingRow(network), logged, round) : null;
        if (pending != null) {
            setPending(pending);
        }
    }

    /** Returns null if {@code row} is absent or corrupt. */
    private @Nullable CommittedPolicy rebuildTree(@Nullable StoredCommitment row, LoggedNetwork logged, Round round) {
        NetworkKeys keys = logged.findKeys(prover.getNetwork());
        if (row == null
                || keys == null
                || row.leafCount() <= logged.index()
                || row.leafCount() > round.directory().getSize()
                || row.seed().length != TreeSpec.SEED_LENGTH) {
            return null;
        }
        Policy policy = prover.getNetwork().getEditedPolicy(row);
        CommittedPolicy tree = buildTree(
                new Plan(policy, row.epoch(), row.leafCount(), row.seed(), row.metadata()),
                selectShape(row.epoch(), logged),
                round,
                keys);
        return tree.hasRoot(row.root()) ? tree : null;
    }

    private void followLog(LoggedNetwork logged, Round round) {
        epochs.followLog(logged.getLastEpoch(), logged.getRoot(), round.nowNanos());
        CommittedPolicy pending = epochs.getPending();
        if (pending != null) {
            StoredCommitment row = logged.findPendingRow(prover.getNetwork());
            if (row == null || !pending.hasRoot(row.root())) {
                epochs.setPending(null);
            }
        }
    }

    void publish(LoggedNetwork logged, Round round, NetworkKeys keys) {
        followLog(logged, round);
        epochs.getAll().forEach(tree -> tree.refreshKeys(round.keyDirectory(), keys));
        CommittedPolicy current = epochs.getCurrent();
        if (logged.awaitsRepetition(prover.getNetwork())) {
            // The stored customers belong to the lost commitment, which the committer is about to repeat.
            CommittedPolicy pending = epochs.getPending();
            prover.publish(ProverStatus.of(State.STARTING, 0), null, pending == null ? List.of() : List.of(pending));
            return;
        }
        if (current == null) {
            prover.publish(ProverStatus.of(describeMissingTree(logged), 0), null, epochs.getAll());
            return;
        }
        applyCustomerEdits(current, logged);
        if (epochs.getPending() == null && !current.policy().equals(budgetPolicy)) {
            budgetPolicy = current.policy();
            prover.getBudget().setPolicy(budgetPolicy);
        }
        prover.publish(ProverStatus.of(State.READY, current.getEpoch()), current, epochs.getAll());
    }

    private void applyCustomerEdits(CommittedPolicy current, LoggedNetwork logged) {
        CustomerEdits edits = prover.getNetwork().customerEdits();
        if (current != editedTree || !edits.equals(appliedEdits)) {
            // The tree may have edits that the store has dropped with a lost commitment.
            StoredCommitment row = logged.findCurrentRow(prover.getNetwork());
            Policy policy = edits.applyTo(row == null ? current.policy() : row.policy());
            if (!policy.equals(current.policy())) {
                prover.getBudget().setPolicy(policy);
                current.replaceCustomers(policy);
            }
            editedTree = current;
            appliedEdits = edits;
        }
    }

    private State describeMissingTree(LoggedNetwork logged) {
        if (epochs.getPending() != null) {
            return State.STARTING;
        }
        if (logged.getRoot().length > 0) {
            return prover.hasPartners() ? State.CATCHING_UP : State.COMMITMENT_LOST;
        }
        // A network that has committed before may have changed its policy since it was provisioned.
        return prover.getNetwork().initialPolicy() == null || logged.getLastEpoch() > 0
                ? State.NO_POLICY
                : State.STARTING;
    }
}
