package org.hopproof.leaks.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.hopproof.core.policy.Relation;
import org.hopproof.leaks.report.proto.LeakNotice;
import org.hopproof.leaks.report.proto.LeakNotice.Kind;
import org.hopproof.leaks.report.proto.LeakNotice.Route;
import org.hopproof.net.Clock;
import org.hopproof.transport.NoticeChannel;
import org.junit.jupiter.api.Test;

/** The host runs AS10, whose providers are below 10, its peers 11 to 100,010 and its customer AS200000. Host N runs ASN N. */
class ReportExchangeTest implements ReportExchange.Context, Clock {
    private static final int ASN = 10;
    private static final int PEER_COUNT = 100_000;
    private static final int CUSTOMER = 200_000;
    private static final int STRANGER = 300_000;
    private static final String PREFIX = "192.0.2.0/24";

    private final ReportExchange exchange = new ReportExchange(this, this, new Random(1));
    private final List<LeakNotice> sent = new ArrayList<>();
    private final Set<Integer> blockedAsns = new HashSet<>();
    private long nowNanos;

    @Override
    public boolean isHostedBy(int asn, int hostIndex) {
        return asn == hostIndex;
    }

    @Override
    public Relation findRelation(int asn, int neighbor) {
        if (asn != ASN) {
            return null;
        }
        if (neighbor > ASN + PEER_COUNT) {
            return neighbor == CUSTOMER ? Relation.CUSTOMER : Relation.NONE;
        }
        return neighbor < ASN ? Relation.PROVIDER : Relation.PEER;
    }

    @Override
    public boolean isBlocked(int asn, int sender) {
        return blockedAsns.contains(sender);
    }

    @Override
    public void sendNotice(LeakNotice notice) {
        sent.add(notice);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return nowNanos / 1_000_000;
    }

    private static LeakNotice createNotice(Kind kind, int sender, int recipient, Route... routes) {
        return LeakNotice.newBuilder()
                .setKind(kind)
                .setSender(sender)
                .setRecipient(recipient)
                .addAllRoutes(List.of(routes))
                .build();
    }

    private void receiveNotice(Kind kind, int sender, Route... routes) {
        exchange.receiveNotice(sender, createNotice(kind, sender, ASN, routes).toByteArray());
    }

    private void runRounds(long secondCount) {
        for (long second = 0; second < secondCount; second++) {
            exchange.removeExpiredNotices();
            exchange.forwardAccusations();
            nowNanos += 1_000_000_000;
        }
    }

    @Test
    void forwardsOnlyThePrefixAndNeverTheAccuserOrAnotherHop() {
        receiveNotice(Kind.ACCUSED, 11, ReportExchange.createRoute(PREFIX, 400_000, 400_001));
        runRounds(5);

        Route example = ReportExchange.createRoute(PREFIX, 0, 0);
        assertThat(sent)
                .containsExactly(
                        createNotice(Kind.NEIGHBOR, ASN, 400_001, example),
                        createNotice(Kind.ORIGIN, ASN, 400_000, example));
    }

    @Test
    void whatIsForwardedDoesNotDependOnTheLinksThatAnAccuserNames() {
        List<Integer> named = List.of(1, 12, CUSTOMER, STRANGER);
        receiveNotice(
                Kind.ACCUSED,
                11,
                named.stream()
                        .map(asn -> ReportExchange.createRoute(PREFIX, asn, asn))
                        .toArray(Route[]::new));
        runRounds(1);

        assertThat(sent).map(LeakNotice::getRecipient).isEqualTo(named);
    }

    @Test
    void forwardsNothingFromACustomerAStrangerOrAnotherAccused() {
        Route route = ReportExchange.createRoute(PREFIX, 400_000, 400_001);
        receiveNotice(Kind.ACCUSED, CUSTOMER, route);
        receiveNotice(Kind.ACCUSED, STRANGER, route);
        receiveNotice(Kind.NEIGHBOR, 11, route);
        receiveNotice(Kind.ORIGIN, 12, route);
        runRounds(1);

        assertThat(sent).isEmpty();
        assertThat(exchange.listReports(ASN)).map(LeakReport::sender).containsExactly(11L, 12L, (long) CUSTOMER);
    }

    @Test
    void ignoresNoticesUnderAnotherNameAndMalformedOnes() {
        Route route = ReportExchange.createRoute(PREFIX, 0, 0);
        byte[] valid = createNotice(Kind.ORIGIN, 11, ASN, route).toByteArray();
        exchange.receiveNotice(12, valid);
        exchange.receiveNotice(11, createNotice(Kind.ORIGIN, 11, 12, route).toByteArray());
        receiveNotice(Kind.ORIGIN, 11);
        receiveNotice(Kind.ORIGIN, 11, route, route);
        receiveNotice(Kind.ORIGIN, 11, ReportExchange.createRoute("<b>run this command</b>", 0, 0));
        for (int length = 0; length < valid.length; length++) {
            exchange.receiveNotice(11, Arrays.copyOf(valid, length));
        }

        assertThat(exchange.getReportCount()).isZero();
    }

