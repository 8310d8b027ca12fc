package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.ProverFixture.TestHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery loses a listing, and the commitment over the longer directory. */
class LostListingTest extends ProverTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void networkCommitsAgainOverTheRemainingDirectory(boolean areOtherAsnsListed) throws Exception {
        TestHost host = fixture.startHost(withProviders(1, 2));
        Directory recovered = fixture.log.getDirectory();
        fixture.log.listAsns(IntStream.range(700, 710).toArray());
        host.mirror.syncNow().join();
        assertThat(host.getProver(1).setPolicy(withProviders(1, 700)).join()).isGreaterThanOrEqualTo(2);
        host.stop();
        fixture.log.rollBack(recovered);
        if (areOtherAsnsListed) {
            fixture.log.listAsns(IntStream.range(800, 810).toArray());
        }
        host.start();

        assertThat(host.getProver(1).getPolicy()).isEqualTo(withProviders(1, 2));
        host.getProver(1).setPolicy(withProviders(1, 3)).get(60, TimeUnit.SECONDS);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
    }
}
