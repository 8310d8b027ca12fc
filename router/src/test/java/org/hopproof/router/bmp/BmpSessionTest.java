package org.hopproof.router.bmp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.TestMessages;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.net.KnownIssue;
import org.hopproof.net.Polling;
import org.hopproof.router.facts.FilteringRouter;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.ManualVerifier;
import org.hopproof.router.session.RouterMemory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class BmpSessionTest {
    private static final int ASN = 64510;
    private static final int CUSTOMER = 64502;
    private static final int POST_POLICY = 0x40;
    private static final int LARGE_TABLE_SIZE = 8000;
    private static final long SMALL_MEMORY_BYTES = 3 << 20;
    private static final String ROUTE = encodeUpdate("", encodePath(64501, 64500), PREFIX);

    private final ManualVerifier verifier = new ManualVerifier();
    private RouterMemory memory = RouterMemory.createForHeap();
    private ConfiguredRouter router;
    private final BmpSession firstSession = createSession();
    private final EmbeddedChannel channel = new EmbeddedChannel(firstSession.getChannelHandler());

    private BmpSession createSession() {
        BmpSettings settings = new BmpSettings(
                ASN,
                null,
                List.of("127.0.0.1"),
                null,
                List.of(64598L),
                List.of("64510:1", "192.0.2.1:1", "4226809946:12"));
        router = verifier.createRouter(settings, memory);
        return new BmpSession(settings, router);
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
    void leakKeepsItsRouteIdUntilItsPathChanges() {
        sendUpdate(0, 64501, ROUTE);
        verifier.reportVerdicts(Verdict.INVALID);

        for (int value = 0; value < 3; value++) {
            sendUpdate(
                    0,
                    64501,
                    encodeUpdate("", encodePath(64501, 64500, 64500) + encodeCommunities(1, 2, value), PREFIX));
            assertThat(getLastAnnouncement().communities[2]).isEqualTo(value);
        }

        assertThat(verifier.withdrawalCount).isZero();
        sendUpdate(0, 64501, encodeUpdate("", encodePath(64501, 7), PREFIX));
        assertThat(verifier.withdrawalCount).isOne();
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 7");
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
    void verifiesRoutesOfATransparentRouteServerThatIsConfiguredOrHasThatRole() {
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

    /** Gives the customer's routes a leak's verdict, and returns the flags of the one for {@code PREFIX}. */
    private int inspectCustomersLeak() {
        verifier.reportVerdicts(
                route -> ManualVerifier.createResult(route.path[0] == CUSTOMER ? Verdict.INVALID : Verdict.VALID));
        Update leak = Update.of(Role.UNSPECIFIED, CUSTOMER, 64500);
        PrefixText.parse("192.0.2.0/24", leak);
        return firstSession.createInspector().inspectLeak(leak);
    }

    @Test
    void showsADenialOnlyWithTheRoutesAfterTheImportPolicy() {
        String leak = encodeUpdate("", encodePath(CUSTOMER, 64500), PREFIX);
        sendUpdate(0, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isZero();
        sendUpdate(POST_POLICY, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED);
        sendUpdate(POST_POLICY, CUSTOMER, encodeUpdate(PREFIX, "", ""));
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.DENIED);
        sendUpdate(0, 64501, encodeUpdate("", encodePath(64501), "08c0"));
        assertThat(inspectCustomersLeak())
                .as("the import policy has denied the covering route")
                .isEqualTo(FilteringRouter.DENIED);
        sendUpdate(POST_POLICY, 64501, encodeUpdate("", encodePath(64501), "08c0"));
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.DENIED | FilteringRouter.HAS_OTHER_ROUTE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, POST_POLICY})
    void aTagThatTheNeighborHasSentShowsNoDenial(int firstFlags) {
        String leak =
                encodeUpdate("", encodePath(CUSTOMER, 64500) + TestMessages.encodeCommunities(ASN, 7909, 13), PREFIX);
        sendUpdate(firstFlags, CUSTOMER, leak);
        sendUpdate(firstFlags ^ POST_POLICY, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED);
    }

    @Test
    void distinguishesALeakFromAnInternalPeer() {
        String leak = encodeUpdate("", encodePath(CUSTOMER, 64500), PREFIX);
        sendUpdate(POST_POLICY, ASN, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED_OVER_IBGP);
        sendUpdate(POST_POLICY, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED_OVER_IBGP | FilteringRouter.ACCEPTED);
    }

    @Test
    void takesAnyReceivedRouteForAnAlternativeIfTheRouterShowsNoImportPolicy() {
        sendUpdate(0, CUSTOMER, encodeUpdate("", encodePath(CUSTOMER, 64500), PREFIX));
        sendUpdate(0, 64501, encodeUpdate("", encodePath(64501), "08c0"));
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.HAS_OTHER_ROUTE);
    }

    /** A route's origin selects its verdict: 1 is valid, 2 a leak and 3 malformed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTheTaggedValidRoutesAndTheUntaggedMalformedOnes(boolean hasPrePolicy) {
        Random random = new Random(1);
        int[] origins = new int[12];
        boolean[] tags = new boolean[origins.length];
        for (int step = 0; step < 2000; step++) {
            int number = random.nextInt(origins.length);
            origins[number] = random.nextInt(4);
            tags[number] = random.nextBoolean();
            String prefix = "180a00%02x".formatted(number);
            for (int flags : random.nextBoolean() ? new int[] {0, POST_POLICY} : new int[] {POST_POLICY, 0}) {
                String attributes = encodePath(CUSTOMER, origins[number])
                        + ((flags == POST_POLICY && tags[number]) ? TestMessages.encodeCommunities(ASN, 7909, 13) : "");
                if (flags == POST_POLICY || hasPrePolicy) {
                    sendUpdate(
                            flags,
                            CUSTOMER,
                            origins[number] == 0 ? encodeUpdate(prefix, "", "") : encodeUpdate("", attributes, prefix));
                }
            }
            verifier.reportVerdicts(route -> {
                Result result = ManualVerifier.createResult(
                        List.of(Verdict.VALID, Verdict.INVALID, Verdict.REFUSED).get(route.path[1] - 1));
                result.reason = route.path[1] == 3 ? Reason.MALFORMED_PATH : result.reason;
                return result;
            });
            assertThat(firstSession.createInspector().inspectOtherRoutes())
                    .as("step %d", step)
                    .isEqualTo(new FilteringRouter.OtherRoutes(
                            (int) IntStream.range(0, origins.length)
                                    .filter(index -> origins[index] == 1 && tags[index])
                                    .count(),
                            (int) IntStream.range(0, origins.length)
                                    .filter(index -> origins[index] == 3 && !tags[index])
                                    .count()));
        }
    }

    @Test
    void aSessionBesideAHalfOpenOneChangesTheRoutersStartTime() throws Exception {
        Instant firstStart = router.getStatus().since();
        Polling.waitUntil(Instant::now, firstStart::isBefore);
        new EmbeddedChannel(new BmpSession(firstSession.settings, router).getChannelHandler());
        assertThat(router.getStatus().since()).isAfter(firstStart);
    }

    @Test
    void remembersAnAcceptedRouteThatPrecedesThePeersFirstPrePolicyRoute() {
        String leak = encodeUpdate("", encodePath(CUSTOMER, 64500), PREFIX);
        sendUpdate(POST_POLICY, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED);
        sendUpdate(0, CUSTOMER, leak);
        assertThat(inspectCustomersLeak()).isEqualTo(FilteringRouter.ACCEPTED);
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
    void routesWithoutPathIdentifiersEndWithAsManyUnknownIdentifiers() {
        send(encodePeerUp(1, Role.UNSPECIFIED, Role.UNSPECIFIED, Family.ALL_MASK));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1), PREFIX));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 2), OTHER_PREFIX));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 3), OTHER_PREFIX));
        sendUpdate(0, 1, encodeUpdate("00000001" + PREFIX + "00000001" + OTHER_PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("203.0.113.0/24 1 2", "203.0.113.0/24 1 3");
        sendUpdate(0, 1, encodeUpdate("00000002" + OTHER_PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).isEmpty();

        // A stated identifier of 0 is an ordinary one.
        sendUpdate(0, 1, encodeUpdate("", encodePath(1), "00000000" + PREFIX + "00000002" + PREFIX));
        sendUpdate(0, 1, encodeUpdate("00000001" + PREFIX + "00000002" + PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1");
    }

    @Test
    void namesAPeerThatDoesNotLeadThePathAsTheNeighbor() {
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
        Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
        verifier.log = new SubstituteLogger("router", events, false);
        EmbeddedChannel target = new EmbeddedChannel(createSession().getChannelHandler());
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] mutant = mutateBytes(messages.get(iteration % messages.size()), random);
            if (mutant.length < BmpFormat.HEADER_LENGTH) {
                target.writeInbound(Unpooled.wrappedBuffer(mutant));
                target.close();
            } else {
                target.writeInbound(Unpooled.wrappedBuffer(mutant)
                        .setByte(0, BmpFormat.VERSION)
                        .setInt(1, mutant.length));
                assertThat(target.isOpen()).isEqualTo(mutant[BmpFormat.HEADER_LENGTH - 1] != BmpFormat.TERMINATION);
            }
            target.checkException();
            target = target.isOpen()
                    ? target
                    : new EmbeddedChannel(createSession().getChannelHandler());
        }
        assertThat(events)
                .isNotEmpty()
                .filteredOn(event -> event.getLevel() == Level.ERROR)
                .extracting(SubstituteLoggingEvent::getThrowable)
                .isEmpty();
        assertThat(verifier.announcements).hasSizeGreaterThan(1000);
    }

    private static String encodeRandomMessage(Random random) {
        int peerAsn = CUSTOMER - random.nextInt(3);
        String prefix = (peerAsn == CUSTOMER == (random.nextInt(30) > 0) ? "00000001" : "")
                + (random.nextInt(5) == 0 ? OTHER_PREFIX : "")
                + "180a00%02x".formatted(random.nextInt(20));
        int flags = random.nextInt(4) == 0 ? POST_POLICY : 0;
        int choice = random.nextInt(100);
        if (choice == 0) {
            return encodePeerMessage(2, 0, peerAsn, "04");
        }
        if (choice < 3) {
            Role role = random.nextBoolean() ? Role.PEER : Role.PROVIDER;
            return encodePeerUp(peerAsn, role, Role.UNSPECIFIED, random.nextInt(2));
        }
        String path = encodePath(choice % 10 == 0 ? 9 : peerAsn, 1 + random.nextInt(5));
        return encodePeerMessage(
                0, flags, peerAsn, choice < 30 ? encodeUpdate(prefix, "", "") : encodeUpdate("", path, prefix));
    }

    private List<String> describeAnnouncements() {
        return verifier.announcements.stream()
                .map(route -> TestMessages.describeRoute(route) + " " + route.role + " " + route.neighborAsn)
                .toList();
    }

    @Test
    void scanningGroupsAndUsingTemplatesEqualsDecodingOneMessageAtATime() {
        Random random = new Random(1);
        BmpSessionTest sequential = new BmpSessionTest();
        for (int round = 0; round < 20; round++) {
            List<String> messages = Stream.generate(() -> encodeRandomMessage(random))
                    .limit(600)
                    .toList();
            messages.forEach(sequential::send);
            ManualVerifier.sendInRandomReads(channel, decodeHex(String.join("", messages)), random);
            assertThat(verifier.getWatchedRoutes()).isNotEmpty().isEqualTo(sequential.verifier.getWatchedRoutes());
            assertThat(describeAnnouncements()).containsExactlyInAnyOrderElementsOf(sequential.describeAnnouncements());
            verifier.reportVerdicts(Verdict.VALID);
            verifier.announcements.clear();
            sequential.verifier.announcements.clear();
        }
        assertThat(verifier.alikeCount).isPositive();
        assertThat(sequential.verifier.alikeCount).isZero();
        assertThat(router.getStatus().firstAsMismatchCount())
                .isPositive()
                .isEqualTo(sequential.router.getStatus().firstAsMismatchCount());
    }

    /** The capture also holds labeled and VPN routes, two internal routes, statistics and three peer-down messages. */
    /** They are those of the Loc-RIB of the VRF 4226809946:12. */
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

    @Test
    void removesTheLocalAsnOfTheSession() {
        send(encodePeerMessage(
                3,
                0,
                CUSTOMER,
                "00".repeat(20) + encodeOpen(createOpen(64999, 0, 0)) + encodeOpen(createOpen(CUSTOMER, 0, 0))));
        sendUpdate(0, CUSTOMER, encodeUpdate("", encodePath(64999, ASN, 64999, CUSTOMER, 64500), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64502 64500");
    }

    private void sendLinkLocalMessage(int type, int peerAsn, int routerId, String content) {
        String body = "0080" + encodeInts(0, 0, 0xFE800000, 0, 0, 1, peerAsn, routerId, 0, 0) + content;
        send("03%08x%02x".formatted(6 + decodeHex(body).length, type) + body);
    }

    @Test
    void separatesNeighborsWithOneLinkLocalAddress() {
        sendLinkLocalMessage(0, 64501, 1, ROUTE);
        sendLinkLocalMessage(0, CUSTOMER, 2, encodeUpdate("", encodePath(CUSTOMER, 7), PREFIX));
        sendLinkLocalMessage(0, CUSTOMER, 3, encodeUpdate("", encodePath(CUSTOMER, 8), PREFIX));
        assertThat(verifier.announcements).map(route -> route.neighborAsn).containsExactly(64501, CUSTOMER, CUSTOMER);
        sendLinkLocalMessage(2, CUSTOMER, 2, "04");
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500", "192.0.2.0/24 64502 8");
        sendLinkLocalMessage(2, CUSTOMER, 0, "04");
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void aPeerDownWithoutAnAddressEndsTheLinkLocalPeerWithItsAsnAndRouterId() {
        sendLinkLocalMessage(0, 64501, 1, ROUTE);
        sendLinkLocalMessage(0, CUSTOMER, 2, encodeUpdate("", encodePath(CUSTOMER, 7), PREFIX));
        String body = "0000" + encodeInts(0, 0, 0, 0, 0, 0, CUSTOMER, 2, 0, 0) + "04";
        send("03%08x02".formatted(6 + decodeHex(body).length) + body);
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void aPeerDownThatMatchesParallelLinksEndsTheSession() {
        sendLinkLocalMessage(0, CUSTOMER, 2, ROUTE);
        for (String header :
                List.of("0080" + encodeInts(0, 0, 0xFE800000, 0, 0, 2), "0000" + encodeInts(0, 0, 0, 0, 0, 0))) {
            boolean isPeerDown = header.startsWith("0000");
            assertThat(channel.isOpen()).isTrue();
            String body = header + encodeInts(CUSTOMER, 2, 0, 0) + (isPeerDown ? "04" : ROUTE);
            send("03%08x%02x".formatted(6 + decodeHex(body).length, isPeerDown ? 2 : 0) + body);
        }
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void watchesRoutesThatWereRefusedAtTheLimitAsRoomAppears() {
        verifier.maxWatchedRouteCount = 1;
        for (int peerAsn = 1; peerAsn <= 4; peerAsn++) {
            sendUpdate(0, peerAsn, encodeUpdate("", encodePath(peerAsn), PREFIX));
        }
        sendUpdate(0, 2, encodeUpdate("", encodePath(2, 7), PREFIX));
        send(encodePeerMessage(2, 0, 3, "04"));
        verifier.runTimerTasks();
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1");
        verifier.maxWatchedRouteCount = 2;
        verifier.runTimerTasks();
        assertThat(verifier.getWatchedRoutes()).hasSize(2);
        verifier.maxWatchedRouteCount = 9;
        verifier.runTimerTasks();
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1", "192.0.2.0/24 2 7", "192.0.2.0/24 4");
    }

    @Test
    void retriesNoRefusedRouteAfterTheSessionsEnd() {
        verifier.maxWatchedRouteCount = 0;
        sendUpdate(0, 64501, ROUTE);
        channel.close();
        verifier.maxWatchedRouteCount = 1;
        verifier.runTimerTasks();
        assertThat(verifier.announcements).isEmpty();
    }

    /** Returns a session whose routes fit in {@link #memory}, while their paths do not. The verifier refuses them all. */
    private EmbeddedChannel sendLargeRefusedTable() {
        verifier.maxWatchedRouteCount = 0;
        EmbeddedChannel session = new EmbeddedChannel(createSession().getChannelHandler());
        int[] path = new int[60];
        for (int number = 0; number < LARGE_TABLE_SIZE && session.isOpen(); number++) {
            int firstAsn = number;
            Arrays.setAll(path, position -> position == 0 ? 1 : 100_000 + firstAsn + position);
            String update = encodeUpdate("", encodePath(path), "180a%04x".formatted(number));
            session.writeInbound(Unpooled.wrappedBuffer(decodeHex(encodePeerMessage(0, 0, 1, update))));
        }
        return session;
    }

    private int countRetriedRoutes() {
        verifier.maxWatchedRouteCount = Integer.MAX_VALUE;
        for (int retry = 0; retry < 100; retry++) {
            verifier.runTimerTasks();
        }
        return verifier.getWatchedRoutes().size();
    }

    @Test
    void refusedRoutesCloseNoSessionAndReleaseTheirMemory() {
        memory = new RouterMemory(SMALL_MEMORY_BYTES);
        EmbeddedChannel session = sendLargeRefusedTable();
        assertThat(session.isOpen()).isTrue();
        session.close();
        assertThat(sendLargeRefusedTable().isOpen()).isTrue();
        assertThat(countRetriedRoutes()).isGreaterThan(500);
    }

    @Test
    @KnownIssue
    void watchesRefusedRoutesThatExceededTheMemoryForRetries() {
        memory = new RouterMemory(SMALL_MEMORY_BYTES);
        sendLargeRefusedTable();
        assertThat(countRetriedRoutes()).isEqualTo(LARGE_TABLE_SIZE);
    }

    private void sendTwoPathsWithoutIdentifiers() {
        send(encodePeerUp(1, Role.UNSPECIFIED, Role.UNSPECIFIED, Family.ALL_MASK));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 2), PREFIX));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 3), PREFIX));
    }

    @Test
    void aFurtherPathWithEqualContentDoesNotEndARouteOfTheFirstTable() {
        sendTwoPathsWithoutIdentifiers();
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 3), "00000007" + PREFIX));
        sendUpdate(0, 1, encodeUpdate("00000007" + PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1 2", "192.0.2.0/24 1 3");
    }

    @Test
    void aFlappingPathDoesNotEndTheOtherPathOfTheFirstTable() {
        sendTwoPathsWithoutIdentifiers();
        for (int flap = 0; flap < 3; flap++) {
            sendUpdate(0, 1, encodeUpdate("00000007" + PREFIX, "", ""));
            sendUpdate(0, 1, encodeUpdate("", encodePath(1, 3), "00000007" + PREFIX));
        }
        assertThat(verifier.getWatchedRoutes()).contains("192.0.2.0/24 1 2");
    }

    @Test
    void afterEndOfRibARouteWithoutAPathIdentifierReplacesTheOthers() {
        sendTwoPathsWithoutIdentifiers();
        sendUpdate(0, 1, encodeUpdate("", "", ""));
        sendUpdate(0, 1, encodeUpdate("", encodePath(1, 4), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1 4");
        sendUpdate(0, 1, encodeUpdate(PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void frrsRouteWithoutAPathIdentifierReplacesTheEarlierOne() {
        send("030000001904 0001000f" + HexFormat.of().formatHex("FRRouting 8.4.4".getBytes(StandardCharsets.US_ASCII)));
        sendTwoPathsWithoutIdentifiers();
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 1 3");
    }

    @Test
    @KnownIssue
    void aWithdrawalEndsOneOfTwoPathsOfTheFirstTable() {
        sendTwoPathsWithoutIdentifiers();
        sendUpdate(0, 1, encodeUpdate("00000001" + PREFIX, "", ""));
        assertThat(verifier.getWatchedRoutes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPeerDownBeforeTheTableLeavesTheParallelLinksThatAreUp(int linkCount) {
        OpenMessage sent = createOpen(ASN, 0, 0);
        sent.role = Role.PROVIDER;
        for (int link = 1; link <= linkCount; link++) {
            String body = "0080" + encodeInts(0, 0, 0xFE800000, 0, 0, link, CUSTOMER, 2, 0, 0) + "00".repeat(20)
                    + encodeOpen(sent) + encodeOpen(createOpen(CUSTOMER, 0, 0));
            send("03%08x03".formatted(6 + decodeHex(body).length) + body);
        }
        String body = "0000" + encodeInts(0, 0, 0, 0, 0, 0, CUSTOMER, 2, 0, 0) + "04";
        send("03%08x02".formatted(6 + decodeHex(body).length) + body);
        assertThat(channel.isOpen()).isTrue();
        sendLinkLocalMessage(0, CUSTOMER, 2, encodeUpdate("", encodePath(CUSTOMER, 7), PREFIX));
        assertThat(getLastAnnouncement().role).isEqualTo(Role.CUSTOMER);
    }

    @Test
    void removesTheOwnAsnFromTheRoutesOfALocRibAndOfAnInternalPeer() {
        sendLocRibMessage(0, encodeUpdate("", encodePath(ASN, 7, 8), PREFIX));
        sendLocRibMessage(0, encodeUpdate("", encodePath(ASN), OTHER_PREFIX));
        sendUpdate(0, ASN, encodeUpdate("", encodePath(ASN, ASN, 9), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 7 8", "192.0.2.0/24 9");
    }

    @Test
    void aPeerWithTheRoutersConfederationMemberAsnIsInternal() {
        String open = encodeOpen(createOpen(65001, 0, 0));
        send(encodePeerMessage(3, 0, 65001, "00".repeat(20) + open + open));
        sendUpdate(0, 65001, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.UNSPECIFIED);
        assertThat(getLastAnnouncement().neighborAsn).isZero();
    }

    private void sendInstanceMessage(int peerType, long distinguisher, int peerAsn, int routerId, String update) {
        send(new StringBuilder(encodePeerMessage(0, 0, peerAsn, update))
                .replace(12, 32, "%02x00%016x".formatted(peerType, distinguisher))
                .replace(72, 80, encodeInts(routerId))
                .toString());
    }

    @Test
    void anEmptyPathFromAnExternalPeerIsMalformed() {
        for (int peerAsn : new int[] {0, ASN, CUSTOMER, 64598}) {
            sendUpdate(0, peerAsn, encodeUpdate("", encodePath(), PREFIX));
        }
        assertThat(verifier.announcements)
                .map(route -> route.neighborAsn + " " + new NormalizedPath().loadUpdate(route))
                .containsExactly("64502 as_path is empty", "64598 as_path is empty");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void verifiesOnlyTheVrfsThatAreConfigured(int peerType) {
        sendInstanceMessage(peerType, (long) ASN << 32 | 7, 64501, 1, ROUTE);
        assertThat(verifier.announcements).isEmpty();
        assertThat(router.getStatus().warning()).contains("the VRF 64510:7");

        sendInstanceMessage(peerType, (long) ASN << 32 | 1, 64501, 1, ROUTE);
        sendInstanceMessage(peerType, 0x0001_C000_0201_0001L, 64501, 1, ROUTE);
        assertThat(verifier.getWatchedRoutes()).hasSize(2);
    }

    @Test
    void keepsLocRibsApartThatDifferOnlyInTheirBgpIdentifier() {
        sendInstanceMessage(3, 0, ASN, 21, ROUTE);
        sendInstanceMessage(3, 0, ASN, 22, encodeUpdate("", encodePath(7), PREFIX));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500", "192.0.2.0/24 7");
    }

    @ParameterizedTest
    @ValueSource(ints = {64501, 64598, ASN})
    void watchesARouteOnceThatBothItsPeerAndTheLocRibReport(int peerAsn) {
        String otherRoute = encodeUpdate("", encodePath(64501, 64500), OTHER_PREFIX);
        sendUpdate(0, peerAsn, ROUTE);
        sendLocRibMessage(0, ROUTE);
        sendLocRibMessage(0, otherRoute);
        sendUpdate(0, peerAsn, otherRoute);
        assertThat(verifier.getWatchedRoutes())
                .containsExactly("192.0.2.0/24 64501 64500", "203.0.113.0/24 64501 64500");

        // The router selects the same path from a session that it does not report.
        sendLocRibMessage(
                0,
                encodeUpdate(
                        "", encodePath(64501, 64500).replace(NEXT_HOP, encodeAttribute(0x40, 3, "0a000009")), PREFIX));
        send(encodePeerMessage(2, 0, peerAsn, "04"));
        assertThat(verifier.getWatchedRoutes()).containsExactly("192.0.2.0/24 64501 64500");
    }

    @Test
    void warnsUntilTheSessionCarriesARouteThatCanBeVerified() {
        assertThat(router.getStatus().warning()).contains("no route that can be verified");
        send(encodePeerMessage(6, 0, 64501, "0000%04x".formatted(decodeHex(ROUTE).length) + ROUTE));
        sendUpdate(0x10, 64501, ROUTE);
        sendUpdate(0, 64501, encodeUpdate("", encodePath(64501) + encodeAttribute(0x80, 14, "0001 80 00 00 00"), ""));
        sendUpdate(0, ASN, encodeUpdate("", encodePath(), PREFIX));
        assertThat(router.getStatus().warning()).contains("Route Mirroring", "Adj-RIB-Out", "other families");

        sendUpdate(0, 64501, ROUTE);

        assertThat(router.getStatus().warning()).isNull();
    }

    @Test
    void takesNoRoleFromAnOpenWithDifferentOnes() {
        String sent = encodeMessage(1, "04 fbfe 005a 0a000001 08 02 06 090103 090100");
        send(encodePeerMessage(3, 0, 64501, "00".repeat(20) + sent + encodeOpen(createOpen(64501, 0, 0))));
        sendUpdate(0, 64501, ROUTE);
        assertThat(getLastAnnouncement().role).isEqualTo(Role.UNSPECIFIED);
    }
}
