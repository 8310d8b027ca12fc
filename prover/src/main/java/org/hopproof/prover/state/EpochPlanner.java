package org.hopproof.prover.state;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Binary;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.proto.Bundle;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.LookupEntry;
import org.hopproof.prover.state.proto.NeighborLists;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.relay.bundle.BundleHeader;
import org.jspecify.annotations.Nullable;

/** Decides whether a record's commitment must be replaced, and what the next one claims and seals. */
record EpochPlanner(CommitmentScheme scheme) {
    /**
     * Every commitment is replaced after half to all of this time, which picks up new leaves, shapes and customers. That
     * happens whether or not there are any, so the epoch shows none of them.
     */
    static final long MAX_REFRESH_MILLIS = TimeUnit.DAYS.toMillis(7);

    /** How long a former provider's lookup entry says {@code not_provider}, so that its verifiers need not ask live. */
    static final long DROPPED_PROVIDER_MILLIS = TimeUnit.DAYS.toMillis(23);

    private static final int SEED_LENGTH = 32;
    private static final int INPUT_HASH_LENGTH = 16;

    /** Returns whether the commitment differs from what the record's other fields demand. */
    boolean isOutdated(NetworkState state) {
        return !state.getCommitment().getInputHash().equals(hashInputs(state));
    }

    private ByteString hashInputs(NetworkState state) {
        NeighborLists lists = state.getPolicy().getLists();
        byte[] inputs = Binary.encode(output -> {
            output.writeInt(scheme.getFormat())
                    .writeBoolean(state.getIsClaimSuspended())
                    .writeBoolean(issuesLookupTokens(state));
            Binary.writeBytes(output, getSealingKey(state).toByteArray());
            Binary.writeList(output, lists.getProvidersList(), (asn, target) -> target.writeInt(asn));
            Binary.writeList(output, lists.getPeersList(), (asn, target) -> target.writeInt(asn));
        });
        return ByteString.copyFrom(Sha256.hash(inputs), 0, INPUT_HASH_LENGTH);
    }

    /** Returns the token key, or nothing if the network must not seal. A sealed answer would bypass a disclosure limit. */
    private static ByteString getSealingKey(NetworkState state) {
        return state.getIsSealingEnabled() && States.getLimits(state).disclosureLimit() == null
                ? state.getBudget().getTokenKey()
                : ByteString.EMPTY;
    }

    private static boolean issuesLookupTokens(NetworkState state) {
        BudgetSettings limits = States.getLimits(state);
        return !getSealingKey(state).isEmpty() && limits.guessLimit() > 0;
    }

    /**
     * Returns whether {@code next} has a new bundle in the place of a served one. That excludes a bundle whose answers
     * {@code next} no longer permits, which must end whether or not a relay is reachable.
     */
    static boolean replacesBundle(NetworkState served, NetworkState next) {
        return !served.getCommitment().getRoot().equals(next.getCommitment().getRoot()) && permitsBundle(served, next);
    }

    /** Returns whether {@code next} needs an epoch that {@linkplain #replacesBundle replaces the bundle} of {@code served}. */
    boolean needsBundle(NetworkState served, NetworkState next) {
        return isOutdated(next) && permitsBundle(served, next);
    }

    private static boolean permitsBundle(NetworkState served, NetworkState next) {
        ByteString tokenKey = served.getCommitment().getBundle().getTokenKey();
        return !tokenKey.isEmpty()
                && tokenKey.equals(getSealingKey(next))
                && (issuesLookupTokens(next) || !issuesLookupTokens(served));
    }

