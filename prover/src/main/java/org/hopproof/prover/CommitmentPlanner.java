package org.hopproof.prover;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.store.BundleSpec;
import org.hopproof.prover.store.CommitmentMetadata;
import org.hopproof.prover.store.ProviderClaim;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.relay.bundle.BundleHeader;

/** Decides what one network's next commitment claims and seals, and whether the current one must be replaced. */
record CommitmentPlanner(Prover prover) {
    /**
     * A sealed commitment is replaced after half to all of this time, which seals new customers. That happens whether
     * or not there are any, so the epoch does not show a change of customers.
     */
    static final long MAX_REFRESH_MILLIS = TimeUnit.DAYS.toMillis(7);

    /** All that a tree is built from, besides the directory and the keys. */
    record Plan(Policy policy, int epoch, int leafCount, byte[] seed, CommitmentMetadata metadata) {}

    /**
     * Returns what the next commitment inherits, also from the last one before a revocation. If that commitment is lost,
     * it gets the choices that reveal least.
     */
    CommitmentMetadata inheritMetadata(LoggedNetwork logged) {
        StoredNetwork network = prover.getNetwork();
        boolean hasRoot = logged.getRoot().length > 0;
        StoredCommitment row = hasRoot ? logged.findCurrentRow(network) : logged.findNewestLoggedRow(network);
        if (row != null && row.epoch() == logged.getLastEpoch()) {
            return inheritMetadata(row, logged.directory());
        }
        CommitmentMetadata metadata = hasRoot || row != null
                ? CommitmentMetadata.NONE.withProviderClaim(ProviderClaim.SUSPENDED)
                : CommitmentMetadata.NONE.withSealing(network.isInitiallySealing());
        return metadata.withCustomerEdits(network.customerEdits());
    }

    private CommitmentMetadata inheritMetadata(StoredCommitment row, Directory directory) {
        CommitmentMetadata metadata = row.metadata()
                .withCustomerEdits(
                        prover.getNetwork().customerEdits().merge(row.metadata().customerEdits()));
        return hasOutsideProvider(row.policy(), row.leafCount(), directory)
                ? metadata.withProviderClaim(ProviderClaim.SUSPENDED)
                : metadata;
    }

    /** Plans the next epoch over the whole directory, with a random seed. */
    Plan planChange(CommitmentMetadata inherited, Policy policy, LoggedNetwork logged, Round round) {
        int leafCount = round.directory().getSize();
        return new Plan(
                policy,
                logged.getLastEpoch() + 1,
                leafCount,
                Secrets.generateBytes(TreeSpec.SEED_LENGTH),
                planMetadata(inherited, policy, leafCount, round));
    }

    /**
     * Plans an epoch that repeats the policy of {@code row}. The root does not depend on the epochs in between, so any
     * copy of the store from after the operator's last change can plan it again.
     */
    Plan planRecommit(StoredCommitment row, int epoch, int leafCount, Round round) {
        Policy policy = prover.getNetwork().getEditedPolicy(row);
        CommitmentMetadata metadata = planMetadata(inheritMetadata(row, round.directory()), policy, leafCount, round)
                .withBaseSeed(row.getBaseSeed());
        byte[] tokenKey = prover.getBudget().getState().getTokenKey();
        return new Plan(
                policy,
                epoch,
                leafCount,
                StoredCommitment.deriveSeed(policy, epoch, leafCount, metadata, tokenKey),
                metadata);
    }

