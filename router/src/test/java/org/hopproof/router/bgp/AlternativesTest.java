package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class AlternativesTest extends BgpSessionTestBase {
    private static final String UNREACHABLE = encodeCommunities(ASN, 7909, 4);

    private static String encodeDiscriminator(int value) {
        return encodeAttribute(0x80, 4, encodeInts(value));
    }

    /** Returns the path identifiers of the copies that a leak causes beside routes with the identifiers 1 and 2. */
    private List<String> listCopies(String firstAttributes, String secondAttributes) {
        return exchange(establish(ALL, ALL), encodeRoute(1, firstAttributes) + encodeRoute(2, secondAttributes) + LEAK)
                .stream()
                .filter(line -> !line.equals(REJECTION))
                .map(line -> line.substring(0, 2))
                .toList();
    }

    @Test
    void anUnresolvableRouteDoesNotExcludeOneWithAHigherDiscriminator() {
        String path = encodePath(64501, 64500);
        assertThat(listCopies(
                        path + encodeDiscriminator(20), path + encodeDiscriminator(10) + REFLECTION + UNREACHABLE))
                .containsExactly("+1");
    }

    @Test
    void anUnresolvableEbgpRouteDoesNotExcludeAnIbgpRoute() {
        assertThat(listCopies(encodePath(7) + UNREACHABLE, encodePath(8, 7) + REFLECTION))
                .contains("+2");
    }

    @Test
    void aStaleRouteIsReturnedOnlyIfNoOtherIsUsable() {
        for (String stale : List.of(encodeAttribute(0xC0, 8, "ffff0006"), encodeCommunities(ASN, 7909, 6))) {
            assertThat(listCopies(encodePath(7) + stale, encodePath(8, 7) + REFLECTION))
                    .containsExactly("+2");
            assertThat(listCopies(encodePath(7) + stale, encodePath(8) + UNREACHABLE))
                    .contains("+1");
            configuredRouter = verifier.createRouter(settings, memory);
        }
    }

    @Test
    void anIpv6RejectionHasTheNodesAddressAndNotTheLeakersNextHop() {
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(
                        router,
                        encodeUpdate("", encodePath(LEAKER) + encodeIpv6Announcement("00000001" + IPV6_PREFIX), "")))
                .containsExactly("+1 2001:db8::/32 [64510, 7908, 2]");
        assertThat(router.receivedHex)
                .contains("00".repeat(10) + "ffffc0000202")
                .doesNotContain(IPV6_NEXT_HOP.replace(" ", ""));
    }

    @Test
    void anEbgpRouteWithAnIpv4MappedNextHopIsAnAlternativeOnlyWithAnAlias() {
        String reachability = encodeAttribute(
                0x80, 14, "0002 01 10" + "00".repeat(10) + "ffffc6336409" + "00" + "00000001" + IPV6_PREFIX);
        String leak = encodeUpdate("", encodePath(LEAKER) + encodeIpv6Announcement("00000002" + IPV6_PREFIX), "");
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, encodeUpdate("", encodePath(7) + reachability, "") + leak))
                .containsExactly("+2 2001:db8::/32 [64510, 7908, 2]");
        assertThat(exchange(
                        router, encodeUpdate("", encodePath(7) + reachability + encodeCommunities(ASN, 9236, 10), "")))
                .containsExactly("+1 2001:db8::/32 7 [64510, 9236, 10, 64510, 7908, 5]");
    }

    @Test
    void theNetworksOwnAggregateIsNotVerifiedAndIsAnAlternative() {
        String aggregate = ORIGIN
                + NEXT_HOP
                + encodeAttribute(0x40, 2, encodeSegment(1, 7, 8))
                + REFLECTION
                + encodeCommunities(ASN, 7909, 7);
        TestRouter router = establish(ALL, ALL);
        router.send(encodeRoute(1, aggregate));
        assertThat(verifier.announcements).isEmpty();
        assertThat(exchange(router, LEAK)).map(line -> line.substring(0, 2)).containsExactly("+1", "+6");
    }

    @Test
    void aRouteFromAnotherConfederationMemberRanksAsInternalAndKeepsItsNextHop() {
        String memberRoute = ORIGIN
                + NEXT_HOP
                + encodeAttribute(0x40, 2, encodeSegment(3, 65002) + encodeSegment(2, 7))
                + encodeCommunities(ASN, 9236, 10);
        assertThat(listCopies(memberRoute, encodePath(8))).containsExactly("+2");
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, encodeRoute(1, memberRoute) + LEAK))
                .containsExactly("+1 192.0.2.0/24 7 [64510, 9236, 10, 64510, 7908, 5]", REJECTION);
        assertThat(router.receivedHex).doesNotContain("fd007908");
    }

    @Test
    void anotherMembersRouteExcludesAnEqualIbgpRoute() {
        String memberRoute =
                ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, encodeSegment(3, 65002) + encodeSegment(2, 7));
        assertThat(listCopies(memberRoute, memberRoute + REFLECTION)).containsExactly("+1");
        TestRouter frr = establish(open -> open.hasHostname = true);
        frr.receiveMessages();
        assertThat(exchange(frr, encodeRoute(1, memberRoute) + encodeRoute(2, memberRoute + REFLECTION) + LEAK))
                .containsExactly("+1 192.0.2.0/24 7 [64510, 7908, 5]", REJECTION);
        String preference = encodeAttribute(0x40, 5, encodeInts(200));
        assertThat(exchange(frr, encodeRoute(2, memberRoute + preference + REFLECTION)))
                .contains("+2 192.0.2.0/24 7 [64510, 7908, 6]");
    }

    @Test
    void anIbgpRouteNeverUsesAnAliasWhichMayBeAnotherRouters() {
        String attributes =
                ORIGIN + encodeAttribute(0x40, 2, encodeSegment(2, 7)) + REFLECTION + encodeCommunities(ASN, 9236, 10);
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, encodeRoute(1, attributes + NEXT_HOP) + LEAK))
                .hasSize(2);
        assertThat(router.receivedHex).doesNotContain("fd007908");
        assertThat(exchange(router, encodeRoute(1, attributes + encodeAttribute(0x40, 3, "c0000008"))))
                .containsExactly("-1 192.0.2.0/24");
    }

    @Test
    void aRejectionHasTheDiscriminatorOfItsLeak() {
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, encodeRoute(6, encodePath(LEAKER) + encodeDiscriminator(10))))
                .containsExactly(REJECTION);
        assertThat(router.receivedHex).contains("8004040000000a");
    }

    @Test
    void anIpv6RejectionKeepsTheReceivedNextHopIfTheNodeListensOnLoopback() {
        byte[] received = decodeHex("20010db8" + "00".repeat(11) + "01");
        NextHops nextHops = new NextHops(InetAddress.getLoopbackAddress(), InetAddress.getLoopbackAddress());
        assertThat(nextHops.getRejectionNextHop(Family.IPV6, received)).isEqualTo(received);
    }

    @Test
    void aLoopbackListenerSendsARejectionWithEachNextHopAndWithdrawsBoth() {
        OpenMessage open = createOpen(ASN, ALL, ALL);
        open.hasHostname = true;
        TestRouter router = new TestRouter(new BgpSession(settings, configuredRouter, state), "127.0.0.1");
        exchange(router, encodeOpen(open) + KEEPALIVE);
        String secondId = Integer.toString(6 ^ Integer.MIN_VALUE);
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION, REJECTION.replace("+6", "+" + secondId));
        assertThat(router.receivedHex).contains("400304c0000008", NEXT_HOP.replace(" ", ""));
        assertThat(exchange(router, encodeWithdrawal(6)))
                .containsExactly("-6 192.0.2.0/24", "-" + secondId + " 192.0.2.0/24");

        exchange(router, LEAK + encodeRoute(7, encodePath(LEAKER)));
        assertThat(exchange(router, encodeRoute(6, encodePath(7))))
                .endsWith("+6 192.0.2.0/24 7 [64510, 7908, 5]", "-" + secondId + " 192.0.2.0/24");

        exchange(router, encodeUpdate("", encodePath(LEAKER) + encodeIpv6Announcement("00000001" + IPV6_PREFIX), ""));
        assertThat(router.receivedHex).contains("00".repeat(10) + "ffffc0000008", IPV6_NEXT_HOP.replace(" ", ""));
    }

    @Test
    void anIbgpRouteWithoutAUsableNextHopTakesItsSessionsAlias() {
        String attributes = ORIGIN
                + encodeAttribute(0x40, 2, encodeSegment(2, 7))
                + REFLECTION
                + encodeCommunities(ASN, 7909, 1007);
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, encodeRoute(1, attributes + NEXT_HOP) + LEAK))
                .hasSize(2);
        assertThat(router.receivedHex).doesNotContain("fd007908");
        assertThat(exchange(router, encodeRoute(1, attributes + encodeAttribute(0x40, 3, "c0000008"))))
                .containsExactly("+1 192.0.2.0/24 7 [64510, 7909, 1007, 64510, 7908, 6]");
        assertThat(router.receivedHex).contains("fd007908" + "00".repeat(11) + "07");
    }

    /** Returns a router whose prefix has a valid route at another router. */
    private TestRouter establishBesideValidRoute() {
        TestRouter other = new TestRouter(new BgpSession(settings, configuredRouter, createState()));
        exchange(other, encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE + ROUTE);
        return establish(ALL, ALL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRouteAtOneOfManyRoutersDefersARejectionUntilItsWithdrawalOrTheEndOfItsSession(boolean isWithdrawn) {
        for (int count = 0; count < NetworkRouters.MAX_UNFILTERED_COUNT; count++) {
            exchange(
                    new TestRouter(new BgpSession(settings, verifier.createRouter(settings, memory), createState())),
                    encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE);
        }
        TestRouter other = new TestRouter(new BgpSession(settings, configuredRouter, createState()));
        exchange(other, encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE + ROUTE);
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, LEAK)).isEmpty();
        exchange(router, encodeWithdrawal(6));
        Update prefix = new Update();
        PrefixText.parse("192.0.2.0/24", prefix);
        assertThat(networkRouters.mayHavePrefix(prefix)).isTrue();

        other.send(isWithdrawn ? encodeWithdrawal(5) : encodeMessage(3, "0602"));
        assertThat(networkRouters.mayHavePrefix(prefix)).isFalse();
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
    }

    @Test
    void theEndOfReportOnlyWaitsForAnotherRoutersRoute() {
        TestRouter router = establishBesideValidRoute();
        applyRules(router, Mode.REPORT_ONLY, 9);
        exchange(router, LEAK);
        assertThat(applyRules(router, Mode.ENFORCE, 9)).isEmpty();
        assertThat(exchange(router, ROUTE)).containsExactly(ALTERNATIVE, REJECTION);
    }

    @Test
    void aPrefixOverTheLimitStaysCountedAndThenWaitsForAnotherRoutersRoute() {
        TestRouter router = establishBesideValidRoute();
        applyRules(router, Mode.REPORT_ONLY, 1);
        exchange(router, LEAK + encodeUpdate("", encodePath(LEAKER), "00000007" + OTHER_PREFIX));
        assertThat(applyRules(router, Mode.ENFORCE, 1)).isEmpty();
        assertThat(listActions()).containsExactly(Action.OVER_LIMIT, Action.OVER_LIMIT);
        assertThat(applyRules(router, Mode.ENFORCE, 9)).containsExactly("+7 203.0.113.0/24 [64510, 7908, 2]");
    }

    /** A rejection that depends on another router's routes changes those routes, and so oscillates. */
    @Test
    void aRejectionStaysWhenAnotherFrrRouterSharesTheClusterId() {
        TestRouter sender = establish(ALL, ALL);
        TestRouter receiver = new TestRouter(new BgpSession(settings, configuredRouter, createState()));
        OpenMessage open = createOpen(ASN, ALL, ALL);
        int senderId = open.routerId++;
        exchange(receiver, encodeOpen(open) + KEEPALIVE);
        String reflection = encodeAttribute(0x80, 9, encodeInts(senderId)) + encodeAttribute(0x80, 10, "0a090909");
        exchange(receiver, encodeRoute(5, encodePath(64501, 64500) + reflection) + encodeWithdrawal(5));
        assertThat(exchange(sender, ROUTE + LEAK)).containsExactly(ALTERNATIVE, REJECTION);
        String relayedRejection = ORIGIN
                + NEXT_HOP
                + encodeAttribute(0x40, 2, "")
                + encodeAttribute(0x80, 9, "c0000008")
                + encodeAttribute(0x80, 10, encodeInts(0x0A090909, ~senderId))
                + encodeCommunities(ASN, 7910, 1, ASN, 7908, 2);
        assertThat(exchange(sender, encodeRoute(9, relayedRejection))).isEmpty();
    }

    @Test
    void warnsOfACopyWhoseNextHopIsOffTheLinks() {
        Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
        verifier.log = new SubstituteLogger("router", events, false);
        configuredRouter = verifier.createRouter(settings, memory);
        String attributes = encodePath(7) + encodeCommunities(ASN, 7909, 9);
        TestRouter router = establish(ALL, ALL);
        exchange(router, encodeRoute(1, attributes + REFLECTION) + LEAK);
        assertThat(events).noneMatch(event -> event.getLevel() == Level.WARN);
        exchange(router, encodeRoute(1, attributes));
        assertThat(events)
                .anyMatch(event -> Arrays.toString(event.getArgumentArray()).contains("next hop alias"));
    }

    @Test
    void aRouterInGracefulShutdownGetsAnotherRoutersRoute() {
        String preference = encodeAttribute(0x40, 5, encodeInts(0));
        String drained = preference + encodeAttribute(0xC0, 8, "ffff0000");
        assertThat(listCopies(encodePath(7) + drained, encodePath(8, 7) + preference + REFLECTION))
                .containsExactly("+2");
        assertThat(listCopies(encodePath(7) + drained, encodePath(8) + drained + REFLECTION))
                .containsExactly("+1");
    }

    /** OpenBGPD adds the attribute to its eBGP routes toward a reflector's client. */
    @ParameterizedTest
    @ValueSource(ints = {0x0A000001, 0xF0000001})
    void aCopyNeverHasTheRoutersOwnOriginatorId(int routerId) {
        String originator = encodeAttribute(0x80, 9, encodeInts(routerId));
        String reflection = originator + encodeAttribute(0x80, 10, encodeInts(routerId));
        TestRouter router = establish(open -> open.routerId = routerId);
        router.receiveMessages();

        assertThat(exchange(router, encodeRoute(5, encodePath(64501, 64500) + reflection) + LEAK))
                .containsExactly(ALTERNATIVE, REJECTION);

        assertThat(router.receivedHex).doesNotContain(originator.replace(" ", ""));
    }
}