    /**
     * Returns {@code state} with a commitment for the next epoch, over the whole directory.
     *
     * @param planned that of a write that has not committed. It is used again, so that the relays keep its bundle, but only
     *     for the same root: a seed for two trees would disclose their difference
     */
    NetworkState planEpoch(NetworkState state, @Nullable Commitment planned, Change.Context context) {
        Directory directory = context.directory();
        int epoch = directory.getLastEpoch(directory.findIndex(state.getAsn())) + 1;
        boolean isClaimSuspended = state.getIsClaimSuspended()
                || state.getPolicy().getLists().getProvidersList().stream()
                        .anyMatch(provider -> directory.findIndex(provider) < 0);
        NetworkState next =
                state.toBuilder().setIsClaimSuspended(isClaimSuspended).build();
        if (planned != null
                && planned.getEpoch() == epoch
                && planned.getInputHash().equals(hashInputs(next))
                && planned.getShape() == scheme.selectShape(directory)
                && planned.getLeafCount() <= directory.getSize()
                && IntStream.of(States.getPolicy(next).getNeighbors())
                        .allMatch(neighbor -> directory.findIndex(neighbor) < planned.getLeafCount())) {
            NetworkState repeated = next.toBuilder().setCommitment(planned).build();
            if (planned.getRoot().equals(ByteString.copyFrom(scheme.computeRoot(repeated, directory)))) {
                return repeated;
            }
        }
        Commitment.Builder commitment = Commitment.newBuilder()
                .setEpoch(epoch)
                .setFormat(scheme.getFormat())
                .setShape(scheme.selectShape(directory))
                .setLeafCount(directory.getSize())
                .setSeed(States.generateSecret(context.random(), SEED_LENGTH))
                .setHasProviderClaim(!isClaimSuspended)
                .setInputHash(hashInputs(next))
                .setRefreshMillis(
                        context.wallMillis() + context.random().nextLong(MAX_REFRESH_MILLIS / 2, MAX_REFRESH_MILLIS))
                .setBundle(planBundle(next, epoch, context));
        byte[] root =
                scheme.computeRoot(next.toBuilder().setCommitment(commitment).build(), directory);
        return next.toBuilder()
                .setCommitment(commitment.setRoot(ByteString.copyFrom(root)))
                .build();
    }

    /**
     * Subjects past the size limit, former neighbors first, are left to live questions. Only a rotation without an overlap
     * drops former neighbors, since the holder of a token that still works would see that their entry is gone.
     */
    private static Bundle planBundle(NetworkState state, int epoch, Change.Context context) {
        Bundle previous = state.getCommitment().getBundle();
        ByteString tokenKey = getSealingKey(state);
        if (tokenKey.isEmpty() && previous.getEntryCount() == 0) {
            return Bundle.getDefaultInstance();
        }
        boolean areTokensRevoked = !previous.getTokenKey().isEmpty()
                && !previous.getTokenKey().equals(state.getBudget().getTokenKey())
                && state.getBudget().getOverlapEndMillis() == 0;
        Bundle inherited = areTokensRevoked ? Bundle.getDefaultInstance() : previous;
        List<LookupEntry> lookupEntries =
                issuesLookupTokens(state) ? planLookupEntries(state, inherited, epoch, context) : List.of();
        List<Integer> subjects = IntStream.concat(
                        IntStream.of(States.getPolicy(state).getNeighbors()),
                        IntStream.of(AsnLists.toArray(inherited.getSubjectsList())))
                .filter(subject -> context.directory().findIndex(subject) >= 0)
                .distinct()
                .limit(BundleHeader.MAX_ENTRY_COUNT - lookupEntries.size())
                .sorted()
                .boxed()
                .toList();
        int offset = BudgetState.fromRecord(state).deriveBundleOffset();
        int paddedCount = Integer.highestOneBit(2 * (subjects.size() + lookupEntries.size() + offset) - 1);
        return Bundle.newBuilder()
                .setTokenKey(tokenKey)
                .setEntryCount(Math.max(
                        previous.getEntryCount(),
                        tokenKey.isEmpty() ? 0 : Math.min(paddedCount, BundleHeader.MAX_ENTRY_COUNT)))
                .addAllSubjects(subjects)
                .addAllLookupEntries(lookupEntries)
                .build();
    }

    private static List<LookupEntry> planLookupEntries(
            NetworkState state, Bundle inherited, int epoch, Change.Context context) {
        Map<Integer, LookupEntry> entries = new TreeMap<>();
        for (LookupEntry entry : inherited.getLookupEntriesList()) {
            long droppedMillis = entry.getDroppedMillis() == 0 ? context.wallMillis() : entry.getDroppedMillis();
            if (context.wallMillis() - droppedMillis < DROPPED_PROVIDER_MILLIS) {
                entries.put(
                        entry.getSubject(),
                        entry.toBuilder().setDroppedMillis(droppedMillis).build());
            }
        }
        for (int provider : state.getPolicy().getLists().getProvidersList()) {
            LookupEntry entry = entries.get(provider);
            entries.put(
                    provider,
                    LookupEntry.newBuilder()
                            .setSubject(provider)
                            .setFirstEpoch(entry == null ? epoch : entry.getFirstEpoch())
                            .build());
        }
        return entries.values().stream()
                .filter(entry -> context.directory().findIndex(entry.getSubject()) >= 0)
                .limit(BundleHeader.MAX_ENTRY_COUNT / 2)
                .toList();
    }
}
