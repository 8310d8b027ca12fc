package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded requests on two event loops, among faults, forged tokens, evictions and new epochs. Each request gets one right
 * result in time. After the faults every watched route catches up, and at the end nothing stays allocated.
 */
class RandomTrafficTest {
    private static final int MEMBER_COUNT = 8;
    private static final int NON_MEMBER = MEMBER_COUNT + 1;
    private static final int UNLISTED_ASN = MEMBER_COUNT + 2;

    /** A timer may expire one tick late. */
    private static final int MAX_LATENCY_MILLIS = VerifierSession.TIME_LIMIT_MILLIS + 1;

    private static final int[] ROUND_TRIPS_MILLIS = {2, 2, 2, 30, 90, 300};

    private static final int MAX_RETRACTION_MILLIS = 25_000;

    private record Request(int[] path, boolean hasTokens, String description, long startMillis) {}

    private final Random random = new Random();
    private final Map<Integer, Policy> policies = new HashMap<>();

    /** The verifier logs what a listener throws, so violations are collected. */
    private final List<String> violations = new ArrayList<>();

    private SimulatedFederation federation;

    /** Whether provers fail only questions without a token, so that no route with its tokens may notice. */
    private boolean hasOnlyBudgetFaults;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultsAreRightAndTimelyAndNothingLeaks(int seed) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        hasOnlyBudgetFaults = seed % 2 == 1;
        federation = new SimulatedFederation(IntStream.rangeClosed(1, MEMBER_COUNT)
                .mapToObj(this::createPolicy)
                .toList());
        NetworkVerifier verifier = federation.createVerifier(99);
        List<Client> clients = IntStream.range(0, 4)
                .mapToObj(index -> new Client(verifier, index % 2))
                .toList();
        for (int round = 0; round < 3; round++) {
            for (int step = 0; step < 300; step++) {
                if (random.nextInt(4) == 0) {
                    injectFault(verifier);
                }
                clients.get(random.nextInt(clients.size())).sendBatch();
                federation.advanceTime(random.nextInt(random.nextInt(20) == 0 ? 400 : 4));
            }
            federation.isLogReachable = hasOnlyBudgetFaults || random.nextInt(3) > 0;
            federation.advanceTime(MAX_RETRACTION_MILLIS);
            clients.forEach(Client::checkRoutes);
            federation.isLogReachable = true;
            removeFaults();
            // With the deadline of the reference, just under the 30 s of P4.
            federation.advanceTime(29_800);
            Client reference = new Client(federation.createVerifier(100 + round), 0);
            clients.forEach(client -> client.compareRoutes(reference));
            assertThat(violations).isEmpty();
        }
        federation.provers.get(1).behavior = Behavior.STALLS;
        verifier.evictAnswers();
        clients.forEach(Client::sendBatch);
        clients.forEach(client -> client.session.close());
        federation.advanceTime(3_000);

