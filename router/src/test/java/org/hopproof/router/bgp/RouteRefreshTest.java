package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import org.junit.jupiter.api.Test;

class RouteRefreshTest extends BgpSessionTestBase {
    private static final String BEGIN_IPV4 = encodeMessage(5, "0001 01 01");
    private static final String END_IPV4 = encodeMessage(5, "0001 02 01");

    private TestRouter establishWithLeak() {
        TestRouter router = establish(open -> open.hasEnhancedRouteRefresh = open.sendsEndOfRib = true);
        assertThat(exchange(router, ROUTE + LEAK + END_OF_RIB)).contains(ALTERNATIVE, REJECTION);
        return router;
    }

    @Test
    void purgesTheRoutesThatARefreshOmits() {
        TestRouter router = establishWithLeak();
        assertThat(exchange(router, BEGIN_IPV4)).isEmpty();
        assertThat(exchange(router, ROUTE + END_IPV4)).containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void keepsRepeatedRoutesAndThoseOfTheOtherFamily() {
        TestRouter router = establishWithLeak();
        exchange(router, encodeMessage(5, "0002 01 01") + encodeMessage(5, "0002 02 01") + END_IPV4);
        assertThat(verifier.getWatchedRoutes()).hasSize(2);
        exchange(router, BEGIN_IPV4 + ROUTE + LEAK + END_IPV4);
        assertThat(verifier.getWatchedRoutes()).hasSize(2);
    }

    @Test
    void marksTheStartAndTheEndOfItsOwnRefresh() {
        TestRouter router = establishWithLeak();
        assertThat(exchange(router, encodeMessage(5, "0001 00 01")))
                .containsExactly("type 5", ALTERNATIVE, REJECTION, "type 5");
        assertThat(router.receivedHex).startsWith(BEGIN_IPV4.replace(" ", "")).endsWith(END_IPV4.replace(" ", ""));
    }
}
