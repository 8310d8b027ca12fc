package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.junit.jupiter.api.Test;

class RouteMemoryTest extends SimulationTestBase {
    private static final int ROUTE_COUNT = 100;

    /** They fit one BGP message of 4,096 bytes. */
    private static final int MAX_COMMUNITY_COUNT = 300;

    @Test
    void replacingRoutesWithOthersOfNewSizesReusesTheirMemory() {
        for (int communityCount = 2; communityCount <= MAX_COMMUNITY_COUNT; communityCount++) {
            for (int route = 0; route < ROUTE_COUNT; route++) {
                Update update = createPath(NON_MEMBER, 100_000 + route);
                for (int token = 1; token <= communityCount; token++) {
                    LinkTokens.attachToken(update, 100_000 + route, LinkTokens.EXPORT_MARKER, token);
                }
                router.announceRoute(route, update);
            }
        }

        long liveBytes = 12L * MAX_COMMUNITY_COUNT * ROUTE_COUNT;
        assertThat(federation.group.getStatistics(0).watchedRouteBytes()).isLessThan(16 * liveBytes);
    }
}