        assertThat(federation.isIdle()).isTrue();
        for (String counter : List.of(
                "evaluations.usedCount",
                "dispatcher.questions.usedCount",
                "counters.openQuestionCount",
                "counters.openLookupCount",
                "scheduler.waitingBytes",
                "scheduler.backgroundCount",
                "scheduler.retryCount")) {
            assertThat(federation.group.loops)
                    .extracting("pipeline." + counter, Number.class)
                    .as(counter)
                    .allMatch(count -> count.longValue() == 0);
        }
    }

    private Policy createPolicy(int asn) {
        int[] relations = random.ints(UNLISTED_ASN, 0, 5).toArray();
        relations[NON_MEMBER] = asn == 1 ? 0 : relations[NON_MEMBER];
        int[][] neighbors = new int[2][];
        Arrays.setAll(
                neighbors,
                kind -> IntStream.rangeClosed(1, NON_MEMBER)
                        .filter(other -> other != asn && relations[other] / 2 == kind)
                        .toArray());
        policies.put(asn, new Policy(asn, neighbors[0], neighbors[1], new int[0]));
        return policies.get(asn);
    }

    private void injectFault(NetworkVerifier verifier) {
        int asn = 1 + random.nextInt(MEMBER_COUNT);
        SimulatedProver prover = federation.provers.get(asn);
        switch (random.nextInt(10)) {
            case 0 -> prover.behavior = Behavior.values()[random.nextInt(Behavior.values().length)];
            case 1 -> prover.behavior = Behavior.ANSWERS;
            case 2 -> prover.roundTripMillis = ROUND_TRIPS_MILLIS[random.nextInt(ROUND_TRIPS_MILLIS.length)];
            case 3 -> verifier.evictAnswers();
            case 4 -> federation.transportWindowSize = random.nextInt(3) == 0 ? 3 : Integer.MAX_VALUE;
            case 5 -> {
                int missPercent = 50 * random.nextInt(3);
                federation.relay.answerFilter = answer -> random.nextInt(100) < missPercent ? null : answer;
                federation.relay.isAwaited = random.nextBoolean();
            }
            case 6 -> federation.relay.windowSize = random.nextBoolean() ? random.nextInt(3) : Integer.MAX_VALUE;
            case 7 -> federation.relay.isConnected = random.nextInt(3) > 0;
            default -> federation.commitPolicy(createPolicy(asn));
        }
        if (hasOnlyBudgetFaults) {
            prover.behavior = random.nextInt(4) == 0
                    ? Behavior.FLOODED
                    : random.nextInt(4) == 0 ? Behavior.ANSWERS : Behavior.EXHAUSTED;
            prover.roundTripMillis = 2;
            federation.transportWindowSize = Integer.MAX_VALUE;
            federation.relay.isAwaited = false;
            federation.relay.windowSize = Integer.MAX_VALUE;
        }
    }

    private void removeFaults() {
        federation.transportWindowSize = Integer.MAX_VALUE;
        federation.relay.isAwaited = false;
        federation.relay.windowSize = Integer.MAX_VALUE;
        for (SimulatedProver prover : federation.provers.values()) {
            prover.behavior = Behavior.ANSWERS;
            prover.roundTripMillis = 2;
        }
    }

    private boolean hasRelation(int asn, int neighbor, Relation relation) {
        return policies.containsKey(asn) && policies.get(asn).getRelation(neighbor) == relation;
    }

    /** Returns what is wrong with {@code result} under the current policies, or null. {@code path} is neighbor first. */
    private String findError(int[] path, Result result) {
        int upEnd = path.length - 1;
        while (upEnd > 0 && hasRelation(path[upEnd], path[upEnd - 1], Relation.PROVIDER)) {
            upEnd--;
        }
        int downEnd = 0;
        while (downEnd < upEnd && hasRelation(path[downEnd], path[downEnd + 1], Relation.PROVIDER)) {
            downEnd++;
        }
        boolean isValleyFree = upEnd == downEnd
                || (upEnd == downEnd + 1
                        && hasRelation(path[upEnd], path[downEnd], Relation.PEER)
                        && hasRelation(path[downEnd], path[upEnd], Relation.PEER));
        if ((result.verdict == Verdict.VALID && !isValleyFree) || (result.leakProven && upEnd - downEnd < 2)) {
            return "wrong verdict";
        }
        return result.verdict != Verdict.VALID && result.reason == Reason.NONE ? "no reason" : null;
    }

    private final class Client implements VerdictListener {
        final VerifierSession session;
        private final Map<Long, Request> pendingRequests = new HashMap<>();
        private final Map<Long, Request> routes = new HashMap<>();
        private final Map<Long, Result> results = new HashMap<>();
        private long lastRequestId;

        Client(NetworkVerifier verifier, int loopIndex) {
            session = verifier.createClient("client")
                    .openSession(verifier.getEventLoops().get(loopIndex), this);
        }

        void sendBatch() {
            session.beginBatch(federation.getMonotonicNanos());
            for (int count = random.nextInt(10) == 0 ? 70 : 2; count > 0; count--) {
                sendRequest();
            }
            session.endBatch();
        }

        private void sendRequest() {
            int maxAsn = random.nextInt(5) == 0 ? UNLISTED_ASN : MEMBER_COUNT;
            int[] path = random.ints(1, maxAsn + 1)
                    .distinct()
                    .limit(1 + random.nextInt(5))
                    .toArray();
            int halfCount = random.nextInt(3);
            Update update = halfCount == 0
                    ? Update.of(Role.OBSERVER, path)
                    : halfCount == 1
                            ? SimulatedFederation.createTaggedPath(path)
                            : SimulatedFederation.createSealedPath(path);
            int victim = path[random.nextInt(path.length)];
            for (int count = random.nextInt(4) == 0 ? 1 << random.nextInt(6) : 0; count > 0; count--) {
                LinkTokens.attachToken(
                        update, victim, LinkTokens.IMPORT_MARKER + random.nextInt(4), 1 + random.nextInt(99));
            }
            Request request = new Request(
                    path,
                    halfCount > 0,
                    halfCount + " halves and " + (update.communityCount - 2 * halfCount * (path.length - 1))
                            + " forged at AS" + victim,
                    federation.nowMillis);
            long routeId = random.nextInt(100);
            switch (random.nextInt(6)) {
                case 0 -> {
                    session.withdraw(routeId);
                    routes.remove(routeId);
                    pendingRequests.remove(routeId);
                }
                case 1, 2 -> {
                    pendingRequests.put(--lastRequestId, request);
                    session.verify(lastRequestId, update, lastRequestId % 5 == -1);
                }
                default -> {
                    routes.put(routeId, request);
                    pendingRequests.put(routeId, request);
                    session.announce(routeId, update);
                }
            }
        }

        void checkRoutes() {
            routes.forEach((routeId, route) -> checkResult(routeId, route, results.get(routeId)));
        }

        /** Compares each watched route with the result of {@code reference}, whose cache has seen no fault. */
        void compareRoutes(Client reference) {
            assertThat(pendingRequests).isEmpty();
            routes.forEach((routeId, route) -> {
                reference.pendingRequests.put(
                        routeId, new Request(route.path(), true, "reference", federation.nowMillis));
                reference.session.verify(routeId, SimulatedFederation.createTaggedPath(route.path()), false);
            });
            federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
            routes.forEach((routeId, route) -> {
                Result actual = results.get(routeId);
                Result expected = reference.results.get(routeId);
                if ((actual.verdict != expected.verdict
                                || actual.reason != expected.reason
                                || actual.leakProven != expected.leakProven)
                        && (route.hasTokens() || !actual.lacksLinkToken)) {
                    addViolation("expected " + expected.verdict + " " + expected.reason, route, actual);
                }
            });
        }

        @Override
        public void onVerdict(long requestId, Result result) {
            Request request = pendingRequests.remove(requestId);
            if (request != null && federation.nowMillis - request.startMillis() > MAX_LATENCY_MILLIS) {
                addViolation("late", request, result);
            }
            if (request != null
                    && request.hasTokens()
                    && hasOnlyBudgetFaults
                    && (result.lacksLinkToken
                            || List.of(Reason.BUDGET_EXCEEDED, Reason.OVERLOADED, Reason.TIMEOUT)
                                    .contains(result.reason))) {
                addViolation("undecided despite its tokens", request, result);
            }
            long citationCount = IntStream.range(0, result.hopCount)
                    .mapToLong(hop -> (result.getSenderAnswer(hop) == Answer.NONE ? 0 : 1)
                            + (result.getReceiverAnswer(hop) == Answer.NONE ? 0 : 1))
                    .sum();
            if (request != null
                    && requestId % 5 == -1
                    && citationCount > 0
                    && result.evidence.size() != citationCount) {
                addViolation("a citation has no proof", request, result);
            }
            checkResult(requestId, request, result);
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            checkResult(routeId, pendingRequests.containsKey(routeId) ? null : routes.get(routeId), result);
        }

        private void checkResult(long id, Request request, Result result) {
            results.put(id, result.copy());
            if (request == null) {
                violations.add("unexpected result for id " + id);
            } else if (findError(request.path(), result) != null) {
                addViolation(findError(request.path(), result), request, result);
            }
        }

        private void addViolation(String message, Request request, Result result) {
            violations.add("%s: %s %s for %s with %s, sent at %d ms, at %d ms"
                    .formatted(
                            message,
                            result.verdict,
                            result.reason,
                            Arrays.toString(request.path()),
                            request.description(),
                            request.startMillis(),
                            federation.nowMillis));
        }
    }
}
