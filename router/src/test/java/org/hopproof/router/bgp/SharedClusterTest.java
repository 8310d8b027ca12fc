package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.util.List;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.junit.jupiter.api.Test;

/** The sender has a valid route and a leak from its own neighbors. The receiver learns its routes over iBGP. */
class SharedClusterTest extends BgpSessionTestBase {
    private static final int SENDER_ID = 0x0A000001;
    private static final int CLUSTER_ID = 0x0A090909;
    private static final int LOCAL_AS = 0xFFFFFF03;
    private static final int NO_ADVERTISE = 0xFFFFFF02;

    private final TestRouter sender = establish(ALL, ALL);
    private final TestRouter receiver = establishReceiver();

    private TestRouter establishReceiver() {
        TestRouter router = new TestRouter(new BgpSession(settings, configuredRouter, createState()));
        OpenMessage open = createOpen(ASN, ALL, ALL);
        open.routerId = SENDER_ID + 1;
        exchange(router, encodeOpen(open) + KEEPALIVE);
        return router;
    }

    private static String encodeReflection(int originatorId, int... clusterIds) {
        return encodeAttribute(0x80, 9, encodeInts(originatorId)) + encodeAttribute(0x80, 10, encodeInts(clusterIds));
    }

    /** Returns what the sender gets once it has relayed its rejection with {@code community}. */
    private List<String> relayRejection(int originatorId, int senderClusterId, int community) {
        exchange(receiver, encodeRoute(5, encodePath(64501, 64500) + encodeReflection(originatorId, CLUSTER_ID)));
        assertThat(exchange(sender, ROUTE + LEAK)).containsExactly(ALTERNATIVE, REJECTION);
        exchange(receiver, encodeWithdrawal(5));
        return exchange(
                sender,
                encodeRoute(
                        9,
                        ORIGIN
                                + NEXT_HOP
                                + encodeAttribute(0x40, 2, "")
                                + encodeAttribute(0xC0, 8, encodeInts(community))
                                + encodeReflection(0xC0000008, senderClusterId, ~SENDER_ID)
                                + encodeCommunities(ASN, 7910, 1, ASN, 7908, 2)));
    }

    @Test
    void aPrefixKeepsItsLeakOnlyWhileTheReceiverWouldHaveNoRoute() {
        assertThat(relayRejection(SENDER_ID, CLUSTER_ID, LOCAL_AS))
                .containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
        assertThat(listActions()).containsExactly(Action.WOULD_REJECT);
        assertThat(exchange(
                        receiver, encodeRoute(6, encodePath(LEAKER, 64500) + encodeReflection(SENDER_ID, CLUSTER_ID))))
                .isEmpty();
        assertThat(states.get(1).listRejectedRoutes(0, 1).join().get(0).action())
                .isEqualTo(Action.WOULD_REJECT);

        assertThat(exchange(receiver, ROUTE)).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(sender.receiveMessages()).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(listActions()).containsExactly(Action.REJECTED);
    }

    @Test
    void aPrefixWithOnlyLeaksIsRejected() {
        relayRejection(SENDER_ID, CLUSTER_ID, LOCAL_AS);
        assertThat(exchange(sender, encodeWithdrawal(5))).containsExactly(REJECTION);
    }

    @Test
    void theEndOfTheReceiversSessionRestoresTheRejection() {
        relayRejection(SENDER_ID, CLUSTER_ID, LOCAL_AS);
        receiver.channel.close();
        assertThat(sender.receiveMessages()).containsExactly(ALTERNATIVE, REJECTION);
    }

    @Test
    void differentClusterIdsChangeNothing() {
        assertThat(relayRejection(SENDER_ID, CLUSTER_ID + 1, LOCAL_AS)).isEmpty();
    }

    @Test
    void aReceiverThatGetsNoRouteFromTheSenderChangesNothing() {
        assertThat(relayRejection(SENDER_ID + 2, CLUSTER_ID, LOCAL_AS)).isEmpty();
    }

    @Test
    void birdRoutersMayShareAClusterId() {
        assertThat(relayRejection(SENDER_ID, CLUSTER_ID, NO_ADVERTISE)).isEmpty();
    }
}
