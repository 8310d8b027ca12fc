package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.*;

import java.util.List;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.router.session.ManualVerifier;
import org.junit.jupiter.api.Test;

class MalformedPathTest extends BgpSessionTestBase {
    private static final String EMPTY_PATH = ORIGIN + encodeAttribute(0x40, 2, "");
    private static final String NO_NEXT_HOP = encodeAttribute(0x40, 3, "c0000008");
    private static final String OWN_AGGREGATOR = encodeAttribute(0xC0, 7, encodeInts(ASN, 1));
    private static final String FROM_CUSTOMER = encodeCommunities(ASN, 9234, 3);
    private static final String FROM_ROUTE_SERVER = encodeCommunities(ASN, 9234, 1);

    private final TestRouter router = establish(ALL, ALL);

    private boolean isRejected(String attributes) {
        router.send(encodeWithdrawal(6));
        router.receiveMessages();
        router.send(encodeRoute(6, attributes));
        verifier.reportVerdicts(route -> new NormalizedPath().loadUpdate(route, ASN) == null
                ? ManualVerifier.createResult(Verdict.VALID)
                : Result.refuse(Reason.MALFORMED_PATH, "malformed"));
        return router.receiveMessages().contains("+6 192.0.2.0/24 [64510, 7908, 4]");
    }

    @Test
    void rejectsAnEmptyPathThatHasPassedAnEbgpImportPolicy() {
        assertThat(List.of(
                        encodePath() + FROM_ROUTE_SERVER,
                        encodePath() + FROM_CUSTOMER,
                        encodePath() + encodeCommunities(ASN, 9235, 64502),
                        encodePath() + FROM_ROUTE_SERVER + REFLECTION,
                        encodePath() + FROM_ROUTE_SERVER + OWN_AGGREGATOR,
                        EMPTY_PATH + NO_NEXT_HOP + FROM_ROUTE_SERVER,
                        encodePath(ASN, ASN) + FROM_ROUTE_SERVER))
                .allMatch(this::isRejected);
    }

    @Test
    void keepsTheNetworksOwnRoutesEvenWithTheCommunitiesOfAnImportPolicy() {
        assertThat(List.of(
                        encodePath(),
                        encodePath() + REFLECTION,
                        encodePath() + FROM_CUSTOMER + REFLECTION,
                        EMPTY_PATH + NO_NEXT_HOP + FROM_CUSTOMER,
                        EMPTY_PATH + NO_NEXT_HOP + FROM_ROUTE_SERVER + OWN_AGGREGATOR,
                        encodePath() + FROM_ROUTE_SERVER + OWN_AGGREGATOR + REFLECTION))
                .noneMatch(this::isRejected);
    }

    @Test
    void rejectsAConfederationSetBeforeAnExternalPath() {
        String set = encodeSegment(4, 65002, 65003);
        assertThat(isRejected(ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, set + encodeSegment(2, 7))))
                .isTrue();
        assertThat(isRejected(ORIGIN + NEXT_HOP + encodeAttribute(0x40, 2, set)))
                .isFalse();
    }

    @Test
    void refusesAnOpenWithDifferentRoles() {
        assertThat(connect(encodeMessage(1, "04 fbfe 005a 0a000001 08 02 06 090103 090100"))
                        .receiveMessages())
                .endsWith("error 2/11");
    }
}
