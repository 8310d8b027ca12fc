package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.util.List;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.session.ManualVerifier;
import org.junit.jupiter.api.Test;

class HeldRejectionTest extends BgpSessionTestBase {
    private static final String HELD_REJECTION = "+6 192.0.2.0/24 [64510, 7908, 7, 64510, 7908, 2]";

    private final TestRouter router = establish(ALL, ALL);

    private List<String> reportStaleLog(boolean holdsLeaks) {
        verifier.reportVerdicts(route -> {
            Result result = ManualVerifier.createResult(Verdict.UNKNOWN);
            result.reason = Reason.STALE_LOG;
            result.leakHeld = holdsLeaks && route.path[0] == LEAKER;
            return result;
        });
        return router.receiveMessages();
    }

    /** Returns another node's rejection of {@link #ROUTE}, as the router relays it. */
    private static String encodeRelayedRejection(boolean isHeld) {
        int pathHash = (Integer.rotateLeft(64501 * 0x9E3779B1, 15) ^ 64500) * 0x9E3779B1;
        return encodeRoute(
                9,
                encodePath()
                        + encodeAttribute(0x80, 10, encodeInts(~createOpen(ASN, ALL, ALL).routerId))
                        + (isHeld
                                ? encodeCommunities(ASN, 7910, pathHash, ASN, 7908, 7, ASN, 7908, 2)
                                : encodeCommunities(ASN, 7910, pathHash, ASN, 7908, 2)));
    }

    @Test
    void heldLeakStaysRejectedUntilItsHoldEnds() {
        assertThat(exchange(router, ROUTE + LEAK)).containsExactly(ALTERNATIVE, REJECTION);

        assertThat(reportStaleLog(true)).containsExactly(HELD_REJECTION);
        assertThat(state.listRejectedRoutes(0, 9).join())
                .map(RejectedRoute::leakHeld)
                .containsExactly(true);
        assertThat(applyRules(router, Mode.ENFORCE, 9)).isEmpty();

        assertThat(reportStaleLog(false)).containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
    }

    @Test
    void freshProofReplacesTheHeldRejection() {
        exchange(router, LEAK);
        reportStaleLog(true);

        assertThat(exchange(router, "")).containsExactly(REJECTION);
    }

    @Test
    void holdOutlastsNewCommunitiesAndPrependsButNotANewPath() {
        exchange(router, LEAK);
        reportStaleLog(true);

        router.send(encodeRoute(6, encodePath(LEAKER, LEAKER, 64500) + encodeCommunities(1, 2, 3)));
        assertThat(verifier.withdrawalCount).isZero();
        assertThat(reportStaleLog(true)).containsExactly(HELD_REJECTION);

        router.send(encodeRoute(6, encodePath(LEAKER, 7)));
        assertThat(verifier.withdrawalCount).isOne();
        assertThat(reportStaleLog(false)).endsWith("-6 192.0.2.0/24");
    }

    /** A router that filters sends a released leak again, without the tag of its filter. */
    @Test
    void repetitionOfAReleasedLeakIsNoWithdrawal() {
        exchange(router, LEAK);
        reportStaleLog(true);
        reportStaleLog(false);

        router.send(LEAK);
        router.send(encodeRoute(6, encodePath(LEAKER, 64500) + encodeCommunities(1, 2, 3)));

        assertThat(verifier.withdrawalCount).isZero();
    }

    @Test
    void freshResultOverridesAnotherNodesHoldButNotItsProof() {
        assertThat(exchange(router, ROUTE + encodeRelayedRejection(false))).isEmpty();

        assertThat(exchange(router, encodeRelayedRejection(true))).containsExactly(ALTERNATIVE);

        assertThat(exchange(router, encodeRelayedRejection(false))).containsExactly("-5 192.0.2.0/24");
        exchange(router, encodeRelayedRejection(true));
        assertThat(exchange(router, encodeWithdrawal(9))).containsExactly("-5 192.0.2.0/24");
    }

    @Test
    void nodeWithoutAFreshResultOverridesNoHold() {
        router.send(ROUTE + encodeRelayedRejection(true));
        assertThat(reportStaleLog(false)).isEmpty();
        assertThat(exchange(router, "")).containsExactly(ALTERNATIVE);

        assertThat(reportStaleLog(false)).containsExactly("-5 192.0.2.0/24");
    }
}
