package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.Test;

/** The querier's monitor does not run, as if its next probe of the prover were not due yet. */
class IdleQuerierTest {
    private static final int PROVER = 2;

    /**
     * The prover takes the first step of {@link HostTransport#drainLinks}. It omits the second, after which its relay
     * would bounce the question at the cost of a round trip, so that the test sees where the question is sent.
     */
    @Test
    void idleQuerierAsksTheStandbyOfAStoppingHostFirst() throws IOException {
        try (TransportFixture fixture = new TransportFixture(2)) {
            TestHost querier = fixture.startHost(1, 0);
            TestHost prover = fixture.startHost(PROVER, 1);
            querier.warmUp(PROVER);
            TestHost standby = fixture.startHost(PROVER, 1);
            prover.endpoint.setWarmingUp(true);
            // This question follows the announcement on the only route, so the announcement gets one round trip.
            prover.warmUp(querier.asn);
            assertThat(querier.endpoint.peers.findPeer(prover.getHostIndex()).isWarmingUp())
                    .as("the warm-up flag of the stopping host at the querier")
                    .isTrue();

            // One task sends and counts, since a standby that is slow on a busy machine causes a retry at the other
            // host.
            CompletableFuture<List<Integer>> attemptCounts = new CompletableFuture<>();
            querier.endpoint.executeOnFirstLoop(loop -> {
                PeerTable peers = querier.endpoint.peers;
                RelayedSender sender = new RelayedSender(loop, peers);
                sender.sendQuestion(peers.getDirectory(), peers.getDirectory().findIndex(PROVER), new Question(), 0);
                attemptCounts.complete(Stream.of(prover, standby)
                        .map(host -> sender.getDestination(peers.findPeer(host.getHostIndex())))
                        .map(destination -> destination.attempts.getSize())
                        .toList());
            });

            assertThat(attemptCounts.orTimeout(60, TimeUnit.SECONDS).join())
                    .as("the questions to the stopping host and to its standby")
                    .containsExactly(0, 1);
        }
    }
}
