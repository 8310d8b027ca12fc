package org.hopproof.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a verifier chooses to ask, its watched routes must reach the verdict that complete answers give. */
class RandomPoliciesTest {
    private static final int NETWORK_COUNT = 14;
    private static final int VERIFIER = 1;

    private final Random random = new Random(20_270_108);
    private final Policy[] policies = new Policy[NETWORK_COUNT + 1];

    private record Route(Role role, int[] path) {}

    @Test
    void watchedRoutesConvergeThroughChurnAndPolicyChanges(@TempDir Path directory) throws Exception {
        List<Policy> initial = IntStream.rangeClosed(1, NETWORK_COUNT)
                .mapToObj(this::drawPolicy)
                .toList();
        try (TestFederation federation =
                new TestFederation(directory, List.of(initial.subList(0, 7), initial.subList(7, NETWORK_COUNT)))) {
            TestRouter router = new TestRouter(federation, VERIFIER);
            Map<Long, Route> routes = new HashMap<>();
            Set<Reason> seenReasons = EnumSet.noneOf(Reason.class);
            for (int round = 0; round < 8; round++) {
                for (int i = 0; i < 500; i++) {
                    changeRandomRoute(router, routes);
                }
                federation.setPolicy(drawPolicy(round % 4 == 0 ? VERIFIER : 1 + random.nextInt(NETWORK_COUNT)));
                for (Map.Entry<Long, Route> route : routes.entrySet()) {
                    Reason expected = decideWithAllAnswers(route.getValue()).reason;
                    router.waitForReason(route.getKey(), expected);
                    seenReasons.add(expected);
                }
                assertThat(federation.hosts.get(0).getStatistics().verifier().watchedRoutes())
                        .isEqualTo(routes.size());
            }
            assertThat(seenReasons)
                    .contains(Reason.NONE, Reason.ROUTE_LEAK, Reason.PEERING_UNCONFIRMED, Reason.ROLE_CONFLICT);
        }
    }

    private void changeRandomRoute(TestRouter router, Map<Long, Route> routes) {
        long routeId = random.nextInt(700);
        if (random.nextInt(4) == 0) {
            routes.remove(routeId);
            router.runOnSession(session -> session.withdraw(routeId));
            return;
        }
        // No loop, because a looped path does not get every answer.
        int[] path = random.ints(2, NETWORK_COUNT + 1)
                .distinct()
                .limit(1 + random.nextInt(6))
                .toArray();
        Route route = new Route(Role.values()[random.nextInt(Role.values().length)], path);
        routes.put(routeId, route);
        router.announceRoute(routeId, route.role(), path);
    }

    /** Every other network is a neighbor, so that no question is a guess. */
    private Policy drawPolicy(int asn) {
        List<List<Integer>> lists = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        IntStream.rangeClosed(1, NETWORK_COUNT)
                .filter(other -> other != asn)
                .forEach(other -> lists.get(random.nextInt(5) / 2).add(other));
        int[][] arrays = lists.stream()
                .map(list -> list.stream().mapToInt(Integer::intValue).toArray())
                .toArray(int[][]::new);
        policies[asn] = new Policy(asn, arrays[0], arrays[1], arrays[2]);
        return policies[asn];
    }

    private Result decideWithAllAnswers(Route route) {
        int[] path = route.path();
        Result result = new Result();
        result.reset(path.length - 1);
        for (int hop = 0; hop < result.hopCount; hop++) {
            Answer sender = getAnswer(path[path.length - 1 - hop], path[path.length - 2 - hop]);
            Answer receiver = getAnswer(path[path.length - 2 - hop], path[path.length - 1 - hop]);
            result.setHop(hop, VerdictRules.getHopType(sender, receiver), sender, 1, receiver, 1);
        }
        VerdictRules.decidePath(
                result, result.hopCount, policies[VERIFIER].getRelation(path[0]), route.role(), Reason.TIMEOUT);
        return result;
    }

    private Answer getAnswer(int prover, int subject) {
        Relation relation = policies[prover].getRelation(subject);
        return relation == Relation.PROVIDER
                ? Answer.PROVIDER
                : relation == Relation.PEER ? Answer.PEER : Answer.NOT_PROVIDER;
    }
}
