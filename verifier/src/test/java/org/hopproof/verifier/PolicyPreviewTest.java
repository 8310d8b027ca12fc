package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * For seeded tables and changes, the dry run names each neighbor whose routes without a role the committed change rejects:
 * as rejected, or under faults at least as undecided. Its sample has room for one route.
 */
class PolicyPreviewTest {
    private static final int MEMBER_COUNT = 7;

    /** The networks after the members are outside the federation. */
    private static final int ASN_COUNT = 9;

    private static final int VERIFIER = 20;
    private static final int ROUTE_COUNT = 40;
    private static final Role[] ROLES = {Role.UNSPECIFIED, Role.UNSPECIFIED, Role.PROVIDER, Role.CUSTOMER};

    private enum Fault {
        NONE,
        NO_POLICY,
        ROUTES_AWAIT_RESULTS,
        PROVERS_DOWN,
        STALE_LOG
    }

    private final Random random = new Random();
    private final List<Update> routes = new ArrayList<>();
    private final Map<Long, Result> results = new HashMap<>();
    private SimulatedFederation federation;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 50));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void previewNamesEachNeighborWhoseRoutesTheCommitRejects(int seed) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        Fault fault = Fault.values()[seed % Fault.values().length];
        federation = new SimulatedFederation(IntStream.rangeClosed(1, MEMBER_COUNT)
                .mapToObj(this::createPolicy)
                .toList());
        federation.log.listAsns(
                IntStream.rangeClosed(MEMBER_COUNT + 1, ASN_COUNT).toArray());
        federation.admitMember(VERIFIER);
        if (fault != Fault.NO_POLICY) {
            federation.commitPolicy(createPolicy(VERIFIER));
        }
        NetworkVerifier verifier = federation.createVerifier(VERIFIER);
        if (fault == Fault.PROVERS_DOWN) {
            IntStream.rangeClosed(1, MEMBER_COUNT)
                    .filter(asn -> random.nextBoolean())
                    .forEach(this::stopProver);
        }
        federation.isLogReachable = fault != Fault.STALE_LOG;
        federation.advanceTime(fault == Fault.STALE_LOG ? 30_000 : 1);
        announceRoutes(verifier);
        federation.advanceTime(fault == Fault.ROUTES_AWAIT_RESULTS ? 1 : 3_000);

        Policy proposed = createPolicy(VERIFIER);
        CompletableFuture<Verifier.Preview> future = verifier.previewPolicy(proposed, 1);
        federation.advanceTime(3_000);
        assertThat(future).isCompleted();
        Verifier.Preview preview = future.join();

        endFaults();
        Map<Long, Result> earlierResults = new HashMap<>(results);
        federation.commitPolicy(proposed);
        federation.advanceTime(5_000);
        Set<Integer> rejectedNeighbors = listNewlyRejectedNeighbors(earlierResults);
        if (fault == Fault.NO_POLICY) {
            // Any first policy rejects the leaks that providers pass on.
            rejectedNeighbors.removeIf(neighbor -> !proposed.isPeerOrCustomer(neighbor));
        }
        if (fault == Fault.NONE || fault == Fault.NO_POLICY) {
            assertThat(preview.rejectedNeighbors()).isEqualTo(rejectedNeighbors);
            assertThat(preview.undecidedNeighbors()).isEmpty();
        } else {
            Set<Integer> reportedNeighbors = new HashSet<>(preview.rejectedNeighbors());
            reportedNeighbors.addAll(preview.undecidedNeighbors());
            assertThat(rejectedNeighbors).as("under %s", fault).isSubsetOf(reportedNeighbors);
        }
        if (!preview.rejectedNeighbors().isEmpty()) {
            assertThat(preview.changes())
                    .singleElement()
                    .matches(change -> change.isLeakAfter() && !change.isLeakBefore());
        }
    }

    private Policy createPolicy(int asn) {
        int[] relations = random.ints(ASN_COUNT + 1, 0, 4).toArray();
        int[][] lists = new int[3][];
        Arrays.setAll(
                lists,
                kind -> IntStream.rangeClosed(1, ASN_COUNT)
                        .filter(other -> other != asn && relations[other] == kind)
                        .toArray());
        return new Policy(asn, lists[0], lists[1], lists[2]);
    }

    private void stopProver(int asn) {
        federation.relay.unsealedAsns.add(asn);
        federation.provers.get(asn).behavior = Behavior.DOWN;
    }

    private void endFaults() {
        federation.isLogReachable = true;
        federation.relay.unsealedAsns.clear();
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.ANSWERS);
        federation.syncLog();
        federation.advanceTime(5_000);
    }

    private void announceRoutes(NetworkVerifier verifier) {
        VerifierSession session = verifier.openSession(new VerdictListener() {
            @Override
            public void onVerdict(long requestId, Result result) {
                results.put(requestId, result.copy());
            }

            @Override
            public void onVerdictChange(long routeId, Result result) {
                onVerdict(routeId, result);
            }
        });
        for (int routeId = 0; routeId < ROUTE_COUNT; routeId++) {
            Update route = SimulatedFederation.createTaggedPath(random.ints(1, ASN_COUNT + 1)
                    .distinct()
                    .limit(1 + random.nextInt(4))
                    .toArray());
            route.role = ROLES[random.nextInt(ROLES.length)];
            routes.add(route);
            session.announce(routeId, route);
        }
    }

    private Set<Integer> listNewlyRejectedNeighbors(Map<Long, Result> earlierResults) {
        Set<Integer> neighbors = new HashSet<>();
        results.forEach((routeId, result) -> {
            Update route = routes.get(routeId.intValue());
            if (route.role == Role.UNSPECIFIED && result.leakProven && !earlierResults.get(routeId).leakProven) {
                neighbors.add(route.path[0]);
            }
        });
        return neighbors;
    }
}
