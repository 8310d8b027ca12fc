package org.hopproof.promises.check;

import static org.hopproof.promises.history.Event.Verdict.UNKNOWN;
import static org.hopproof.promises.history.Event.Verdict.VALID;

import java.util.List;
import org.hopproof.promises.check.Report.Promise;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HoldAndRestartTest extends HistoryFixture {
    private static final List<Integer> VALID_PATH = List.of(64507, 64502);

    /** Adds a result under a stale log, and a fresh one that ends it. */
    private void addStaleResult(Request request, List<Integer> path, boolean isHeld) {
        events.add(new Result(
                request,
                new Host(64502, 0),
                path,
                50_000,
                50_001,
                UNKNOWN,
                "stale_log",
                false,
                isHeld,
                List.of(),
                List.of()));
        events.add(createTrueResult(Request.PUSH, path, 55_000));
    }

    @ParameterizedTest
    @EnumSource(names = {"PUSH", "ANNOUNCE"})
    void acceptsAHoldOfExactlyTheRejectedRoutes(Request request) {
        addStaleResult(request, LEAK_PATH, true);
        addStaleResult(request, VALID_PATH, false);
        assertViolations();
    }

    @ParameterizedTest
    @EnumSource(names = {"PUSH", "ANNOUNCE"})
    void rejectsAReleasedLeak(Request request) {
        addStaleResult(request, LEAK_PATH, false);
        assertViolation("released", Promise.HOLD);
    }

    @Test
    void rejectsAHoldOfAValidRoute() {
        addStaleResult(Request.PUSH, VALID_PATH, true);
        assertViolation("without cause", Promise.HOLD);
    }

    @Test
    void rejectsAHoldOfAnUnwatchedUpdate() {
        addStaleResult(Request.REPEAT, LEAK_PATH, true);
        assertViolation("without cause", Promise.HOLD);
    }

    @Test
    void rejectsAnOutdatedResultOfARepeatedUpdate() {
        events.add(createResult(Request.REPEAT, UP_PATH, 40_011, VALID, "", UP_CITATIONS));
        assertViolations(Promise.P4_FRESHNESS);
    }

    @Test
    void rejectsAnIsolatedStartUnlessItCitesASavedAnswer() {
        faults = Fault.parseFaults(List.of("60 70 outage 0 " + WarmStartCheck.FAULT_NAME));
        assertViolations(Promise.WARM_START);

        events.add(createTrueResult(Request.ANNOUNCE, LEAK_PATH, 65_000));
        assertViolations();
    }
}
