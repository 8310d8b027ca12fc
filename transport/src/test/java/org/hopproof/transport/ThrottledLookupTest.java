package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.net.KnownIssue;
import org.hopproof.transport.LookupSimulation.Statistics;
import org.junit.jupiter.api.Test;

class ThrottledLookupTest {
    /** A miss lets the verifier send a live question. A lookup that the window defers gets neither. */
    @Test
    @KnownIssue
    void lookupsAtTwoRelaysThatSend450ResultsPerSecondEndInAnAnswerOrAMiss() throws IOException {
        LookupSimulation simulation = new LookupSimulation(2, 450);
        simulation.addHosts(1);
        simulation.runLoad(0, 400);
        simulation.runLoad(5_000, 2_000);

        Statistics statistics = simulation.runLoad(5_000, 5_000);

        assertThat(statistics.answerMillis.getCount() + statistics.missCount)
                .as("the answers and misses of %d lookups", statistics.offeredCount)
                .isGreaterThan(statistics.offeredCount * 8 / 10);
    }
}
