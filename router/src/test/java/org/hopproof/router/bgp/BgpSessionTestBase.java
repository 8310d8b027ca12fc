package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.ManualVerifier;
import org.hopproof.router.session.RouterMemory;

/** One router's sessions on embedded channels, with a verifier that the test controls. */
abstract class BgpSessionTestBase {
    static final int ASN = 64510;
    static final int ALL = Family.ALL_MASK;

    /** {@link #reportVerdicts} finds a leak in each path that starts with this AS. */
    static final int LEAKER = 666;

    static final String KEEPALIVE = encodeMessage(4, "");
    static final String END_OF_RIB = encodeUpdate("", "", "");
    static final String ROUTE = encodeRoute(5, encodePath(64501, 64500));
    static final String LEAK = encodeRoute(6, encodePath(LEAKER, 64500));
    static final String ALTERNATIVE = "+5 192.0.2.0/24 64501 64500 [64510, 7908, 5]";
    static final String REJECTION = "+6 192.0.2.0/24 [64510, 7908, 2]";

    /** The ORIGINATOR_ID and CLUSTER_LIST of a route that the router learned over iBGP. */
    static final String REFLECTION = encodeAttribute(0x80, 9, "0a000002") + encodeAttribute(0x80, 10, "0a000001");

    final ManualVerifier verifier = new ManualVerifier();
    final NetworkRouters networkRouters = new NetworkRouters();
    final RouterState state = createState();
    final RouterMemory memory = new RouterMemory(16 << 20);
    BgpSettings settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), null, null);
    ConfiguredRouter configuredRouter = verifier.createRouter(settings, memory);

    RouterState createState() {
        return new RouterState(
                InetAddress.getLoopbackAddress(), EnforcementRules.DEFAULT, verifier.getEventLoop(), networkRouters);
    }

    static String encodeRoute(int pathId, String attributes) {
        return encodeUpdate("", attributes, encodeInts(pathId) + PREFIX);
    }

    static String encodeWithdrawal(int pathId) {
        return encodeUpdate(encodeInts(pathId) + PREFIX, "", "");
    }

    static String describeVerdict(int code) {
        return "+5 192.0.2.0/24 64501 64500 [64510, 7908, " + code + "]";
    }

    TestRouter connect(String hex) {
        TestRouter router = new TestRouter(new BgpSession(settings, configuredRouter, state));
        router.send(hex);
        return router;
    }

    TestRouter establish(Consumer<OpenMessage> change) {
        OpenMessage open = createOpen(ASN, ALL, ALL);
        change.accept(open);
        return connect(encodeOpen(open) + KEEPALIVE);
    }

    TestRouter establish(int sendFamilies, int receiveFamilies) {
        TestRouter router = connect(encodeOpen(createOpen(ASN, sendFamilies, receiveFamilies)) + KEEPALIVE);
        assertThat(router.receiveMessages()).containsExactly("type 1", "type 4");
        return router;
    }

    void reportVerdicts() {
        verifier.reportVerdicts(
                route -> ManualVerifier.createResult(route.path[0] == LEAKER ? Verdict.INVALID : Verdict.VALID));
    }

    List<String> exchange(TestRouter router, String hex) {
        router.send(hex);
        reportVerdicts();
        return router.receiveMessages();
    }

    List<String> applyRules(TestRouter router, Mode mode, int maxUnroutedPrefixes, Exemption... exemptions) {
        state.applyRules(new EnforcementRules(mode, Map.of(), maxUnroutedPrefixes, List.of(exemptions)))
                .join();
        return router.receiveMessages();
    }

    List<Action> listActions() {
        return state.listRejectedRoutes(0, 10).join().stream()
                .map(RejectedRoute::action)
                .toList();
    }
}
