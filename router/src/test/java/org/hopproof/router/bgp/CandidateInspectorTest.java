package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;
import static org.hopproof.router.facts.FilteringRouter.ACCEPTED;
import static org.hopproof.router.facts.FilteringRouter.ACCEPTED_OVER_IBGP;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.junit.jupiter.api.Test;

class CandidateInspectorTest extends BgpSessionTestBase {
    @Test
    void distinguishesALeakThatTheRouterHasLearnedOverIbgp() {
        Update leak = Update.of(Role.UNSPECIFIED, LEAKER, 64500);
        PrefixText.parse("192.0.2.0/24", leak);
        TestRouter router = establish(ALL, 0);
        exchange(router, encodeRoute(7, encodePath(LEAKER, 64500) + REFLECTION));
        assertThat(state.createInspector(ASN).inspectLeak(leak)).isEqualTo(ACCEPTED_OVER_IBGP);
        exchange(router, LEAK);
        assertThat(state.createInspector(ASN).inspectLeak(leak)).isEqualTo(ACCEPTED_OVER_IBGP | ACCEPTED);
    }
}
