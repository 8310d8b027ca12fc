package org.hopproof.prover;

import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import org.hopproof.log.directory.Directory;
import org.junit.jupiter.api.Test;

/** A forced recovery loses a takeover and an epoch of a network that has never changed its initial policy. */
class LostSealingChangeTest extends StandbyTestBase {
    @Test
    void hostsRepeatALostChangeOfSealing() throws IOException {
        waitUntilReplicated();
        boolean expected = !first.getProver(1).getNetwork().isSealingEnabled();
        Directory beforeChange = fixture.log.getDirectory();
        second.getProver(1).setSealing(expected).join();
        waitUntilReplicated();
        first.stop();
        second.stop();
        fixture.log.rollBack(beforeChange);
        second.start();
        first.start();

        waitUntil(() -> {
            CommittedPolicy current = second.getProver(1).findCurrent();
            return current != null && current.getMetadata().isSealingEnabled() == expected;
        });
    }
}
