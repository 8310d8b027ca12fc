package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.ManualVerifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrictModeTest extends BgpSessionTestBase {
    private final TestRouter candidates = establish(ALL, 0);
    private final TestRouter verdicts = establish(0, ALL);

    private List<String> reportReason(Reason reason) {
        Result result = ManualVerifier.createResult(reason == Reason.OVERLOADED ? Verdict.REFUSED : Verdict.UNKNOWN);
        result.reason = reason;
        verifier.reportVerdicts(route -> result);
        return verdicts.receiveMessages();
    }

    @Test
    void theLimitOnUnroutedPrefixesAdmitsNoLeak() {
        applyRules(verdicts, Mode.ENFORCE, 1);
        exchange(candidates, LEAK + encodeUpdate("", encodePath(LEAKER), "00000007" + OTHER_PREFIX));
        assertThat(verdicts.receiveMessages())
                .containsExactlyInAnyOrder(REJECTION, "+7 203.0.113.0/24 [64510, 7908, 2]");
        assertThat(listActions()).containsExactly(Action.REJECTED, Action.REJECTED);
        assertThat(state.getStatus().unroutedPrefixCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"STALE_LOG", "OVERLOADED"})
    void aRouteThatWasNotEvaluatedWaitsForItsVerdict(Reason reason) {
        candidates.send(ROUTE + LEAK);
        assertThat(reportReason(reason)).isEmpty();
        reportVerdicts();
        assertThat(verdicts.receiveMessages()).containsExactlyInAnyOrder(describeVerdict(1), REJECTION);
    }

    @Test
    void aStaleLogKeepsAdmittedRoutesAndAdmitsNoOther() {
        exchange(candidates, ROUTE + LEAK);
        verdicts.receiveMessages();
        assertThat(reportReason(Reason.STALE_LOG)).containsExactlyInAnyOrder(describeVerdict(3), "-6 192.0.2.0/24");
        candidates.send(encodeRoute(5, encodePath(LEAKER, 7)));
        assertThat(reportReason(Reason.STALE_LOG)).containsExactly("-5 192.0.2.0/24");
    }

    @Test
    void reportOnlyAdmitsARouteThatWasNotEvaluated() {
        candidates.send(ROUTE);
        assertThat(reportReason(Reason.STALE_LOG)).isEmpty();
        assertThat(applyRules(verdicts, Mode.REPORT_ONLY, 9)).containsExactly(describeVerdict(3));
        assertThat(applyRules(verdicts, Mode.ENFORCE, 9)).containsExactly("-5 192.0.2.0/24");
    }

    @Test
    void suspendedRulesAdmitNeitherALeakNorARouteThatWasNotEvaluated() {
        state.applyRules(new EnforcementRules(Mode.ENFORCE, Map.of(), 9, List.of(), true))
                .join();
        candidates.send(ROUTE + LEAK);
        assertThat(reportReason(Reason.STALE_LOG)).isEmpty();
        reportVerdicts();
        assertThat(verdicts.receiveMessages()).containsExactlyInAnyOrder(describeVerdict(1), REJECTION);
    }

    @Test
    void aRefusedRouteIsVerifiedAgainWhenTheRouterRepeatsIt() {
        candidates.send(ROUTE);
        reportReason(Reason.OVERLOADED);
        candidates.send(ROUTE);
        assertThat(verifier.announcements).hasSize(2);
    }

    @Test
    void aRouteThatWasRefusedAtTheLimitIsVerifiedOnceThereIsRoom() {
        verifier.maxWatchedRouteCount = 0;
        assertThat(exchange(candidates, ROUTE + LEAK + encodeRoute(7, encodePath(7))))
                .isEmpty();
        verifier.runTimerTasks();
        candidates.send(encodeWithdrawal(7));
        assertThat(verdicts.receiveMessages()).isEmpty();

        verifier.maxWatchedRouteCount = Integer.MAX_VALUE;
        verifier.runTimerTasks();
        reportVerdicts();
        assertThat(verdicts.receiveMessages()).containsExactlyInAnyOrder(describeVerdict(1), REJECTION);
        verifier.runTimerTasks();
        assertThat(verifier.announcements).hasSize(2);
    }

    @Test
    void refusedRoutesPastTheMemoryForRetriesAreVerifiedOnceThereIsRoom() {
        int routeCount = 12_000;
        int[] path = IntStream.rangeClosed(1, 60).toArray();
        verifier.maxWatchedRouteCount = 0;
        for (int pathId = 0; pathId < routeCount; pathId++) {
            candidates.send(encodeUpdate("", encodePath(path), "%08x180a%04x".formatted(pathId, pathId)));
        }
        candidates.send(LEAK + ROUTE);
        verifier.runTimerTasks();
        int lastId = routeCount - 1;
        candidates.send(encodeUpdate("%08x180a%04x".formatted(lastId, lastId), "", ""));

        // The room ends among the routes that did not fit in that memory.
        for (int maxCount : new int[] {routeCount - 1000, Integer.MAX_VALUE}) {
            verifier.maxWatchedRouteCount = maxCount;
            for (int retry = 0; retry < 100; retry++) {
                verifier.runTimerTasks();
            }
        }
        assertThat(verifier.announcements).hasSize(routeCount + 1);
        reportVerdicts();
        assertThat(verdicts.receiveMessages()).hasSize(routeCount + 1).contains(describeVerdict(1), REJECTION);
    }
}
