package org.hopproof.router.bmp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.TestMessages;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.ManualVerifier;
import org.hopproof.router.session.RouterMemory;
import org.junit.jupiter.api.Test;

class BmpSessionTest {
    private static final int ASN = 64510;
    private static final int CUSTOMER = 64502;
    private static final int POST_POLICY = 0x40;
    private static final String ROUTE = encodeUpdate("", encodePath(64501, 64500), PREFIX);

    private final ManualVerifier verifier = new ManualVerifier();
    private ConfiguredRouter router;
    private final EmbeddedChannel channel = new EmbeddedChannel(createSession());

    private BmpSession createSession() {
        BmpSettings settings = new BmpSettings(ASN, null, List.of("127.0.0.1"), null);
        router = verifier.createRouter(settings, RouterMemory.createForHeap());
        return new BmpSession(settings, asn -> asn == CUSTOMER, router);
    }

    /** The peer's address is derived from its ASN. */
    private static String encodePeerMessage(int type, int flags, int peerAsn, String content) {
        String body = "00%02x".formatted(flags) + encodeInts(0, 0, 0, 0, 0, peerAsn, peerAsn, 1, 0, 0) + content;
        return "03%08x%02x".formatted(6 + decodeHex(body).length, type) + body;
    }

    private static String encodePeerUp(int peerAsn, Role ownRole, Role peerRole, int addPathFamilies) {
        OpenMessage sent = createOpen(ASN, 0, Family.ALL_MASK);
        OpenMessage received = createOpen(peerAsn, addPathFamilies, 0);
        sent.role = ownRole;
        received.role = peerRole;
        return encodePeerMessage(3, 0, peerAsn, "00".repeat(20) + encodeOpen(sent) + encodeOpen(received));
    }

    private void send(String hex) {
        channel.writeInbound(Unpooled.wrappedBuffer(decodeHex(hex)));
    }

    private void sendUpdate(int flags, int peerAsn, String update) {
        send(encodePeerMessage(0, flags, peerAsn, update));
    }

    private Update getLastAnnouncement() {
        return verifier.announcements.get(verifier.announcements.size() - 1);
    }

