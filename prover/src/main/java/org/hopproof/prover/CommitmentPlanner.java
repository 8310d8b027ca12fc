package org.hopproof.prover;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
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

    /** Returns what the next commitment inherits. If the current one is lost, it gets the choices that reveal least. */
    CommitmentMetadata inheritMetadata(LoggedNetwork logged) {
        StoredNetwork network = prover.getNetwork();
        StoredCommitment row = logged.findCurrentRow(network);
        CommitmentMetadata metadata;
        if (row == null) {
            metadata = logged.getRoot().length == 0
                    ? CommitmentMetadata.NONE.withSealing(network.isInitiallySealing())
                    : CommitmentMetadata.NONE.withProviderClaim(ProviderClaim.SUSPENDED);
        } else if (hasOutsideProvider(row.policy(), row.leafCount(), logged.directory())) {
            metadata = row.metadata().withProviderClaim(ProviderClaim.SUSPENDED);
        } else {
            metadata = row.metadata();
        }
        return metadata.withCustomerEdits(network.customerEdits());
    }

    /** Returns the metadata of a tree of {@code policy} over the whole directory. */
    CommitmentMetadata planMetadata(CommitmentMetadata inherited, Policy policy, Round round) {
        Directory directory = round.directory();
        ProviderClaim claim = prover.getNetwork().isUpgraded() ? ProviderClaim.ACTIVE : ProviderClaim.UNSUPPORTED;
        if (inherited.providerClaim() == ProviderClaim.SUSPENDED
                || hasOutsideProvider(policy, directory.getSize(), directory)) {
            claim = ProviderClaim.SUSPENDED;
        }
        int minEntryCount = prover.getNetwork().commitments().stream()
                .mapToInt(row -> row.metadata().bundle().entryCount())
                .max()
                .orElse(0);
        BundleSpec bundle = shouldSeal(inherited)
                ? planBundle(inherited.bundle(), minEntryCount, policy, round)
                : BundleSpec.createUnsealed(minEntryCount);
        return new CommitmentMetadata(inherited.customerEdits(), claim, inherited.isSealingEnabled(), bundle);
    }

    private static boolean hasOutsideProvider(Policy policy, int leafCount, Directory directory) {
        return IntStream.of(policy.providers())
                .map(directory::findIndex)
                .anyMatch(index -> index < 0 || index >= leafCount);
    }

    /** Subjects past the size limit, former neighbors first, are left to live questions. */
    private BundleSpec planBundle(BundleSpec previous, int minEntryCount, Policy policy, Round round) {
        BudgetState state = prover.getBudget().getState();
        int[] subjects = IntStream.concat(
                        IntStream.of(policy.getNeighbors()),
                        hasCurrentTokenKey(previous) ? IntStream.of(previous.subjects()) : IntStream.empty())
                .filter(subject -> round.directory().findIndex(subject) >= 0)
                .distinct()
                .limit(BundleHeader.MAX_ENTRY_COUNT)
                .toArray();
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

    /** Returns whether the committer must replace the commitment before it does anything else. */
    boolean needsNewEpoch(CommitmentMetadata metadata, Round round) {
        return isBundleRevoked(metadata)
                || metadata.bundle().isSealed() != shouldSeal(metadata)
                || round.wallMillis() >= metadata.bundle().refreshMillis()
                || (metadata.providerClaim() == ProviderClaim.ACTIVE
                        && !prover.getNetwork().isUpgraded());
    }
}
