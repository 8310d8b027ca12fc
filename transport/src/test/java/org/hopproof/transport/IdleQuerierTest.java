package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.transport.TransportFixture.TestHost;
import org.junit.jupiter.api.Test;

/** The querier's monitor does not run, as if its next probe of the prover were not due yet. */
class IdleQuerierTest {
    private static final int PROVER = 2;
    private static final int SUBJECT = 7;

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
            fixture.startHost(PROVER, 1);
            prover.endpoint.setWarmingUp(true);
            // This question follows the announcement on the only route, so the announcement gets one round trip.
            prover.warmUp(querier.asn);
            assertThat(querier.endpoint.peers.findPeer(prover.getHostIndex()).isWarmingUp())
                    .as("the warm-up flag of the stopping host at the querier")
                    .isTrue();

            querier.fetchOutcome(PROVER, SUBJECT);

            assertThat(prover.receivedSubjects)
                    .as("the subjects that the stopping host was asked about")
                    .doesNotContain(SUBJECT);
        }
    }
}
