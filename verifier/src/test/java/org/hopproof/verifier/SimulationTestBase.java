package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;

/**
 * WEST and EAST peer. ORIGIN buys from WEST, STUB from EAST, and LEAKER and NON_MEMBER from both. The networks from
 * {@link #FIRST_ISOLATED_ASN} on have no neighbor. Paths are written neighbor first.
 */
abstract class SimulationTestBase {
    static final int ORIGIN = 1;
    static final int WEST = 2;
    static final int EAST = 3;
    static final int LEAKER = 4;
    static final int STUB = 5;
    static final int NON_MEMBER = 6;
    static final int FIRST_ISOLATED_ASN = 10;
    static final int ISOLATED_COUNT = 12;
    static final int[] NONE = {};
    static final int[] PEERING_PATH = {STUB, EAST, WEST, ORIGIN};
    static final int[] LEAKED_PATH = {STUB, EAST, LEAKER, WEST, ORIGIN};

    final SimulatedFederation federation = new SimulatedFederation(createPolicies());
    final NetworkVerifier verifier = federation.createVerifier(99);
    final Router router = new Router(verifier.createClient("router"), 0);

    static int[] listAsns(int... asns) {
        return asns;
    }

    static Update createPath(int... path) {
        return Update.of(Role.OBSERVER, path);
    }

    static List<Integer> listCitedEpochs(Result result) {
        return IntStream.range(0, 2 * result.hopCount)
                .filter(end -> (result.hopCodes[end / 2] >> (2 * (end % 2)) & 3) != 0)
                .mapToObj(end -> result.epochs[end])
                .toList();
    }

    /** Advances the time until {@code condition} holds, and fails after {@code timeoutMillis}. */
    void waitUntil(int timeoutMillis, BooleanSupplier condition) {
        for (int millis = 0; !condition.getAsBoolean(); millis++) {
            assertThat(millis).as("milliseconds waited").isLessThan(timeoutMillis);
            federation.advanceTime(1);
        }
    }

    private static List<Policy> createPolicies() {
        List<Policy> policies = new ArrayList<>(List.of(
                new Policy(ORIGIN, listAsns(WEST), NONE, NONE),
                new Policy(WEST, NONE, listAsns(EAST), listAsns(NON_MEMBER)),
                new Policy(EAST, NONE, listAsns(WEST), NONE),
                new Policy(LEAKER, listAsns(WEST, EAST), NONE, NONE),
                new Policy(STUB, listAsns(EAST), NONE, NONE)));
        IntStream.range(0, ISOLATED_COUNT)
                .forEach(i -> policies.add(new Policy(FIRST_ISOLATED_ASN + i, NONE, NONE, NONE)));
        return policies;
    }

    /** A session that keeps the newest result of each id. */
    final class Router implements VerdictListener {
        final Map<Long, Result> results = new HashMap<>();
        final VerifierSession session;
        int changeCount;

        /** The session is congested once {@link #changeCount} has reached this. */
        int readableChangeCount = Integer.MAX_VALUE;

        long latencyMillis;
        boolean isAborted;
        boolean acceptsStaleMark;
        boolean isMarkedStale;

        Router(VerifierClient client, int loopIndex) {
            session = client.openSession(verifier.getEventLoops().get(loopIndex), this);
        }

        Result verifyUpdate(Update update) {
            results.remove(-1L);
            session.verify(-1, update, false);
            return waitForResult(-1);
        }

        Result announceRoute(long routeId, Update update) {
            results.remove(routeId);
            session.announce(routeId, update);
            return waitForResult(routeId);
        }

        Result waitForResult(long id) {
            for (latencyMillis = 0; !results.containsKey(id); latencyMillis++) {
                assertThat(latencyMillis).isLessThan(VerifierSession.TIME_LIMIT_MILLIS);
                federation.advanceTime(1);
            }
            return results.get(id);
        }

        @Override
        public void onVerdict(long requestId, Result result) {
            results.put(requestId, result.copy());
        }

        @Override
        public void onSessionAbort(String cause) {
            isAborted = true;
        }

        @Override
        public boolean acceptsStaleMark() {
            return acceptsStaleMark;
        }

        @Override
        public void onStaleMark(boolean isSet) {
            isMarkedStale = isSet;
        }

        @Override
        public boolean isCongested() {
            return changeCount >= readableChangeCount;
        }

        @Override
        public void onVerdictChange(long routeId, Result result) {
            changeCount++;
            results.put(routeId, result.copy());
        }
    }
}
