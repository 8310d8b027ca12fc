package org.hopproof.gateway.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.gateway.bgp.message.TestMessages.*;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.bgp.message.*;
import org.hopproof.gateway.format.PrefixText;
import org.hopproof.gateway.router.ManualVerifier;
import org.hopproof.gateway.router.RouterConnection;
import org.junit.jupiter.api.Test;

class BgpSessionTest {
    private static final int ASN = 64510;
    private static final int ALL = Family.ALL_MASK;
    private static final String KEEPALIVE = encodeMessage(4, "");
    private static final String ROUTE = encodeUpdate("", encodePath(64501, 64500), "00000005" + PREFIX);
    private static final String WITHDRAWAL = encodeUpdate("00000005" + PREFIX, "", "");

    private final ManualVerifier verifier = new ManualVerifier(null);
    private final RouterState state = new RouterState();
    private BgpSettings settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), null, null);

    /** The router's end of a session. */
    private final class Router {
        final EmbeddedChannel channel =
                new EmbeddedChannel(new BgpSession(settings, InetAddress.getLoopbackAddress(), verifier, state));
        String lastMessageHex = "";

        Router(byte[] stream) {
            channel.writeInbound(Unpooled.wrappedBuffer(stream));
        }

        Router(OpenMessage open) {
            this(decodeHex(encodeOpen(open) + KEEPALIVE));
        }

        Router(int sendFamilies, int receiveFamilies) {
            this(createOpen(ASN, sendFamilies, receiveFamilies));
            assertThat(receiveMessages()).containsExactly("type 1", "type 4");
        }

        void send(String hex) {
            channel.writeInbound(Unpooled.wrappedBuffer(decodeHex(hex)));
        }

        void setWritable(boolean isWritable) {
            channel.unsafe().outboundBuffer().setUserDefinedWritability(1, isWritable);
            channel.runPendingTasks();
        }

        List<String> receiveMessages() {
            channel.runPendingTasks();
            List<String> lines = new ArrayList<>();
            for (ByteBuf output = channel.readOutbound(); output != null; output = channel.readOutbound()) {
                lastMessageHex = ByteBufUtil.hexDump(output);
                ByteReader input =
                        new ByteReader().wrap("output", ByteBufUtil.getBytes(output), output.readableBytes());
                output.release();
                while (input.hasRemaining()) {
                    ByteReader body = new ByteReader();
                    int type = MessageHeader.readMessage(input, body);
                    if (type == MessageHeader.UPDATE) {
                        describeUpdate(body, lines);
                    } else if (type == MessageHeader.NOTIFICATION) {
                        lines.add("error " + body.readUnsignedByte() + "/" + body.readUnsignedByte());
                    } else {
                        lines.add("type " + type);
                    }
                }
            }
            return lines;
        }
    }

    private static void describeUpdate(ByteReader body, List<String> lines) {
        UpdateParser parser = new UpdateParser();
        parser.parseUpdate(body, new UpdateEncoding(true, ALL, true));
        assertThat(parser.getAttributeError()).isNull();
        Update route = parser.getRoute();
        while (parser.nextWithdrawal()) {
            lines.add("-" + parser.getPathId() + " " + PrefixText.format(route));
        }
        while (parser.nextAnnouncement()) {
            lines.add("+" + parser.getPathId() + " " + describeRoute(route) + " "
                    + Arrays.toString(Arrays.copyOf(route.communities, 3 * route.communityCount)));
        }
    }

    private static String describeReturnedRoute(int verdictCode) {
        return "+5 192.0.2.0/24 64501 64500 [64510, 7908, " + verdictCode + "]";
    }

    @Test
    void returnsARouteWithItsVerdictAndAgainOnEachChange() {
        Router router = new Router(ALL, ALL);
        router.send(ROUTE);
        assertThat(router.receiveMessages()).isEmpty();
        verifier.reportVerdicts(Verdict.VALID);
        verifier.reportVerdicts(Verdict.INVALID);
        verifier.reportVerdicts(Verdict.UNKNOWN);
        router.send(WITHDRAWAL);
        assertThat(router.receiveMessages())
                .containsExactly(
                        describeReturnedRoute(1),
                        describeReturnedRoute(2),
                        describeReturnedRoute(3),
                        "-5 192.0.2.0/24");
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void marksOnlyARefusedPathAsMalformed() {
        assertThat(RouterCommunities.encodeVerdict(Result.refuse(Reason.MALFORMED_PATH, null)))
                .isEqualTo(RouterCommunities.MALFORMED);
        assertThat(RouterCommunities.encodeVerdict(Result.refuse(Reason.OVERLOADED, null)))
                .isEqualTo(RouterCommunities.UNKNOWN);
    }

    @Test
    void replacesForgedVerdictsAndPreservesOtherAttributes() {
        Router router = new Router(ALL, ALL);
        String communities = encodeCommunities(ASN, 7908, 1, 64500, 7908, 1, ASN, 9234, 3);
        router.send(encodeUpdate(
                "",
                encodePath(64501) + communities + "e06302beef" + encodeIpv6Announcement("00000001" + IPV6_PREFIX),
                ""));
        verifier.reportVerdicts(Verdict.INVALID);
        assertThat(router.receiveMessages())
                .containsExactly("+1 2001:db8::/32 64501 [64500, 7908, 1, 64510, 9234, 3, 64510, 7908, 2]");
        assertThat(router.lastMessageHex).contains("e06302beef", IPV6_NEXT_HOP.replace(" ", ""));
        assertThat(verifier.announcements.get(0).role).isEqualTo(Role.CUSTOMER);
        assertThat(verifier.announcements.get(0).communityCount).isEqualTo(3);
    }

    @Test
    void ignoresContradictoryRoleCommunities() {
        new Router(ALL, ALL)
                .send(encodeUpdate(
                        "", encodePath(7) + encodeCommunities(ASN, 9234, 0, ASN, 9234, 3), "00000001" + PREFIX));
        assertThat(verifier.announcements.get(0).role).isEqualTo(Role.UNSPECIFIED);
    }

    @Test
    void withdrawsARouteThatBecomesInternalMalformedOrReflected() {
        Router router = new Router(ALL, ALL);
        String confederationPath = ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, encodeSegment(3, 65001));
        String clusterList = encodeAttribute(0x80, 10, encodeInts(1, ~0x0A000001));
        for (String attributes :
                List.of(encodePath(), confederationPath, encodePath(7) + "c02001ff", encodePath(7) + clusterList)) {
            router.send(ROUTE);
            verifier.reportVerdicts(Verdict.VALID);
            router.send(encodeUpdate("", attributes, "00000005" + PREFIX));
            assertThat(router.receiveMessages()).containsExactly(describeReturnedRoute(1), "-5 192.0.2.0/24");
            assertThat(verifier.getWatchedRoutes()).isEmpty();
        }
    }

    @Test
    void returnsARejectionEvenWhenTheRouteFillsTheMessage() {
        Router router = new Router(ALL, ALL);
        router.send(
                encodeUpdate("", encodePath(7) + encodeAttribute(0xC0, 99, "00".repeat(4035)), "00000005" + PREFIX));
        verifier.reportVerdicts(Verdict.INVALID);
        verifier.reportVerdicts(Verdict.VALID);
        assertThat(router.receiveMessages()).containsExactly("+5 192.0.2.0/24 [64510, 7908, 2]", "-5 192.0.2.0/24");
    }

    @Test
    void sendsASlowRouterOnlyTheLatestState() {
        Router router = new Router(ALL, ALL);
        router.setWritable(false);
        router.send(ROUTE + encodeUpdate("", encodePath(7), "00000006" + OTHER_PREFIX));
        verifier.reportVerdicts(Verdict.VALID);
        verifier.reportVerdicts(Verdict.INVALID);
        router.send(encodeUpdate("00000006" + OTHER_PREFIX, "", ""));
        router.setWritable(true);
        assertThat(router.receiveMessages()).containsExactly(describeReturnedRoute(2));
    }

    @Test
    void neverReturnsAReplacedRouteWithTheOldVerdict() {
        Router router = new Router(ALL, ALL);
        router.setWritable(false);
        router.send(encodeUpdate("", encodePath(7), "00000005" + PREFIX));
        verifier.reportVerdicts(Verdict.VALID);
        router.send(ROUTE);
        router.setWritable(true);
        assertThat(router.receiveMessages()).isEmpty();
        verifier.reportVerdicts(Verdict.VALID);
        assertThat(router.receiveMessages()).containsExactly(describeReturnedRoute(1));
    }

    @Test
    void returnsRoutesOnASecondSessionWhenItConnectsOrAsksForARefresh() {
        Router candidates = new Router(ALL, 0);
        candidates.send(ROUTE);
        verifier.reportVerdicts(Verdict.VALID);
        Router verdicts = new Router(createOpen(ASN, 0, ALL));
        verdicts.send(encodeMessage(5, "0001 00 01"));
        assertThat(verdicts.receiveMessages())
                .containsExactly("type 1", "type 4", describeReturnedRoute(1), describeReturnedRoute(1));
        assertThat(candidates.receiveMessages()).isEmpty();

        candidates.channel.close();
        assertThat(verdicts.receiveMessages()).containsExactly("error 6/4");
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void replacesTheSessionOfARouterThatReconnects() {
        Router oldSession = new Router(ALL, ALL);
        oldSession.send(encodeUpdate("", encodePath(7), "00000006" + OTHER_PREFIX));
        Router newSession = new Router(ALL, ALL);
        newSession.send(ROUTE);
        verifier.reportVerdicts(Verdict.VALID);
        assertThat(oldSession.receiveMessages()).containsExactly("error 6/4");
        assertThat(newSession.receiveMessages()).containsExactly(describeReturnedRoute(1));
    }

    @Test
    void stopsReadingWhileTooManyRoutesAwaitAVerdict() {
        Router router = new Router(ALL, ALL);
        int limit = RouterConnection.MAX_PENDING_ROUTES / RouterConnection.NEW_PATH_WEIGHT;
        StringBuilder table = new StringBuilder();
        for (int pathId = 0; pathId < limit + 10; pathId++) {
            table.append(encodeUpdate("", encodePath(7, 100 + pathId), encodeInts(pathId) + PREFIX));
        }
        router.send(table.toString());
        assertThat(verifier.announcements).hasSize(limit);
        assertThat(router.channel.config().isAutoRead()).isFalse();

        verifier.reportVerdicts(Verdict.VALID);
        assertThat(router.receiveMessages()).hasSize(limit);
        assertThat(verifier.announcements).hasSize(limit + 10);
        assertThat(router.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void endsTheSessionPastTheRouteLimit() {
        settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), 1, null);
        Router router = new Router(ALL, ALL);
        router.send(ROUTE + WITHDRAWAL + ROUTE);
        assertThat(router.receiveMessages()).isEmpty();
        router.send(encodeUpdate("", encodePath(7), "00000006" + PREFIX));
        assertThat(router.receiveMessages()).containsExactly("error 6/1");
    }

    @Test
    void peersAsAConfederationMemberButMarksRoutesWithTheNetworksAsn() {
        settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), null, 65001L);
        Router router = new Router(createOpen(65001, ALL, ALL));
        router.send(ROUTE);
        verifier.reportVerdicts(Verdict.VALID);
        assertThat(router.receiveMessages()).endsWith(describeReturnedRoute(1));
    }

    private void assertOpenIsRefused(Consumer<OpenMessage> change, String expectedError) {
        OpenMessage open = createOpen(ASN, ALL, ALL);
        change.accept(open);
        assertThat(new Router(open).receiveMessages()).containsExactly("type 1", expectedError);
    }

    @Test
    void refusesUnusableOpenMessages() {
        assertOpenIsRefused(open -> open.version = 3, "error 2/1");
        assertOpenIsRefused(open -> open.asn = 64511, "error 2/2");
        assertOpenIsRefused(open -> open.routerId = 0, "error 2/3");
        assertOpenIsRefused(open -> open.holdSeconds = 2, "error 2/6");
        assertOpenIsRefused(open -> open.hasFourByteAsns = false, "error 2/7");
        assertOpenIsRefused(open -> open.addPathSendFamilies = open.addPathReceiveFamilies = 0, "error 2/7");
    }

    @Test
    void sendsKeepalivesAndEndsASilentSession() {
        Router router = new Router(ALL, ALL);
        router.channel.advanceTimeBy(11, TimeUnit.SECONDS);
        assertThat(router.receiveMessages()).startsWith("type 4");
        router.channel.advanceTimeBy(20, TimeUnit.SECONDS);
        assertThat(router.receiveMessages()).endsWith("error 4/0");
    }

    @Test
    void answersEveryMutatedStreamWithANotificationOrKeepsTheSession() {
        byte[] stream = decodeHex(encodeOpen(createOpen(ASN, ALL, ALL))
                + KEEPALIVE
                + ROUTE
                + encodeUpdate(
                        "",
                        encodePath(7) + encodeCommunities(1, 2, 3) + encodeIpv6Announcement("00000001" + IPV6_PREFIX),
                        "")
                + WITHDRAWAL);
        Random random = new Random(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            byte[] mutant = mutateBytes(stream, random);
            Router router = new Router(mutant);
            verifier.reportVerdicts(Verdict.VALID);
            List<String> messages = router.receiveMessages();
            if (!router.channel.isOpen() && !messages.get(messages.size() - 1).startsWith("error")) {
                assertThat(ByteBufUtil.hexDump(mutant))
                        .as("a NOTIFICATION from the router")
                        .containsPattern("f{32}....03");
            }
            router.channel.close();
            assertThat(verifier.getWatchedRoutes()).isEmpty();
        }
    }
}
