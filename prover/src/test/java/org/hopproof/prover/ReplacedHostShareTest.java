package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.util.List;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

class ReplacedHostShareTest extends StandbyTestBase {
    @Test
    void aHostThatMissedAReplacementCountsTheRemovedShareAsSpent() throws IOException {
        waitUntilProves(second, first.getProver(1).getPolicy());
        HostRecord removed = addAbsentHost();
        waitUntilSecondKnows(removed);
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(removed.fingerprint()));
        HostRecord added = addAbsentHost();
        second.start();
        waitUntilSecondKnows(added);

        assertThat(second.getProver(1).getBudget().createReport().spentGuessCount())
                .isPositive();
    }

    @Test
    void aDiskFromBeforeAStandbyCountsItsShareAsSpent() throws IOException {
        second.stop();
        restartOn(first, diskWithoutStandby);

        assertThat(first.getProver(1).getBudget().createReport().spentGuessCount())
                .isZero();
        first.getProver(1).getBudget().setShare(0, 1);
        assertThat(first.getProver(1).getBudget().createReport().spentGuessCount())
                .isPositive();
    }

    private HostRecord addAbsentHost() throws IOException {
        HostRecord host = new HostRecord(
                TestAddresses.reserveAddress(), Identity.generate().getFingerprint());
        submitRequest(first, SecretsRequest.addHosts(List.of(host)));
        return host;
    }

    private void waitUntilSecondKnows(HostRecord host) {
        Prover prover = second.getProver(1);
        waitUntil(() -> prover.getNetwork().secrets().hosts().contains(host) && prover.applySecrets());
    }
}