    private CommitmentMetadata planMetadata(CommitmentMetadata inherited, Policy policy, int leafCount, Round round) {
        ProviderClaim claim = prover.getNetwork().isUpgraded() ? ProviderClaim.ACTIVE : ProviderClaim.UNSUPPORTED;
        if (inherited.providerClaim() == ProviderClaim.SUSPENDED
                || hasOutsideProvider(policy, leafCount, round.directory())) {
            claim = ProviderClaim.SUSPENDED;
        }
        int minEntryCount = prover.getNetwork().commitments().stream()
                .mapToInt(row -> row.metadata().bundle().entryCount())
                .max()
                .orElse(0);
        boolean shouldSeal = shouldSeal(inherited);
        int[] subjects = shouldSeal || minEntryCount > 0
                ? selectSubjects(inherited.bundle(), policy, leafCount, round.directory())
                : new int[0];
        BundleSpec bundle = shouldSeal
                ? planBundle(subjects, minEntryCount, round)
                : BundleSpec.createUnsealed(minEntryCount, subjects);
        return new CommitmentMetadata(
                inherited.customerEdits(), claim, inherited.isSealingEnabled(), bundle, new byte[0]);
    }

    private static boolean hasOutsideProvider(Policy policy, int leafCount, Directory directory) {
        return IntStream.of(policy.providers()).anyMatch(provider -> !hasLeaf(provider, leafCount, directory));
    }

    private static boolean hasLeaf(int asn, int leafCount, Directory directory) {
        int index = directory.findIndex(asn);
        return index >= 0 && index < leafCount;
    }

    /**
     * Subjects past the size limit, former neighbors first, are left to live questions. Only a rotation without an overlap
     * drops former neighbors, since the holder of a token that still works would see that their entry is gone.
     */
    private int[] selectSubjects(BundleSpec previous, Policy policy, int leafCount, Directory directory) {
        boolean isRotated = previous.isSealed()
                && !hasCurrentTokenKey(previous)
                && !prover.getBudget().getState().hasRotatedWithOverlap();
        return IntStream.concat(
                        IntStream.of(policy.getNeighbors()),
                        isRotated ? IntStream.empty() : IntStream.of(previous.subjects()))
                .filter(subject -> hasLeaf(subject, leafCount, directory))
                .distinct()
                .limit(BundleHeader.MAX_ENTRY_COUNT)
                .toArray();
    }

    private BundleSpec planBundle(int[] subjects, int minEntryCount, Round round) {
        BudgetState state = prover.getBudget().getState();
        int paddedCount = Integer.highestOneBit(2 * (subjects.length + state.deriveBundleOffset()) - 1);
        return new BundleSpec(
                Math.max(minEntryCount, Math.min(paddedCount, BundleHeader.MAX_ENTRY_COUNT)),
                state.getTokenKey(),
                subjects,
                round.wallMillis() + ThreadLocalRandom.current().nextLong(MAX_REFRESH_MILLIS / 2, MAX_REFRESH_MILLIS));
    }

    private boolean hasCurrentTokenKey(BundleSpec bundle) {
        return Arrays.equals(bundle.tokenKey(), prover.getBudget().getState().getTokenKey());
    }

    /** A host of version 0.2.0 would acknowledge a rotation or a limit and leave the bundle current. */
    private boolean shouldSeal(CommitmentMetadata metadata) {
        return metadata.isSealingEnabled()
                && prover.getNetwork().isUpgraded()
                && !prover.getBudget().hasDisclosureLimit();
    }

    /** Returns whether the bundle gives out answers that the network's present token key or settings do not. */
    boolean isBundleRevoked(CommitmentMetadata metadata) {
        return metadata.bundle().isSealed() && !(shouldSeal(metadata) && hasCurrentTokenKey(metadata.bundle()));
    }

    /** A time that is twice as far away as any plan sets it comes from a clock that was ahead. */
    private static boolean isRefreshDue(BundleSpec bundle, Round round) {
        long remainingMillis = bundle.refreshMillis() - round.wallMillis();
        return bundle.isSealed() && (remainingMillis <= 0 || remainingMillis > 2 * MAX_REFRESH_MILLIS);
    }

    /** Returns whether the committer must replace the commitment before it does anything else. */
    boolean needsNewEpoch(CommitmentMetadata metadata, Round round) {
        return isBundleRevoked(metadata)
                || metadata.bundle().isSealed() != shouldSeal(metadata)
                || isRefreshDue(metadata.bundle(), round)
                || (metadata.providerClaim() == ProviderClaim.ACTIVE
                        && !prover.getNetwork().isUpgraded());
    }
}
