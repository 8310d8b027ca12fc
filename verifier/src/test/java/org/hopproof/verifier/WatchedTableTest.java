package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.watch.PrefixSource;
import org.junit.jupiter.api.Test;

class WatchedTableTest extends SimulationTestBase {
    @Test
    void reportsTakeThePrefixFromTheClientsOwnStore() {
        List<String> reports = new ArrayList<>();
        verifier.addListener(new WatchedTable.Listener() {
            @Override
            public void onLeakStart(WatchedTable.RouteReport leak) {
                reports.add("leak /" + leak.route().prefixLength);
            }

            @Override
            public void onMalformedRoute(WatchedTable.RouteReport route) {
                reports.add("malformed /" + route.route().prefixLength);
            }

            @Override
            public void onLeakEnd(long sessionId, long routeId) {}

            @Override
            public void onSessionEnd(long sessionId) {}
        });
        VerifierSession session = verifier.createClient("store")
                .openSession(verifier.getEventLoop(), new VerdictListener() {
                    @Override
                    public void onVerdict(long requestId, Result result) {}

                    @Override
                    public PrefixSource getPrefixSource() {
                        return (routeId, target) -> target.prefixLength = (int) routeId;
                    }
                });
        Update aggregate = createPath(PEERING_PATH);
        aggregate.hasAsSet = true;

        session.announce(16, aggregate);
        session.announce(24, createPath(LEAKED_PATH));
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);

        assertThat(reports).containsExactly("malformed /16", "leak /24");
    }

    @Test
    void countsTheRoutesOfALargeTableInSeveralTasks() {
        int pathCount = 10_000;
        for (int routeId = 0; routeId < 2 * pathCount; routeId++) {
            router.session.announce(routeId, createPath(NON_MEMBER, 100_000 + routeId % pathCount));
        }
        router.session.withdraw(0);
        router.session.announce(1, createPath(STUB));

        var counts = verifier.countRoutesByNeighbor();
        federation.advanceTime(1);
        assertThat(counts).isNotDone();
        federation.advanceTime(10);

        assertThat(counts).isDone();
        assertThat(counts.join())
                .containsExactlyInAnyOrder(
                        new WatchedTable.NeighborCount(NON_MEMBER, Role.OBSERVER, 2 * pathCount - 2),
                        new WatchedTable.NeighborCount(STUB, Role.OBSERVER, 1));
    }
}
