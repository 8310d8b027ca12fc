package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.router.enforcement.Exemption;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.ManualVerifier;
import org.hopproof.router.session.RouterLoop;
import org.hopproof.router.session.RouterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BgpSessionTest extends BgpSessionTestBase {
    @Test
    void returnsRoutesOnlyWhileTheirPrefixHasALeak() {
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, ROUTE + encodeUpdate("", encodePath(7), "00000007" + OTHER_PREFIX)))
                .isEmpty();
        assertThat(exchange(router, LEAK)).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(exchange(router, encodeWithdrawal(5))).containsExactly("-5 192.0.2.0/24");
        assertThat(exchange(router, ROUTE)).containsExactly(ALTERNATIVE);
        assertThat(exchange(router, encodeMessage(5, "0001 00 01"))).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(exchange(router, encodeWithdrawal(6))).containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
        assertThat(exchange(router, encodeWithdrawal(5))).isEmpty();
        assertThat(verifier.getWatchedRoutes()).containsExactly("203.0.113.0/24 7");
    }

    @Test
    void rejectsAProvenLeakAndAMalformedPathButNoOtherUndecidedRoute() {
        TestRouter router = establish(ALL, ALL);
        router.send(LEAK);
        Result unknown = ManualVerifier.createResult(Verdict.UNKNOWN);
        verifier.reportVerdicts(route -> Result.refuse(Reason.OVERLOADED, null));
        assertThat(router.receiveMessages()).isEmpty();
        unknown.leakProven = true;
        verifier.reportVerdicts(route -> unknown);
        verifier.reportVerdicts(route -> Result.refuse(Reason.MALFORMED_PATH, null));
        verifier.reportVerdicts(Verdict.UNKNOWN);
        assertThat(router.receiveMessages())
                .containsExactly(REJECTION, "+6 192.0.2.0/24 [64510, 7908, 4]", "-6 192.0.2.0/24");
    }

    @Test
    void keepsAReplacedLeakRejectedUntilItsNewVerdict() {
        TestRouter router = establish(ALL, ALL);
        exchange(router, LEAK);
        router.send(encodeRoute(6, encodePath(7)));
        assertThat(router.receiveMessages()).containsOnly(REJECTION);
        reportVerdicts();
        assertThat(router.receiveMessages()).containsExactly("-6 192.0.2.0/24");
    }

    @Test
    void dropsTheVerdictOfARouteThatWasReplacedWhileItWasUnderWay() {
        TestRouter router = establish(ALL, ALL);
        router.send(LEAK);
        List<Runnable> tasks = new ArrayList<>();
        verifier.deferredTasks = tasks;
        reportVerdicts();
        router.send(encodeWithdrawal(6) + ROUTE + encodeRoute(7, encodePath(7)) + encodeRoute(8, encodePath(8)));
        verifier.deferredTasks = null;
        tasks.forEach(Runnable::run);
        assertThat(router.receiveMessages()).isEmpty();
    }

    @Test
    void returnsIbgpRoutesOnlyIfTheyBeatEveryEbgpRoute() {
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, LEAK + ROUTE + encodeRoute(7, encodePath(7, 64500) + REFLECTION)))
                .containsExactly(ALTERNATIVE, REJECTION);
        String internalAlternative = "+7 192.0.2.0/24 7 [64510, 7908, 6]";
        assertThat(exchange(router, encodeRoute(7, encodePath(7) + REFLECTION))).containsExactly(internalAlternative);
        assertThat(router.receivedHex)
                .contains(encodeAttribute(0x80, 9, "0a000002"))
                .doesNotContain("0a000001");

        String discriminator = encodeAttribute(0x80, 4, encodeInts(9));
        assertThat(exchange(
                        router,
                        encodeRoute(7, encodePath(64501, 64500) + REFLECTION)
                                + encodeRoute(5, encodePath(64501, 64500) + discriminator)))
                .containsExactly("+7 192.0.2.0/24 64501 64500 [64510, 7908, 6]", "-5 192.0.2.0/24");
    }

    @Test
    void returnsAnInternalRouteAsAnAlternativeWithoutVerifyingIt() {
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, LEAK + encodeRoute(7, encodePath() + REFLECTION)))
                .containsExactly("+7 192.0.2.0/24 [64510, 7908, 6]", REJECTION);
        assertThat(verifier.getWatchedRoutes()).hasSize(1);
    }

    @Test
    void returnsALinkLocalRouteOnlyWithAnAlias() {
        TestRouter router = establish(ALL, ALL);
        String linkLocal = encodeAttribute(0x80, 14, "0001 01 10 fe80" + "00".repeat(13) + "01 00 00000007" + PREFIX);
        assertThat(exchange(router, LEAK + encodeUpdate("", encodePath(7) + linkLocal, "")))
                .containsExactly(REJECTION);
        assertThat(exchange(router, encodeUpdate("", encodePath(7) + encodeCommunities(ASN, 9236, 10) + linkLocal, "")))
                .containsExactly("+7 192.0.2.0/24 7 [64510, 9236, 10, 64510, 7908, 5]");
        assertThat(router.receivedHex).contains("fd007908" + "00".repeat(11) + "0a");
    }

    @Test
    void waitsForEndOfRibAndAnswersItAfterTheVerdicts() {
        TestRouter router = establish(open -> open.sendsEndOfRib = true);
        assertThat(exchange(router, LEAK)).containsExactly("type 1", "type 4");
        router.send(ROUTE + END_OF_RIB + encodeUpdate("", encodeAttribute(0x80, 15, "0002 01"), ""));
        assertThat(router.receiveMessages()).containsExactly(ALTERNATIVE, REJECTION);
        reportVerdicts();
        assertThat(router.receiveMessages()).containsExactly("end of IPv4", "end of IPv6");
    }

    @Test
    void tableIsCompleteAfterEachEndOfRibAndTheVerdicts() {
        connect(encodeOpen(createOpen(ASN, 0, ALL)) + KEEPALIVE);
        assertThat(configuredRouter.getStatus().tableState()).isEqualTo(RouterStatus.TableState.ABSENT);
        TestRouter router = establish(open -> open.sendsEndOfRib = true);
        exchange(router, LEAK + END_OF_RIB);
        assertThat(configuredRouter.getStatus().tableState()).isEqualTo(RouterStatus.TableState.LOADING);
        router.send(ROUTE + encodeUpdate("", encodeAttribute(0x80, 15, "0002 01"), ""));
        router.receiveMessages();
        assertThat(configuredRouter.getStatus().tableState()).isEqualTo(RouterStatus.TableState.LOADING);
        reportVerdicts();
        router.receiveMessages();
        assertThat(configuredRouter.getStatus().tableState()).isEqualTo(RouterStatus.TableState.COMPLETE);

        establish(open -> open.sendsEndOfRib = true);
        assertThat(configuredRouter.getStatus().tableState()).isEqualTo(RouterStatus.TableState.LOADING);
    }

    @Test
    void sendsNoEndOfRibInASessionWithoutGracefulRestart() {
        assertThat(exchange(establish(ALL, ALL), LEAK + ROUTE + END_OF_RIB)).containsExactly(ALTERNATIVE, REJECTION);
    }

    @Test
    void sendsEndOfRibAtOnceToARestartingRouter() {
        OpenMessage open = createOpen(ASN, ALL, ALL);
        open.sendsEndOfRib = true;
        assertThat(connect(encodeOpen(open).replace("40020000", "40028078") + KEEPALIVE)
                        .receiveMessages())
                .containsExactly("type 1", "type 4", "end of IPv4", "end of IPv6");
    }

    @Test
    void strictModeReturnsEveryRouteWithItsVerdictAndAgainOnEachChange() {
        TestRouter candidates = establish(ALL, 0);
        assertThat(exchange(candidates, ROUTE)).isEmpty();
        TestRouter verdicts = connect(encodeOpen(createOpen(ASN, 0, ALL)) + KEEPALIVE);
        verifier.reportVerdicts(Verdict.INVALID);
        verifier.reportVerdicts(Verdict.UNKNOWN);
        candidates.send(encodeWithdrawal(5) + LEAK + encodeRoute(7, encodePath()));
        assertThat(verdicts.receiveMessages())
                .containsExactly(
                        "type 1",
                        "type 4",
                        describeVerdict(1),
                        "+5 192.0.2.0/24 [64510, 7908, 2]",
                        describeVerdict(3),
                        "-5 192.0.2.0/24");

        candidates.channel.close();
        assertThat(verdicts.receiveMessages()).containsExactly("error 6/4");
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void strictModeNeverReturnsAReplacedRouteWithTheOldVerdict() {
        TestRouter candidates = establish(ALL, 0);
        TestRouter verdicts = establish(0, ALL);
        verdicts.setWritable(false);
        exchange(candidates, encodeRoute(5, encodePath(7)));
        candidates.send(ROUTE);
        verdicts.setWritable(true);
        assertThat(verdicts.receiveMessages()).isEmpty();
        reportVerdicts();
        assertThat(verdicts.receiveMessages()).containsExactly(describeVerdict(1));
    }

    @Test
    void replacesForgedVerdictsAndPreservesOtherAttributes() {
        TestRouter candidates = establish(ALL, 0);
        TestRouter verdicts = establish(0, ALL);
        String communities = encodeCommunities(ASN, 7908, 2, 64500, 7908, 1, ASN, 9234, 3);
        exchange(
                candidates,
                encodeUpdate(
                        "",
                        encodePath(64501) + communities + "e06302beef"
                                + encodeIpv6Announcement("00000001" + IPV6_PREFIX),
                        ""));
        assertThat(verdicts.receiveMessages())
                .containsExactly("+1 2001:db8::/32 64501 [64500, 7908, 1, 64510, 9234, 3, 64510, 7908, 1]");
        assertThat(verdicts.receivedHex).contains("e06302beef", IPV6_NEXT_HOP.replace(" ", ""));
        assertThat(verifier.announcements.get(0).communityCount).isEqualTo(3);
    }

    @Test
    void readsTheNeighborFromCommunitiesAndReportsItInTheStatus() {
        TestRouter router = establish(ALL, ALL);
        router.send(encodeRoute(1, encodePath(7) + encodeCommunities(ASN, 9234, 3, ASN, 9235, 8)));
        router.send(encodeRoute(2, encodePath(7) + encodeCommunities(ASN, 9234, 0, ASN, 9234, 3)));
        assertThat(verifier.announcements)
                .map(route -> route.role + " " + route.neighborAsn)
                .containsExactly("CUSTOMER 8", "UNSPECIFIED 0");
        RouterStatus status = configuredRouter.getStatus();
        assertThat(status.isEstablished()).isTrue();
        assertThat(status.neighbors())
                .containsExactly(
                        new RouterStatus.Neighbor(7, Role.UNSPECIFIED, 1),
                        new RouterStatus.Neighbor(8, Role.CUSTOMER, 1));

        router.channel.close();
        assertThat(configuredRouter.getStatus())
                .extracting(RouterStatus::isEstablished, RouterStatus::lostSessionCount, RouterStatus::routeCount)
                .containsExactly(false, 1L, 0L);
    }

    @Test
    void withdrawsARouteThatBecomesInternalMalformedOrReturned() {
        TestRouter router = establish(ALL, ALL);
        String confederationPath = ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, encodeSegment(3, 65001));
        String clusterList = encodeAttribute(0x80, 10, encodeInts(1, ~0x0A000001));
        for (String attributes :
                List.of(encodePath(), confederationPath, encodePath(7) + "c02001ff", encodePath(7) + clusterList)) {
            assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
            assertThat(exchange(router, encodeRoute(6, attributes))).containsExactly("-6 192.0.2.0/24");
            assertThat(verifier.getWatchedRoutes()).isEmpty();
        }
    }

    @Test
    void returnsARejectionEvenWhenTheRouteFillsTheMessage() {
        String padding = encodeAttribute(0xC0, 99, "00".repeat(4035));
        assertThat(exchange(
                        establish(ALL, ALL),
                        encodeRoute(6, encodePath(LEAKER) + padding) + encodeRoute(5, encodePath(7) + padding)))
                .containsExactly(REJECTION);
    }

    @Test
    void sendsASlowRouterOnlyTheLatestState() {
        TestRouter router = establish(ALL, ALL);
        router.setWritable(false);
        exchange(router, LEAK + ROUTE + encodeRoute(7, encodePath(LEAKER)));
        router.send(encodeWithdrawal(5) + encodeWithdrawal(7));
        router.setWritable(true);
        assertThat(router.receiveMessages()).containsExactly(REJECTION);
    }

    @Test
    void replacesTheSessionOfARouterThatReconnects() {
        TestRouter oldSession = establish(ALL, ALL);
        oldSession.send(ROUTE);
        assertThat(exchange(establish(ALL, ALL), LEAK)).containsExactly(REJECTION);
        assertThat(oldSession.receiveMessages()).containsExactly("error 6/4");
    }

    private static String encodeTable(int routeCount, String padding) {
        return IntStream.range(0, routeCount)
                .mapToObj(index ->
                        encodeUpdate("", encodePath(7, 100 + index) + padding, "00000001 20" + encodeInts(index)))
                .collect(Collectors.joining());
    }

    @Test
    void stopsReadingWhileTooManyRoutesAwaitAVerdict() {
        TestRouter router = establish(ALL, ALL);
        router.send(encodeTable(getWindowPathCount() - 1, ""));
        assertThat(router.channel.config().isAutoRead()).isTrue();
        router.send(ROUTE);
        assertThat(router.channel.config().isAutoRead()).isFalse();
        reportVerdicts();
        assertThat(router.channel.config().isAutoRead()).isTrue();
    }

    private int getWindowPathCount() {
        return verifier.getEventLoops().size() * RouterLoop.WINDOW_WEIGHT / RouterLoop.NEW_PATH_WEIGHT;
    }

    @Test
    void stopsReadingWhileTheVerifierLagsBehindAFlappingRoute() {
        TestRouter router = establish(ALL, ALL);
        List<Runnable> tasks = new ArrayList<>();
        verifier.deferredTasks = tasks;
        String flap = (ROUTE + encodeRoute(5, encodePath(7))).repeat(1000);
        for (int count = 0; count < 200 && router.channel.config().isAutoRead(); count++) {
            router.send(flap);
        }
        assertThat(router.channel.config().isAutoRead()).isFalse();
        verifier.deferredTasks = null;
        tasks.forEach(Runnable::run);
        assertThat(router.channel.config().isAutoRead()).isTrue();
    }

    @Test
    void routersShareOneWindowInWhichASmallOneIsStillRead() {
        List<TestRouter> routers = IntStream.range(0, 3)
                .mapToObj(number -> new TestRouter(new BgpSession(settings, configuredRouter, createState())))
                .toList();
        routers.forEach(router -> router.send(encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE));

        routers.get(0).send(encodeTable(getWindowPathCount() * 3 / 5, ""));
        routers.get(1).send(encodeTable(getWindowPathCount() * 3 / 5, ""));
        routers.get(2).send(ROUTE + LEAK);
        routers.get(0).send(ROUTE);

        assertThat(routers).map(router -> router.channel.config().isAutoRead()).containsExactly(false, false, true);
        reportVerdicts();
        assertThat(routers).allMatch(router -> router.channel.config().isAutoRead());
    }

    @Test
    void announcesARouteWithKnownAttributesByItsTemplateUntilThatIsWithdrawn() {
        TestRouter router = establish(ALL, ALL);
        String attributes = encodePath(64501, 64500);
        exchange(router, ROUTE);
        exchange(router, encodeRoute(6, attributes));
        assertThat(verifier.alikeCount).isEqualTo(1);

        exchange(router, encodeWithdrawal(5) + encodeRoute(7, attributes));
        assertThat(verifier.alikeCount).isEqualTo(1);
        exchange(router, encodeRoute(8, attributes));
        assertThat(verifier.alikeCount).isEqualTo(2);
        assertThat(verifier.getWatchedRoutes()).hasSize(3).containsOnly("192.0.2.0/24 64501 64500");
    }

    @Test
    void aTableThatGrowsOntoFurtherPartitionsKeepsItsTemplatesAndWithdrawals() {
        TestRouter router = establish(ALL, ALL);
        int routeCount = 30_000;
        for (int pathId = 1; pathId <= 2; pathId++) {
            StringBuilder table = new StringBuilder();
            for (int index = 0; index < routeCount; index++) {
                table.append(
                        encodeUpdate("", encodePath(7, 100 + index), encodeInts(pathId) + "20" + encodeInts(index)));
            }
            exchange(router, table.toString());
        }
        assertThat(verifier.getSessionCount()).isEqualTo(2);
        assertThat(verifier.alikeCount).isEqualTo(routeCount);

        router.send(IntStream.range(1, 2 * routeCount)
                .mapToObj(number -> encodeUpdate(encodeInts(1 + number % 2) + "20" + encodeInts(number / 2), "", ""))
                .collect(Collectors.joining()));

        assertThat(verifier.getWatchedRoutes()).containsExactly("0.0.0.0/32 7 100");
    }

    @Test
    void returnsTheLatestRouteOfEachPrefixWhereverTheReadsEnd() {
        TestRouter candidates = establish(ALL, 0);
        TestRouter verdicts = establish(0, ALL);
        Random random = new Random(1);
        Map<String, String> expectedRoutes = new HashMap<>();
        Map<String, String> returnedRoutes = new HashMap<>();
        for (int round = 0; round < 30; round++) {
            StringBuilder stream = new StringBuilder();
            for (int count = 0; count < 1000; count++) {
                int pathId = random.nextInt(3);
                int thirdOctet = random.nextInt(200);
                String key = pathId + " 10.0." + thirdOctet + ".0/24";
                String prefix = encodeInts(pathId) + "180a00%02x".formatted(thirdOctet);
                int origin = 1 + random.nextInt(20);
                int community = random.nextInt(20);
                if (random.nextInt(4) == 0) {
                    stream.append(encodeUpdate(prefix, "", ""));
                    expectedRoutes.remove(key);
                } else {
                    String path = encodePath(origin == 1 ? LEAKER : 7, origin);
                    stream.append(encodeUpdate("", path + encodeCommunities(1, 2, community), prefix));
                    expectedRoutes.put(
                            key,
                            origin == 1
                                    ? "[64510, 7908, 2]"
                                    : "7 %d [1, 2, %d, 64510, 7908, 1]".formatted(origin, community));
                }
            }
            ManualVerifier.sendInRandomReads(candidates.channel, decodeHex(stream.toString()), random);
            reportVerdicts();
            if (round % 3 == 2) {
                for (String line : verdicts.receiveMessages()) {
                    String[] fields = line.substring(1).split(" ", 3);
                    returnedRoutes.compute(
                            fields[0] + " " + fields[1], (key, old) -> line.startsWith("+") ? fields[2] : null);
                }
                assertThat(returnedRoutes).isEqualTo(expectedRoutes);
                assertThat(state.getStatus().missingTokenCount()).isEqualTo(expectedRoutes.size());
            }
        }
    }

    @Test
    void endsTheSessionPastTheRouteLimit() {
        settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), 1, null);
        configuredRouter = verifier.createRouter(settings, memory);
        TestRouter router = establish(ALL, ALL);
        assertThat(exchange(router, ROUTE + encodeWithdrawal(5) + ROUTE)).isEmpty();
        assertThat(exchange(router, LEAK)).containsExactly("error 6/1");
    }

    @Test
    void endsTheSessionWhenTheVerifierAbortsOneOfItsPartitions() {
        TestRouter router = establish(ALL, ALL);
        exchange(router, ROUTE + LEAK);

        verifier.abortFirstSession();

        assertThat(router.receiveMessages()).containsExactly("error 6/8");
        assertThat(verifier.getWatchedRoutes()).isEmpty();
    }

    @Test
    void boundsTheMemoryOfAllRoutersTogether() {
        String table = encodeTable(3000, encodeAttribute(0xC0, 99, "00".repeat(4000)));
        TestRouter first = establish(ALL, ALL);
        assertThat(exchange(first, table)).isEmpty();
        assertThat(exchange(first, table)).as("replacements free their memory").isEmpty();

        TestRouter second =
                new TestRouter(new BgpSession(settings, verifier.createRouter(settings, memory), createState()));
        assertThat(exchange(second, encodeOpen(createOpen(ASN, ALL, ALL)) + KEEPALIVE + table))
                .endsWith("error 6/8");
        assertThat(first.channel.isOpen()).isTrue();
        first.channel.close();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void storesEqualAttributesOnceAndFreesThemWithTheirLastRoute() {
        TestRouter router = establish(ALL, ALL);
        long emptyBytes = memory.getUsedBytes();
        for (int round = 0; round < 50; round++) {
            String attribute = encodeAttribute(0xC0, 99, "%02x".formatted(round).repeat(4000));
            String table = IntStream.range(0, 200)
                    .mapToObj(index ->
                            encodeUpdate("", encodePath(7, 100) + attribute, "00000001 20" + encodeInts(index)))
                    .collect(Collectors.joining());
            assertThat(exchange(router, table)).isEmpty();
            assertThat(memory.getUsedBytes() - emptyBytes).isLessThan(10 * 4000);
        }
    }

    @Test
    void boundsTheConnectionsOfOneRouter() {
        List<TestRouter> routers =
                IntStream.range(0, 10).mapToObj(index -> connect("ff")).toList();
        assertThat(routers).filteredOn(router -> router.channel.isOpen()).isEqualTo(routers.subList(2, 10));
    }

    @Test
    void peersAsAConfederationMemberButMarksRoutesWithTheNetworksAsn() {
        settings = new BgpSettings(ASN, null, List.of("127.0.0.1"), null, 65001L);
        assertThat(exchange(establish(open -> open.asn = 65001), LEAK)).endsWith(REJECTION);
    }

    private void assertOpenIsRefused(Consumer<OpenMessage> change, String expectedError) {
        assertThat(establish(change).receiveMessages()).containsExactly("type 1", expectedError);
    }

    @Test
    void refusesUnusableOpenMessages() {
        String requiredCapabilities = "41040000fbfe45080001010300020103";
        assertOpenIsRefused(open -> open.version = 3, "error 2/1 0004");
        assertOpenIsRefused(open -> open.asn = 64511, "error 2/2");
        assertOpenIsRefused(open -> open.routerId = 0, "error 2/3");
        assertOpenIsRefused(open -> open.holdSeconds = 2, "error 2/6");
        assertOpenIsRefused(open -> open.holdSeconds = 0, "error 2/6");
        assertOpenIsRefused(open -> open.hasFourByteAsns = false, "error 2/7 " + requiredCapabilities);
        assertOpenIsRefused(
                open -> open.addPathSendFamilies = open.addPathReceiveFamilies = 0,
                "error 2/7 " + requiredCapabilities);
        assertThat(connect(encodeMessage(1, "04 fbfe 005a 0a000001 02 0100")).receiveMessages())
                .endsWith("error 2/4");
    }

    @ParameterizedTest
    @CsvSource({
        "fe 0013 04, error 1/1",
        "ff 0012 04, error 1/2 0012",
        "ff 0014 04, error 1/2 0014",
        "ff 001c 01, error 1/2 001c",
        "ff 0016 02, error 1/2 0016",
        "ff 1001 02, error 1/2 1001",
        "ff 0013 09, error 1/3 09",
        "ff 0013 04, error 5/1 04"
    })
    void answersABadHeaderWithItsSubcodeAndData(String headerEnd, String expectedError) {
        assertThat(connect("ff".repeat(15) + headerEnd).receiveMessages()).containsExactly("type 1", expectedError);
    }

    @Test
    void sendsKeepalivesAndEndsASilentSession() {
        TestRouter router = establish(ALL, ALL);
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
                + LEAK
                + encodeUpdate(
                        "",
                        encodePath(7) + encodeCommunities(1, 2, 3) + encodeIpv6Announcement("00000001" + IPV6_PREFIX),
                        "")
                + encodeRoute(7, encodePath(7) + REFLECTION)
                + encodeWithdrawal(5));
        Random random = new Random(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            String mutant = ByteBufUtil.hexDump(mutateBytes(stream, random));
            TestRouter router = connect(mutant);
            reportVerdicts();
            List<String> messages = router.receiveMessages();
            if (!router.channel.isOpen() && !messages.get(messages.size() - 1).startsWith("error")) {
                assertThat(mutant).as("a NOTIFICATION from the router").containsPattern("f{32}....03");
            }
            router.channel.close();
            assertThat(verifier.getWatchedRoutes()).isEmpty();
        }
    }

    @Test
    void reportOnlyAndAnExemptionListALeakAndReturnNothing() {
        TestRouter router = establish(ALL, ALL);
        applyRules(router, Mode.REPORT_ONLY, 9);
        assertThat(exchange(router, ROUTE + LEAK)).isEmpty();
        assertThat(listActions()).containsExactly(Action.WOULD_REJECT);
        Exemption otherOrigin = new Exemption("a", "192.0.2.0/24", null, 7L, null, null, "test", null);
        Exemption shorterPrefix = new Exemption("b", "192.0.0.0/16", 23, null, null, null, "test", null);
        assertThat(applyRules(router, Mode.ENFORCE, 9, otherOrigin, shorterPrefix))
                .containsExactly(ALTERNATIVE, REJECTION);
        assertThat(applyRules(
                        router,
                        Mode.ENFORCE,
                        9,
                        new Exemption("c", "192.0.0.0/16", 24, 64500L, null, null, "test", null)))
                .containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
        assertThat(listActions()).containsExactly(Action.EXEMPT);
    }

    @Test
    void keepsTheOnlyRoutesOfPrefixesWhileTheyExceedTheLimit() {
        TestRouter router = establish(ALL, ALL);
        applyRules(router, Mode.ENFORCE, 1);
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
        assertThat(exchange(router, encodeUpdate("", encodePath(LEAKER), "00000007" + OTHER_PREFIX)))
                .containsExactly("-6 192.0.2.0/24");
        assertThat(listActions()).containsExactly(Action.OVER_LIMIT, Action.OVER_LIMIT);
        assertThat(exchange(router, encodeUpdate("00000007" + OTHER_PREFIX, "", "")))
                .containsExactly(REJECTION);
        assertThat(state.getStatus().unroutedPrefixCount()).isOne();
    }
}
