package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.prover.state.proto.EarlierPolicy;
import org.hopproof.prover.state.proto.NeighborLists;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.PolicyState;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a network's policy and of what its commitment holds, and the policy's history. An {@code
 * expectedVersion} that is not null refuses the change unless the policy has that version; 0 stands for no policy.
 */
public final class PolicyChanges {
    /** Includes the current policy. */
    public static final int MAX_VERSION_COUNT = 20;

    /** The oldest versions are dropped past this size, which takes differences of about 80,000 ASNs. */
    private static final int MAX_HISTORY_BYTES = 256 << 10;

    /** One entry of the history. */
    public record PolicyVersion(long version, long changedMillis, Policy policy) {}

    /** The refusal of a change whose {@code expectedVersion} is not the current one. */
    public static final class VersionMismatchException extends RuntimeException {
        private static final long serialVersionUID = 1;

        VersionMismatchException(long version, long expectedVersion) {
            super("the policy is at version " + version + ", not at the expected version " + expectedVersion);
        }
    }

    private PolicyChanges() {}

    public static Change setPolicy(Policy policy, @Nullable Long expectedVersion) {
        return Change.of(Change.Kind.WHOLE_POLICY, (state, context) -> {
            checkVersion(state, expectedVersion);
            return replacePolicy(state, policy, context.wallMillis());
        });
    }

    public static Change updatePolicy(UnaryOperator<Policy> update, @Nullable Long expectedVersion) {
        return Change.of((state, context) -> {
            checkVersion(state, expectedVersion);
            checkHasPolicy(state);
            return replacePolicy(state, update.apply(States.getPolicy(state)), context.wallMillis());
        });
    }

    /** Returns to the lists of {@code version}, as a new version. */
    public static Change rollBackPolicy(long version, @Nullable Long expectedVersion) {
        return Change.of((state, context) -> {
            checkVersion(state, expectedVersion);
            return replacePolicy(state, getEarlierPolicy(state, version), context.wallMillis());
        });
    }

    /** Raises {@link BadInputException} if the history lacks {@code version}. */
    public static Policy getEarlierPolicy(NetworkState state, long version) {
        checkHasPolicy(state);
        List<PolicyVersion> history = listHistory(state);
        return history.stream()
                .filter(entry -> entry.version() == version)
                .findFirst()
                .orElseThrow(() -> new BadInputException("the history has no policy version " + version + "; it has "
                        + history.stream().map(PolicyVersion::version).toList()))
                .policy();
    }

    public static Change setSealing(boolean isEnabled) {
        return Change.of((state, context) ->
                state.toBuilder().setIsSealingEnabled(isEnabled).build());
    }

    /** Commits a new epoch, whose bundle covers the customers that were added since the last. */
    public static Change requestEpoch() {
        return Change.of((state, context) -> {
            checkHasPolicy(state);
            return state.toBuilder()
                    .setCommitment(state.getCommitment().toBuilder().clearInputHash())
                    .build();
        });
    }

    /** Makes the tree claim again that every provider has a leaf. */
    public static Change resetProviderClaim() {
        return Change.of((state, context) -> {
            checkHasPolicy(state);
            for (int provider : state.getPolicy().getLists().getProvidersList()) {
                if (context.directory().findIndex(provider) < 0) {
                    throw new BadInputException("the directory does not list the provider " + Asn.format(provider)
                            + "; ask the federation operator to list it");
                }
            }
            return state.toBuilder().setIsClaimSuspended(false).build();
        });
    }

    /** Returns the current policy and then the earlier ones; none if the record has no policy. */
    public static List<PolicyVersion> listHistory(NetworkState state) {
        if (!state.hasPolicy()) {
            return List.of();
        }
        PolicyState current = state.getPolicy();
        List<PolicyVersion> versions = new ArrayList<>();
        versions.add(new PolicyVersion(current.getVersion(), current.getChangedMillis(), States.getPolicy(state)));
        NeighborLists lists = current.getLists();
        for (EarlierPolicy earlier : current.getHistoryList()) {
            lists = computeDifference(lists, earlier.getDifference());
            versions.add(new PolicyVersion(
                    earlier.getVersion(), earlier.getChangedMillis(), States.toPolicy(state.getAsn(), lists)));
        }
        return versions;
    }

    /** Returns {@code state} with {@code policy} as its next version, unless it is equal. Former neighbors stay free. */
    public static NetworkState replacePolicy(NetworkState state, Policy policy, long wallMillis) {
        if (policy.asn() != state.getAsn()) {
            throw new BadInputException(
                    "the policy is for " + Asn.format(policy.asn()) + ", not " + Asn.format(state.getAsn()));
        }
        Policy previous = States.getPolicy(state);
        if (state.hasPolicy() && policy.equals(previous)) {
            return state;
        }
        NeighborLists lists = NeighborLists.newBuilder()
                .addAllProviders(AsnLists.toList(policy.providers()))
                .addAllPeers(AsnLists.toList(policy.peers()))
                .addAllCustomers(AsnLists.toList(policy.customers()))
                .build();
        PolicyState.Builder next = PolicyState.newBuilder()
                .setVersion(state.getPolicy().getVersion() + 1)
                .setChangedMillis(wallMillis)
                .setLists(lists);
        if (state.hasPolicy()) {
            addHistory(next, state.getPolicy());
        }
        return Ledgers.addFreeSubjects(
                state.toBuilder().setPolicy(next).build(),
                AsnLists.computeDifference(previous.getNeighbors(), policy.getNeighbors()));
    }

    private static void addHistory(PolicyState.Builder next, PolicyState previous) {
        List<EarlierPolicy> history = new ArrayList<>(previous.getHistoryList());
        history.add(
                0,
                EarlierPolicy.newBuilder()
                        .setVersion(previous.getVersion())
                        .setChangedMillis(previous.getChangedMillis())
                        .setDifference(computeDifference(previous.getLists(), next.getLists()))
                        .build());
        int byteCount = 0;
        for (EarlierPolicy earlier : history) {
            byteCount += earlier.getSerializedSize();
            if (byteCount > MAX_HISTORY_BYTES || next.getHistoryCount() == MAX_VERSION_COUNT - 1) {
                return;
            }
            next.addHistory(earlier);
        }
    }

    private static NeighborLists computeDifference(NeighborLists first, NeighborLists second) {
        return NeighborLists.newBuilder()
                .addAllProviders(
                        AsnLists.computeSymmetricDifference(first.getProvidersList(), second.getProvidersList()))
                .addAllPeers(AsnLists.computeSymmetricDifference(first.getPeersList(), second.getPeersList()))
                .addAllCustomers(
                        AsnLists.computeSymmetricDifference(first.getCustomersList(), second.getCustomersList()))
                .build();
    }

    /** Raises {@link VersionMismatchException} unless {@code expectedVersion} is null or the current one. */
    public static void checkVersion(NetworkState state, @Nullable Long expectedVersion) {
        if (expectedVersion != null && expectedVersion != state.getPolicy().getVersion()) {
            throw new VersionMismatchException(state.getPolicy().getVersion(), expectedVersion);
        }
    }

    private static void checkHasPolicy(NetworkState state) {
        if (!state.hasPolicy()) {
            throw new BadInputException(StateStatus.NO_POLICY.getDescription());
        }
    }
}