    @Test
    void dropsRoutesOnWithdrawalPeerDownAndSessionEnd() {
        for (int peerAsn = 1; peerAsn <= 3; peerAsn++) {
            sendUpdate(0, peerAsn, encodeUpdate("", encodePath(peerAsn), PREFIX));
        }
        sendUpdate(0, 1, encodeUpdate(PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 2", "192.0.2.0/24 3");
        send(encodePeerMessage(2, 0, 2, "04"));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 3");
        channel.close();
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void keepsAPrefixReadableUntilTheVerifierHasAppliedItsWithdrawal() {
        sendUpdate(0, 64501, ROUTE);
        List<Runnable> tasks = new ArrayList<>();
        verifier.deferredTasks = tasks;
        sendUpdate(0, 64501, encodeUpdate(PREFIX, "", ""));
        for (int number = 0; number < 40; number++) {
            sendUpdate(0, 64501, encodeUpdate("", encodePath(64501, 7), "180a00%02x".formatted(number)));
        }
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
        verifier.deferredTasks = null;
        tasks.forEach(Runnable::run);
        sendUpdate(0, 64501, encodeUpdate("", encodePath(64501, 8), "080b"));
        assertThat(verifier.getWatchedRoutes())
                .hasSize(41)
                .doesNotHaveDuplicates()
                .contains("10.0.0.0/24 64501 7", "11.0.0.0/8 64501 8");
    }

    @Test
    void takesTheRoleFromTheRoutersOwnOpenOnly() {
        send(encodePeerUp(64501, Role.PROVIDER, Role.CUSTOMER, 0));
        sendUpdate(0, 64501, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.CUSTOMER);
        assertThat(getLastAnnouncement().neighborAsn).isEqualTo(64501);
        send(encodePeerUp(64501, Role.UNSPECIFIED, Role.PROVIDER, 0));
        sendUpdate(0, 64501, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.UNSPECIFIED);
    }

    @Test
    void verifiesRoutesOfATransparentRouteServerWithAndWithoutItsRole() {
        sendUpdate(0, 64598, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.ROUTE_SERVER);
        send(encodePeerUp(64599, Role.ROUTE_SERVER_CLIENT, Role.ROUTE_SERVER, 0));
        sendUpdate(0, 64599, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.ROUTE_SERVER);
    }

    @Test
    void removesTheOwnAsnThatFrrPrependsAndIgnoresRepeatedRoutes() {
        sendUpdate(0, 64501, encodeUpdate("", encodePath(ASN, 64501, 64500), PREFIX));
        sendUpdate(0, 64501, ROUTE);
        assertThat(verifier.announcements).map(TestMessages::describeRoute).containsExactly("192.0.2.0/24 64501 64500");
        sendUpdate(0, 64501, encodeUpdate(PREFIX, "", ""));
        sendUpdate(0, 64501, ROUTE);
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void skipsInternalRoutesAndRoutesThatTheRouterSent() {
        sendUpdate(0, ASN, encodeUpdate("", encodePath(), PREFIX));
        sendUpdate(0x10, 64501, ROUTE);
        assertThat(verifier.announcements).isEmpty();
        sendUpdate(0, ASN, ROUTE);
        assertThat(getLastAnnouncement().neighborAsn).isZero();
    }

    @Test
    void prefersPrePolicyRoutesOnceThePeerHasOne() {
        sendUpdate(POST_POLICY, 64501, encodeUpdate("", encodePath(64501, 64501), PREFIX));
        sendUpdate(0, 64501, encodeUpdate(PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64501");
        sendUpdate(0, 64501, ROUTE);
        sendUpdate(POST_POLICY, 64501, encodeUpdate(PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void choosesPrePolicyOrPostPolicyRoutesForEachFamily() {
        sendUpdate(POST_POLICY, 7, encodeUpdate("", encodePath(7, 8) + encodeIpv6Announcement(IPV6_PREFIX), PREFIX));
        sendUpdate(0, 7, encodeUpdate("", encodePath(7, 9), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactlyInAnyOrder("192.0.2.0/24 7 9", "2001:db8::/32 7 8");
        sendUpdate(POST_POLICY, 7, encodeUpdate("", encodePath(7, 6) + encodeIpv6Announcement(IPV6_PREFIX), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactlyInAnyOrder("192.0.2.0/24 7 9", "2001:db8::/32 7 6");
        sendUpdate(POST_POLICY, 7, encodeUpdate(PREFIX, encodeAttribute(0x80, 15, "0002 01" + IPV6_PREFIX), ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7 9");
    }

    @Test
    void readsPathIdentifiersAndToleratesTheirOmission() {
        send(encodePeerUp(1, Role.UNSPECIFIED, Role.UNSPECIFIED, Family.ALL_MASK));
        send(encodePeerUp(2, Role.UNSPECIFIED, Role.UNSPECIFIED, Family.ALL_MASK));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1), "00000001" + PREFIX + "00000002" + PREFIX));
        sendUpdate(0, 2, encodeUpdate("", encodePath(2), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1", "192.0.2.0/24 1", "192.0.2.0/24 2");
    }

    @Test
    void namesAListedPeerThatDoesNotLeadThePathAsTheNeighbor() {
        sendUpdate(0, CUSTOMER, ROUTE);
        assertThat(new NormalizedPath().loadUpdate(getLastAnnouncement())).contains("the neighbor is AS64502");
        assertThat(router.getStatus().firstAsMismatchCount()).isEqualTo(1);
    }

    @Test
    void verifiesARouteWithoutANextHop() {
        sendUpdate(0, 7, encodeUpdate("", ORIGIN + encodeAttribute(0x40, 2, encodeSegment(2, 7)), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7");
    }

    @Test
    void readsBothAsnSizesOfATwoByteSessionWhoseFlagIsClear() {
        OpenMessage received = createOpen(7, 0, 0);
        received.hasFourByteAsns = false;
        send(encodePeerMessage(3, 0, 7, "00".repeat(20) + encodeOpen(createOpen(ASN, 0, 0)) + encodeOpen(received)));
        sendUpdate(0, 7, encodeUpdate("", ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, "0202 0007 0008"), PREFIX));
        sendUpdate(0, 7, encodeUpdate("", encodePath(7, 9), OTHER_PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7 8", "203.0.113.0/24 7 9");
    }

    private void sendLocRibMessage(int type, String content) {
        send(new StringBuilder(encodePeerMessage(type, 0, ASN, content))
                .replace(12, 14, "03")
                .toString());
    }

    /** The identifier is also a well-formed prefix, so only the capability distinguishes the two readings. */
    @Test
    void keepsTheLocRibPathIdentifiersOfOneFamilyAfterThePeerUpOfAnother() {
        for (Family family : Family.values()) {
            OpenMessage open = createOpen(ASN, 0, family == Family.IPV4 ? family.getMask() : 0);
            open.families = family.getMask();
            sendLocRibMessage(3, "00".repeat(20) + encodeOpen(open) + encodeOpen(open));
        }
        sendLocRibMessage(0, encodeUpdate("", encodePath(7), OTHER_PREFIX + PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7");
    }

    @Test
    void detectsUndeclaredPathIdentifiersAndOmittedOnesOfALongPrefix() {
        sendLocRibMessage(0, encodeUpdate("", encodePath(7), "00000001 180a0100"));
        send(encodePeerUp(8, Role.UNSPECIFIED, Role.UNSPECIFIED, Family.ALL_MASK));
        sendUpdate(0, 8, encodeUpdate("", encodePath(8), "190a020000"));
        assertThat(verifier.getWatchedRoutes()).containsExactly("10.1.0.0/24 7", "10.2.0.0/25 8");
    }

    @Test
    void readsTwoByteAsnsWhenTheFlagIsSet() {
        String paths =
                encodeAttribute(0x40, 2, "0202 0007 5ba0") + encodeAttribute(0xC0, 17, encodeSegment(2, 200_000));
        sendUpdate(0x20, 7, encodeUpdate("", ORIGIN + NEXT_HOP + paths, PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7 200000");
    }

    @Test
    void skipsAMalformedMessageButClosesOnAMalformedHeader() {
        sendUpdate(0, 64501, encodeUpdate("", encodePath(7), "ff"));
        sendUpdate(0, 64501, ROUTE);
        assertThat(verifier.getWatchedRoutes()).hasSize(1);
        send("03 7fffffff 00");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void handlesMutatedMessagesWithoutAnUnexpectedException() {
        List<byte[]> messages = List.of(
                decodeHex(encodePeerUp(64501, Role.PEER, Role.PEER, Family.IPV6.getMask())),
                decodeHex(encodePeerMessage(0, 0, 64501, ROUTE)),
                decodeHex(encodePeerMessage(2, 0, 64501, "04")));
        EmbeddedChannel target = channel;
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutant = mutateBytes(messages.get(iteration % messages.size()), random);
            target = target.isOpen() ? target : new EmbeddedChannel(createSession());
            try {
                ((BmpSession) target.pipeline().last())
                        .onMessage(new ByteReader().wrap("message", mutant, mutant.length));
                target.pipeline().fireChannelReadComplete();
            } catch (MalformedMessageException e) {
                assertThat(mutant.length).isLessThan(BmpFormat.HEADER_LENGTH);
            }
        }
        assertThat(verifier.announcements).hasSizeGreaterThan(1000);
    }

    /** The capture also holds labeled and VPN routes, two internal routes, statistics and three peer-down messages. */
    @Test
    void readsTheUnicastRoutesOfACiscoRouter() throws IOException {
        Path file = Path.of(System.getProperty("hopproof.shared"), "samples", "cisco-bmp-peer-down.pcap");
        assumeTrue(Files.exists(file), "the samples are absent");
        ByteBuf capture = Unpooled.wrappedBuffer(Files.readAllBytes(file)).skipBytes(24);
        while (capture.isReadable()) {
            int packetLength = capture.getIntLE(capture.readerIndex() + 8);
            // Each packet is Ethernet, IPv6 and TCP.
            ByteBuf segment = capture.skipBytes(16).readSlice(packetLength).skipBytes(14 + 40);
            channel.writeInbound(segment.skipBytes(4 * (segment.getUnsignedByte(segment.readerIndex() + 12) >> 4))
                    .copy());
        }
        assertThat(channel.isOpen()).isTrue();
        assertThat(verifier.announcements)
                .filteredOn(route -> route.ipVersion == 4)
                .hasSize(29);
        assertThat(verifier.announcements)
                .filteredOn(route -> route.ipVersion == 6)
                .hasSize(17);
        assertThat(verifier.announcements)
                .map(TestMessages::describeRoute)
                .anyMatch(route -> route.endsWith(" 64496 4226809929 65000"));
    }
}
