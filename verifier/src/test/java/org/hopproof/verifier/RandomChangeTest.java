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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded changes of everything that a result depends on: policies, the verifier's own, membership, listings, public
 * records, and the availability of provers, relays and the log. 30 s after the last one, each watched route and each
 * reported leak equals the result of a request that bypasses the cache. Some provers stay down throughout a round.
 */
class RandomChangeTest {
    private static final int MEMBER_COUNT = 7;
    private static final int VERIFIER = 20;

    /** The networks after the members start outside the federation, and the last one outside the directory. */
    private static final int ASN_COUNT = 10;

    private static final int ROUTE_COUNT = 150;
    private static final Role[] ROLES = {Role.OBSERVER, Role.UNSPECIFIED, Role.PROVIDER, Role.CUSTOMER};

    private final Random random = new Random();
    private final Map<Long, Update> routes = new HashMap<>();
    private final Map<Long, Result> results = new HashMap<>();
    private final Set<Integer> members = new HashSet<>();
    private final Set<Integer> stoppedAsns = new HashSet<>();
    private SimulatedFederation federation;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void watchedResultsEqualFreshOnesWithinThirtySeconds(int seed) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        IntStream.rangeClosed(1, MEMBER_COUNT).forEach(members::add);
        federation =
                new SimulatedFederation(IntStream.concat(IntStream.rangeClosed(1, MEMBER_COUNT), IntStream.of(VERIFIER))
                        .mapToObj(this::createPolicy)
                        .toList());
        federation.nowMillis += SimulatedFederation.drawUptimeMillis(seed);
        federation.syncLog();
        NetworkVerifier verifier = federation.createVerifier(VERIFIER);
        LeakReports reports = new LeakReports(verifier, "");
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
        for (int round = 0; round < 4; round++) {
            if (random.nextBoolean()) {
                // With a new epoch and no bundle, no cache knows more about it than a fresh request.
                int asn = 1 + random.nextInt(MEMBER_COUNT);
                stoppedAsns.add(asn);
                federation.relay.unsealedAsns.add(asn);
                federation.provers.get(asn).behavior = Behavior.DOWN;
                commitIfMember(asn);
            }
            for (int step = round == 0 ? 40 : random.nextInt(12); step >= 0; step--) {
                for (int count = round == 0 ? 8 : 1; count > 0; count--) {
                    long routeId = random.nextInt(ROUTE_COUNT);
                    routes.put(routeId, createRoute());
                    session.announce(routeId, routes.get(routeId));
                }
                for (int count = random.nextInt(3); count >= 0; count--) {
                    applyChange(verifier);
                }
                federation.advanceTime(random.nextInt(random.nextInt(4) == 0 ? 3_000 : 20));
            }
            endTransientFaults();
            federation.advanceTime(29_800);
            compareRoutes(session, reports);
            stoppedAsns.clear();
        }
    }

    private Policy createPolicy(int asn) {
        int[] relations = random.ints(ASN_COUNT, 0, 5).toArray();
        int[][] neighbors = new int[2][];
        Arrays.setAll(
                neighbors,
                kind -> IntStream.range(1, ASN_COUNT)
                        .filter(other -> other != asn && relations[other] / 2 == kind)
                        .toArray());
        return new Policy(asn, neighbors[0], neighbors[1], new int[0]);
    }

    private Update createRoute() {
        int[] path = random.ints(1, ASN_COUNT + 1)
                .distinct()
                .limit(1 + random.nextInt(6))
                .toArray();
        Update route = random.nextBoolean()
                ? SimulatedFederation.createTaggedPath(path)
                : SimulatedFederation.createSealedPath(path);
        route.role = ROLES[random.nextInt(ROLES.length)];
        return route;
    }

    private void applyChange(NetworkVerifier verifier) {
        int asn = 1 + random.nextInt(ASN_COUNT);
        switch (random.nextInt(10)) {
            case 0 -> federation.commitPolicy(createPolicy(VERIFIER));
            case 1 -> {
                if (members.add(asn)) {
                    federation.admitMemberWithoutHost(asn);
                } else {
                    members.remove(asn);
                    federation.revokeMember(asn);
                }
            }
            case 2 ->
                federation.group.setAspaRecords(AspaRecords.of(IntStream.rangeClosed(1, ASN_COUNT)
                        .filter(unused -> random.nextBoolean())
                        .boxed()
                        .collect(Collectors.toMap(
                                customer -> customer,
                                customer -> createPolicy(customer).providers()))));
            case 3, 4 -> {
                if (members.contains(asn) && !stoppedAsns.contains(asn)) {
                    federation.provers.get(asn).behavior = Behavior.values()[random.nextInt(Behavior.values().length)];
                }
            }
            case 5 -> {
                federation.relay.isConnected = random.nextBoolean();
                federation.isLogReachable = random.nextInt(4) > 0;
            }
            case 6 -> verifier.evictAnswers();
            default -> commitIfMember(asn);
        }
    }

    private void commitIfMember(int asn) {
        if (members.contains(asn)) {
            federation.commitPolicy(createPolicy(asn));
        }
    }

    private void endTransientFaults() {
        federation.relay.isConnected = true;
        federation.isLogReachable = true;
        federation.provers.forEach(
                (asn, prover) -> prover.behavior = stoppedAsns.contains(asn) ? Behavior.DOWN : Behavior.ANSWERS);
    }

    private void compareRoutes(VerifierSession session, LeakReports reports) {
        Map<Long, Result> watchedResults = new HashMap<>(results);
        Map<Long, Result> leaks = new HashMap<>(reports.resultsByRouteId);
        routes.forEach((routeId, route) -> session.verify(~routeId, route, true));
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
        List<String> violations = new ArrayList<>();
        routes.forEach((routeId, route) -> {
            Result fresh = results.get(~routeId);
            String expected = describeResult(fresh, route);
            Result leak = leaks.get(routeId);
            String path = route.role + " " + Arrays.toString(Arrays.copyOf(route.path, route.pathLength));
            String actual = describeResult(watchedResults.get(routeId), route);
            if (!actual.equals(expected)) {
                violations.add(path + ": watched " + actual + ", fresh " + expected);
            }
            if (!(leak == null
                    ? !watchedResults.get(routeId).leakProven
                    : actual.equals(describeResult(leak, route)))) {
                violations.add(path + ": the reported leak differs from " + actual);
            }
            if (leak != null && citesReplacedEpoch(leak)) {
                violations.add(path + ": the reported leak cites a replaced epoch");
            }
        });
        assertThat(violations).isEmpty();
    }

    private static String describeResult(Result result, Update route) {
        return result.verdict + " " + result.reason + " leak_proven=" + result.leakProven + " leak_hops="
                + Arrays.toString(VerdictRules.findLeakHops(result, route.role));
    }

    private boolean citesReplacedEpoch(Result result) {
        Directory directory = federation.log.getDirectory();
        return IntStream.range(0, 2 * result.hopCount).anyMatch(endIndex -> {
            int hop = endIndex / 2;
            Answer answer = endIndex % 2 == 0 ? result.getSenderAnswer(hop) : result.getReceiverAnswer(hop);
            return answer != Answer.NONE
                    && result.epochs[endIndex]
                            != directory.getEpoch(directory.findIndex(result.asns[(endIndex + 1) / 2]));
        });
    }
}