    @Test
    void theVictimOfALeakTo100000VerifiersHearsAtOnceAndGetsOneNoticeInEachInterval() {
        long intervalSeconds = ReportExchange.REPEAT_INTERVAL.toSeconds();
        for (int second = 0; second < 3 * intervalSeconds; second++) {
            for (long index = second % intervalSeconds; index < PEER_COUNT; index += intervalSeconds) {
                receiveNotice(
                        Kind.ACCUSED, ASN + 1 + (int) index, ReportExchange.createRoute(PREFIX, 400_000, 400_000));
            }
            runRounds(1);
            assertThat(sent).hasSize(1 + (int) (second / intervalSeconds));
        }

        assertThat(exchange.getReportCount()).isEqualTo(PEER_COUNT);
    }

    @Test
    void forwardsNothingOfAnAccusationThatNamesNoRecipient() {
        receiveNotice(Kind.ACCUSED, 11, ReportExchange.createRoute(PREFIX, 0, 0));
        runRounds(1);

        assertThat(sent).isEmpty();
        assertThat(exchange.listReports(ASN)).singleElement().returns(PREFIX, LeakReport::prefix);
    }

    @Test
    void aBlockEndsTheReportsOfItsSenderAndTheirForwarding() {
        Route route = ReportExchange.createRoute(PREFIX, 400_000, 400_001);
        receiveNotice(Kind.ACCUSED, 11, route);
        receiveNotice(Kind.ORIGIN, STRANGER, route);
        receiveNotice(Kind.ORIGIN, 12, route);
        blockedAsns.addAll(List.of(11, STRANGER));
        runRounds(1);
        receiveNotice(Kind.CUSTOMER, STRANGER, route);

        assertThat(sent).isEmpty();
        assertThat(exchange.listReports(ASN)).map(LeakReport::sender).containsExactly(12L);
    }

    @Test
    void ignoresAnOmissionThatThePolicyRefutes() {
        receiveNotice(Kind.CUSTOMER, 1, ReportExchange.createRoute(null, 0, 0));
        receiveNotice(Kind.CUSTOMER, 11, ReportExchange.createRoute(null, 0, 0));

        assertThat(exchange.listReports(ASN)).map(LeakReport::sender).containsExactly(11L);
    }

    @Test
    void floodingMembersDisplaceNoReportAndDelayNoForward() {
        receiveNotice(Kind.NEIGHBOR, STRANGER, ReportExchange.createRoute(PREFIX, 0, 0));
        receiveNotice(Kind.ACCUSED, 1, ReportExchange.createRoute(PREFIX, 400_000, 400_000));
        Random random = new Random(2);
        for (int count = 0; count < 5000; count++) {
            receiveNotice(Kind.NEIGHBOR, 500_000 + count % 1000, ReportExchange.createRoute(PREFIX, 0, 0));
            receiveNotice(
                    Kind.ACCUSED,
                    11 + count % 50,
                    random.ints(ReportExchange.MAX_ROUTE_COUNT)
                            .mapToObj(asn -> ReportExchange.createRoute(PREFIX, asn, asn))
                            .toArray(Route[]::new));
        }
        runRounds(1);

        assertThat(exchange.listReports(ASN)).hasSize(1052).anyMatch(report -> report.sender() == STRANGER);
        assertThat(exchange.describeReports(ASN)).hasSize(2).allMatch(text -> text.length() < 400);
        assertThat(sent)
                .hasSize(ReportExchange.MAX_FORWARDS_PER_ROUND)
                .anyMatch(notice -> notice.getRecipient() == 400_000);
    }

    @Test
    void aReportEndsUnlessItIsRepeated() {
        receiveNotice(Kind.ACCUSED, 11, ReportExchange.createRoute(null, 400_000, 400_000));
        runRounds(ReportExchange.LIFETIME.toSeconds());
        assertThat(exchange.listReports(ASN)).singleElement().returns(null, LeakReport::prefix);

        runRounds(2);
        assertThat(exchange.getReportCount()).isZero();
        assertThat(sent).hasSize(1);
    }

    @Test
    void theWebhookGetsOneDigestInEachIntervalAndMissesNoLastingReport() {
        ReportDigests digests = new ReportDigests(exchange, this);
        Route route = ReportExchange.createRoute(PREFIX, 0, 0);
        receiveNotice(Kind.ORIGIN, 11, route);
        assertThat(digests.takeDueBodies()).hasSize(1);

        receiveNotice(Kind.ORIGIN, 12, route);
        assertThat(digests.takeDueBodies()).isEmpty();

        nowNanos += ReportDigests.MIN_INTERVAL.toNanos();
        assertThat(digests.takeDueBodies())
                .singleElement()
                .returns(List.of("12"), body -> body.path("reports").findValuesAsText("sender"));
        nowNanos += ReportDigests.MIN_INTERVAL.toNanos();
        assertThat(digests.takeDueBodies()).isEmpty();
    }

    @Test
    void theLongestAccusationFitsOneNotice() {
        Route[] routes = new Route[ReportExchange.MAX_ROUTE_COUNT];
        Arrays.fill(routes, ReportExchange.createRoute("ffff:".repeat(7) + "ffff/128", -1, -1));

        assertThat(createNotice(Kind.ACCUSED, -1, -2, routes).getSerializedSize())
                .isLessThanOrEqualTo(NoticeChannel.MAX_PAYLOAD_LENGTH);
    }
}
