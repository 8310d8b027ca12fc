package org.hopproof.prover;

import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A forced recovery loses a standby's takeover with its change, whose customers the stores have put into effect. */
class LostTakeoverTest extends StandbyTestBase {
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 2"})
    void hostsCommitTheWholeChangeAgain(boolean hasCommitterMissedIt, int epochCount) throws IOException {
        first.getProver(1).setPolicy(new Policy(1, asns(2), NONE, asns(3))).join();
        waitUntilReplicated();
        Directory recovered = fixture.log.getDirectory();
        if (hasCommitterMissedIt) {
            first.stop();
        }
        Policy policy = null;
        for (int count = 0; count < epochCount; count++) {
            policy = new Policy(1, asns(3, 4 + count), NONE, NONE);
            second.getProver(1).setPolicy(policy).join();
        }
        first.stop();
        second.stop();
        fixture.log.rollBack(recovered);
        first.start();
        second.start();

        waitUntilProves(first, policy);
        waitUntilProves(second, policy);
    }
}
