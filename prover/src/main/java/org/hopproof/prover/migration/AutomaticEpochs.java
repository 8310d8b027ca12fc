package org.hopproof.prover.migration;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.migration.CommitmentTree;
import org.hopproof.core.migration.Leaves;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Binary;
import org.hopproof.prover.migration.OldCommitment.Claim;
import org.hopproof.relay.bundle.BundleHeader;
import org.jspecify.annotations.Nullable;

/**
 * Repeats how version 0.4.0 planned an epoch by itself. The seed of such an epoch derives from all that it holds, so an
 * equal root proves that a store or backup from before the epoch still has the network's policy.
 *
 * @param hasDisclosureLimit whether a limit kept the network from sealing
 */
record AutomaticEpochs(OldNetwork network, OldBudget budget, boolean hasDisclosureLimit, Directory directory) {
    /** Returns the initial policy as the commitment of epoch 0, from which the first one was planned. */
    static OldCommitment createInitialRow(OldNetwork network, Policy policy, int leafCount) {
        byte[] seed = Sha256.hash(Binary.encode(output -> {
            Binary.writeString(output, "hopproof initial seed 1");
            output.writeBytes(network.secrets().keys().toBytes());
        }));
        return OldCommitment.createPlain(policy, 0, leafCount, seed, new byte[0], network.isInitiallySealing());
    }

    /** Returns the directory's epoch if it follows from {@code row} without an operator's change. */
    @Nullable
    OldCommitment deriveLoggedEpoch(OldCommitment row) {
        int index = directory.findIndex(network.asn());
        int epoch = directory.getLastEpoch(index);
        int leafCount = directory.getLeafCount(index);
        if (leafCount == 0 || row.epoch() >= epoch) {
            return null;
        }
        Policy policy = network.getEditedPolicy(row);
        boolean isSuspended = row.isClaimSuspended(directory)
                || IntStream.of(policy.providers())
                        .anyMatch(provider -> !OldCommitment.hasLeaf(provider, leafCount, directory));
        Claim claim = isSuspended ? Claim.SUSPENDED : Claim.ACTIVE;
        boolean isSealed = row.isSealingEnabled() && !hasDisclosureLimit;
        int minEntryCount = network.commitments().stream()
                .mapToInt(OldCommitment::entryCount)
                .reduce(0, Math::max);
        int[] subjects = isSealed || minEntryCount > 0 ? selectSubjects(row, policy, leafCount) : new int[0];
        int paddedCount = Integer.highestOneBit(2 * (subjects.length + budget.deriveBundleOffset()) - 1);
        int entryCount = Math.max(minEntryCount, isSealed ? Math.min(paddedCount, BundleHeader.MAX_ENTRY_COUNT) : 0);
        byte[] seed = Sha256.hash(Binary.encode(output -> {
            Binary.writeString(output, "hopproof recommit seed 1");
            Binary.writeBytes(output, row.baseSeed());
            Binary.writeBytes(output, budget.getTokenKey());
            writeAsns(output.writeInt(epoch).writeInt(leafCount), policy.providers());
            writeAsns(output, policy.peers());
            writeAsns(output, policy.customers());
            output.writeByte(claim.ordinal()).writeBoolean(row.isSealingEnabled());
            writeAsns(output.writeBoolean(isSealed).writeInt(entryCount), subjects);
        }));
        IntStream ownLeaf = isSuspended ? IntStream.empty() : IntStream.of(policy.asn());
        Leaves leaves = new Leaves(
                policy.asn(),
                epoch,
                leafCount,
                seed,
                findIndices(IntStream.concat(IntStream.of(policy.providers()), ownLeaf), leafCount),
                findIndices(IntStream.of(policy.peers()), leafCount));
        byte[] root = CommitmentTree.build(leaves, directory::getAsn).getRoot();
        return Arrays.equals(root, directory.getRoot(index))
                ? new OldCommitment(
                        policy,
                        epoch,
                        leafCount,
                        seed,
                        root,
                        Map.of(),
                        claim,
                        row.isSealingEnabled(),
                        entryCount,
                        isSealed ? budget.getTokenKey() : new byte[0],
                        subjects,
                        row.baseSeed())
                : null;
    }

    private int[] selectSubjects(OldCommitment row, Policy policy, int leafCount) {
        boolean areTokensRevoked = row.tokenKey().length > 0
                && !Arrays.equals(row.tokenKey(), budget.getTokenKey())
                && !budget.hasRotatedWithOverlap();
        return IntStream.concat(
                        IntStream.of(policy.getNeighbors()),
                        areTokensRevoked ? IntStream.empty() : IntStream.of(row.subjects()))
                .filter(subject -> OldCommitment.hasLeaf(subject, leafCount, directory))
                .distinct()
                .limit(BundleHeader.MAX_ENTRY_COUNT)
                .toArray();
    }

    private int[] findIndices(IntStream asns, int leafCount) {
        return asns.filter(asn -> OldCommitment.hasLeaf(asn, leafCount, directory))
                .map(directory::findIndex)
                .sorted()
                .toArray();
    }

    private static void writeAsns(ByteBuf output, int[] asns) {
        output.writeInt(asns.length);
        IntStream.of(asns).forEach(output::writeInt);
    }
}
