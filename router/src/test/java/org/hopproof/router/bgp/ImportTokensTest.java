package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.encodeCommunities;
import static org.hopproof.formats.bgp.TestMessages.encodePath;

import java.net.InetAddress;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.RouterCounters;
import org.junit.jupiter.api.Test;

class ImportTokensTest extends BgpSessionTestBase {
    private static final int WITHDRAWN = -1;

    private int validToken = 1;

    /** A route's token is 1 or 2, or 0 for none. The valid one changes without any message. */
    @Test
    void countsTheRoutesWithoutAValidToken() {
        configuredRouter = new ConfiguredRouter(
                "BGP",
                InetAddress.getLoopbackAddress(),
                settings,
                verifier.createContext(memory)
                        .withHost(
                                new RouterCounters(),
                                (neighborAsn, token) -> neighborAsn == 64501 && token == validToken));
        TestRouter router = establish(ALL, ALL);
        Random random = new Random(1);
        int[] tokensByPathId = IntStream.generate(() -> WITHDRAWN).limit(8).toArray();
        for (int step = 0; step < 1000; step++) {
            int pathId = random.nextInt(tokensByPathId.length);
            int token = random.nextInt(4) - 1;
            tokensByPathId[pathId] = token;
            String attributes = encodePath(64501, 1 + random.nextInt(2))
                    + (token > 0 ? encodeCommunities(ASN, LinkTokens.IMPORT_MARKER << 24, token) : "");
            exchange(router, token == WITHDRAWN ? encodeWithdrawal(pathId) : encodeRoute(pathId, attributes));
            validToken = 1 + random.nextInt(2);
            assertThat(state.getStatus().missingTokenCount())
                    .as("step %d", step)
                    .isEqualTo(IntStream.of(tokensByPathId)
                            .filter(other -> other != WITHDRAWN && other != validToken)
                            .count());
        }
    }
}
