package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;
import static org.hopproof.router.bgp.FibSuppressionDetector.BACKOFF_FACTOR;
import static org.hopproof.router.bgp.FibSuppressionDetector.FIRST_TIMEOUT_KEEPALIVES;
import static org.hopproof.router.bgp.FibSuppressionDetector.PROBE_DELAY_KEEPALIVES;

import java.util.List;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.junit.jupiter.api.Test;

class FibSuppressionTest extends BgpSessionTestBase {
    private static final String BEGIN_IPV4 = encodeMessage(5, "0001 01 01");
    private static final String END_IPV4 = encodeMessage(5, "0001 02 01");
    private static final String ECHO = encodeRoute(
            9,
            ORIGIN
                    + NEXT_HOP
                    + encodeAttribute(0x40, 2, "")
                    + encodeAttribute(0x80, 10, encodeInts(1, ~createOpen(ASN, ALL, ALL).routerId))
                    + encodeCommunities(ASN, 7910, 1, ASN, 7908, 2));

    private TestRouter establishWithLeak(boolean hasHostname) {
        TestRouter router = establish(open -> {
            open.hasEnhancedRouteRefresh = open.sendsEndOfRib = true;
            open.hasHostname = hasHostname;
        });
        assertThat(exchange(router, LEAK + END_OF_RIB)).contains(REJECTION);
        return router;
    }

    private List<String> sendKeepalives(TestRouter router, int count) {
        return exchange(router, KEEPALIVE.repeat(count));
    }

    private TestRouter establishUntilProbe() {
        TestRouter router = establishWithLeak(true);
        // FRR 8 sends the first version of a rejection back despite the option.
        exchange(router, ECHO);
        assertThat(sendKeepalives(router, PROBE_DELAY_KEEPALIVES)).containsExactly(REJECTION);
        return router;
    }

    @Test
    void aPrefixWithOnlyLeaksKeepsThemOnceARefreshHasOmittedOne() {
        TestRouter router = establishUntilProbe();
        assertThat(sendKeepalives(router, FIRST_TIMEOUT_KEEPALIVES)).containsExactly("type 5");
        assertThat(exchange(router, BEGIN_IPV4 + END_IPV4)).containsExactly("-6 192.0.2.0/24");
        assertThat(state.getStatus().suppressesFibPending()).isTrue();

        assertThat(exchange(router, LEAK)).isEmpty();
        assertThat(listActions()).containsExactly(Action.WOULD_REJECT);
        assertThat(exchange(router, ROUTE)).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(listActions()).containsExactly(Action.REJECTED);
        assertThat(exchange(router, encodeWithdrawal(5))).containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
    }

    @Test
    void aRouterThatEchoesTheProbeGetsNothingFurther() {
        TestRouter router = establishUntilProbe();
        exchange(router, ECHO);
        assertThat(sendKeepalives(router, 1000)).isEmpty();
    }

    @Test
    void aRouterThatRepeatsTheLeakKeepsItsRejectionAndIsRefreshedEverLessOften() {
        TestRouter router = establishUntilProbe();
        sendKeepalives(router, FIRST_TIMEOUT_KEEPALIVES);
        assertThat(exchange(router, BEGIN_IPV4 + LEAK + END_IPV4)).doesNotContain("-6 192.0.2.0/24");
        assertThat(sendKeepalives(router, BACKOFF_FACTOR * FIRST_TIMEOUT_KEEPALIVES))
                .containsExactly("type 5");
        assertThat(listActions()).containsExactly(Action.REJECTED);
    }

    @Test
    void aLeakThatIsWithdrawnDuringTheRefreshIsNoProof() {
        TestRouter router = establishUntilProbe();
        sendKeepalives(router, FIRST_TIMEOUT_KEEPALIVES);
        exchange(router, BEGIN_IPV4 + encodeWithdrawal(6) + END_IPV4);
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
    }

    @Test
    void aRouterWithoutAHostnameIsNotProbed() {
        assertThat(sendKeepalives(establishWithLeak(false), 1000)).isEmpty();
    }
}
