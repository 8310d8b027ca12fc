package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import org.hopproof.net.KnownIssue;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.junit.jupiter.api.Test;

class AggregateTest extends BgpSessionTestBase {
    /** 192.0.0.0/16, which covers the leak. */
    private static final String COVERING_PREFIX = "10c000";

    private static final String ORIGINATED = encodeCommunities(ASN, 7909, 8);

    private final TestRouter router = establish(ALL, ALL);

    private static String encodeAggregate(int pathId, String prefix, String furtherAttributes) {
        return encodeUpdate(
                "",
                ORIGIN
                        + encodeAttribute(0x40, 2, encodeSegment(1, 7, 8))
                        + encodeAttribute(0x40, 3, "c0000008")
                        + encodeAttribute(0xC0, 7, encodeInts(ASN, 0x0A000001))
                        + furtherAttributes,
                encodeInts(pathId) + prefix);
    }

    private static String encodeAggregateWithdrawal(int pathId) {
        return encodeUpdate(encodeInts(pathId) + COVERING_PREFIX, "", "");
    }

    @Test
    void aLeakStaysWhileAnAggregateWouldInheritItsRejection() {
        assertThat(exchange(router, ROUTE + LEAK)).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, ORIGINATED)))
                .containsExactly("-6 192.0.2.0/24", "-5 192.0.2.0/24");
        assertThat(listActions()).containsExactly(Action.WOULD_REJECT);
        assertThat(state.getStatus().inheritingAggregate()).isEqualTo("192.0.0.0/16");
        assertThat(exchange(router, encodeAggregateWithdrawal(1) + encodeAggregate(2, COVERING_PREFIX, ORIGINATED)))
                .isEmpty();

        assertThat(exchange(router, encodeAggregateWithdrawal(2))).containsExactly(ALTERNATIVE, REJECTION);
        assertThat(state.getStatus().inheritingAggregate()).isNull();
    }

    @Test
    void addingTheRouteMapRestoresTheRejection() {
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, ORIGINATED) + LEAK))
                .isEmpty();
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, encodeCommunities(ASN, 7909, 7, ASN, 7909, 8))))
                .containsExactly(REJECTION);
    }

    private static String encodeMemberAggregate(String nextHop) {
        return encodeUpdate(
                "",
                ORIGIN
                        + encodeAttribute(0x40, 2, encodeSegment(3, 65002) + encodeSegment(1, 7, 8))
                        + encodeAttribute(0x40, 3, nextHop)
                        + encodeAttribute(0xC0, 7, encodeInts(ASN, 0x0A000001))
                        + ORIGINATED,
                encodeInts(1) + COVERING_PREFIX);
    }

    @Test
    void anotherMembersAggregateKeepsNoLeak() {
        assertThat(exchange(router, encodeMemberAggregate("0a000002") + LEAK)).containsExactly(REJECTION);
    }

    @Test
    void theRoutersAggregateOfAnotherMembersRoutesKeepsItsLeak() {
        assertThat(exchange(router, encodeMemberAggregate("c0000008") + LEAK)).isEmpty();
    }

    /** Its own map may have replaced only the large communities, and its standard one may be inherited. */
    @Test
    void anAggregateWithoutInheritedLargeCommunitiesKeepsItsLeak() {
        String communities = encodeAttribute(0xC0, 8, encodeInts(100)) + ORIGINATED;
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, communities) + LEAK))
                .isEmpty();
    }

    @Test
    @KnownIssue
    void anAggregateWithReplacedCommunitiesKeepsNoLeak() {
        String communities = encodeAttribute(0xC0, 8, encodeInts(100)) + ORIGINATED;
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, communities) + LEAK))
                .containsExactly(REJECTION);
    }

    @Test
    void anAggregateOfLinkLocalRoutesKeepsItsLeakOnceItsOriginIsProven() {
        String unproven = encodeAggregate(1, COVERING_PREFIX, encodeCommunities(ASN, 7909, 10));
        assertThat(exchange(router, unproven + LEAK)).containsExactly(REJECTION);
        assertThat(verifier.announcements).hasSize(2);
        assertThat(exchange(
                        router, encodeAggregate(1, COVERING_PREFIX, encodeCommunities(ASN, 7909, 8, ASN, 7909, 10))))
                .containsExactly("-6 192.0.2.0/24");
        assertThat(exchange(router, unproven)).isEmpty();
        assertThat(exchange(router, encodeAggregateWithdrawal(1))).containsExactly(REJECTION);
    }

    @Test
    void anAggregateWithItsRoutesNeighborKeepsItsLeak() {
        String communities = encodeAttribute(0xC0, 8, encodeInts(100)) + encodeCommunities(ASN, 9235, 7, ASN, 7909, 8);
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, communities) + LEAK))
                .isEmpty();
    }

    @Test
    @KnownIssue
    void anAggregateWhoseCommunitiesAreReplacedLaterKeepsNoLeak() {
        String community = encodeAttribute(0xC0, 8, encodeInts(100));
        router.send(encodeAggregate(1, COVERING_PREFIX, encodeCommunities(ASN, 9235, 7, ASN, 7909, 8)));
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, community + ORIGINATED) + LEAK))
                .containsExactly(REJECTION);
    }

    @Test
    @KnownIssue
    void anAggregateWithClearedCommunitiesKeepsNoLeak() {
        String communities = encodeCommunities(ASN, 9234, 3, ASN, 7909, 8);
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, communities) + LEAK))
                .containsExactly(REJECTION);
    }

    @Test
    void anotherRoutersAggregateWithAForeignAggregatorIsNotVerified() {
        router.send(encodeUpdate(
                "",
                ORIGIN
                        + encodeAttribute(0x40, 2, encodeSegment(1, 7, 8))
                        + encodeAttribute(0x40, 3, "0a000002")
                        + encodeAttribute(0xC0, 7, encodeInts(64999, 0x0A000002))
                        + REFLECTION
                        + encodeCommunities(ASN, 7909, 8, ASN, 7909, 11),
                encodeInts(1) + COVERING_PREFIX));
        assertThat(verifier.announcements).isEmpty();
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
    }

    @Test
    void anAggregateWithAForeignAggregatorKeepsItsLeak() {
        String aggregate = encodeUpdate(
                "",
                ORIGIN
                        + encodeAttribute(0x40, 2, encodeSegment(1, 7, 8))
                        + encodeAttribute(0x40, 3, "c0000008")
                        + encodeAttribute(0xC0, 7, encodeInts(64999, 0x0A000001))
                        + ORIGINATED,
                encodeInts(1) + COVERING_PREFIX);
        assertThat(exchange(router, aggregate + LEAK)).isEmpty();
        assertThat(state.getStatus().inheritingAggregate()).isEqualTo("192.0.0.0/16");
    }

    /** FRR deletes the link tokens of a route with an AS_SET toward another member. */
    @Test
    void anotherMembersRouteIsNotCountedAsLackingALinkToken() {
        String nextHop = encodeAttribute(0x40, 3, "0a000002");
        String path = encodeSegment(2, 7) + encodeSegment(1, 8);
        String memberAttributes = ORIGIN + encodeAttribute(0x40, 2, encodeSegment(3, 65002) + path) + nextHop;
        exchange(router, encodeUpdate("", memberAttributes, encodeInts(1) + COVERING_PREFIX));
        assertThat(state.getStatus().missingTokenCount()).isZero();

        String externalAttributes = ORIGIN + encodeAttribute(0x40, 2, path) + nextHop;
        exchange(router, encodeUpdate("", externalAttributes, encodeInts(2) + COVERING_PREFIX));
        assertThat(state.getStatus().missingTokenCount()).isOne();
    }

    @Test
    void anAggregateThatInheritsAnotherRoutersMarkKeepsItsLeak() {
        String communities = encodeCommunities(ASN, 7909, 8, ASN, 7909, 11);
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, communities) + LEAK))
                .isEmpty();
    }

    @Test
    void otherAggregatesAreNotVerifiedAndKeepNoLeak() {
        router.send(encodeAggregate(1, COVERING_PREFIX, REFLECTION + ORIGINATED)
                + encodeAggregate(2, COVERING_PREFIX, encodeAttribute(0x40, 6, "") + ORIGINATED)
                + encodeAggregate(3, "10c001", ORIGINATED)
                + encodeAggregate(4, PREFIX, ORIGINATED));
        assertThat(verifier.announcements).isEmpty();
        assertThat(exchange(router, LEAK)).containsExactly(REJECTION);
    }

    @Test
    void aRouteThatOnlyLooksLikeAnOwnAggregateIsVerifiedAndKeepsNoLeak() {
        assertThat(exchange(router, encodeAggregate(1, COVERING_PREFIX, "") + LEAK))
                .containsExactly(REJECTION);
        assertThat(verifier.announcements).hasSize(2);
    }
}
