package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.KnownIssue;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.MoveFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Known cases in which a move from a copy of the standby's files drops an acknowledged change of customers. */
class MoveDataLossTest extends StandbyTestBase {
    private Path movedDisk;

    @BeforeEach
    void prepareMove() throws IOException {
        movedDisk = copyDisk(second);
        MoveFile.saveKey(
                movedDisk,
                second.replication.identity(),
                List.of(second.getProver(1).getNetwork()));
        waitUntilReplicated();
    }

    @Test
    @KnownIssue
    void moveKeepsTheCustomersOfAHostThatIsDown() throws IOException {
        addCustomerAndStopHosts();
        MoveFile.fetchLastChanges(movedDisk, Environment.SYSTEM);

        assertThat(finishMove().customers()).as("the customers").containsExactly(9);
    }

    @Test
    @KnownIssue
    void moveKeepsAChangeOfCustomersBetweenItsFetchAndItsTakeover() throws IOException {
        MoveFile.fetchLastChanges(movedDisk, Environment.SYSTEM);
        addCustomerAndStopHosts();

        assertThat(finishMove().customers()).as("the customers").containsExactly(9);
    }

    /** Repeats the change while it is refused because a host has not replied in time. */
    private void addCustomerAndStopHosts() throws IOException {
        waitUntil(() -> first.getProver(1)
                .setPolicy(new Policy(1, asns(2), NONE, asns(9)))
                .handle((epoch, failure) -> failure == null)
                .join());
        first.stop();
        second.stop();
    }

    /** Returns the policy on the new host. */
    private Policy finishMove() throws IOException {
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(movedDisk, moved.dataDirectory);
        MovedLedgerTest.moveNetwork(moved);
        return moved.getProver(1).getPolicy();
    }
}
