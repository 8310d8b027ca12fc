package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.hopproof.prover.budget.HostCheckpoint;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.junit.jupiter.api.Test;

/** A move from the files of one of two hosts. */
class MovedStandbyTest extends StandbyTestBase {
    @Test
    void anOldLedgerOfTheStandbyIsLost() throws IOException {
        waitUntilProves(second, first.getProver(1).getPolicy());
        // A running committer could exclude the standby during its restart, and the move would then wait for a policy.
        first.stop();
        Path disk = copyDisk(second);
        MovedLedgerTest.payCharge(second);

        assertThat(moveFrom(disk).getProver(1).getBudget().createReport().parseStatus())
                .isEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void aCurrentLedgerPassesWhateverTheOtherHostHasPaid() throws IOException {
        Path disk = copyDisk(first);
        MovedLedgerTest.payCharge(second);

        assertThat(moveFrom(disk).getProver(1).getBudget().createReport().parseStatus())
                .isNotEqualTo(Status.LEDGER_LOST);
    }

    @Test
    void settingsThatLackAChangeOfTheStandbyAreLost() throws IOException {
        Path disk = copyDisk(first);
        first.stop();
        second.replication.sharedSettings().changeValues(1, Set.of("mode"), values -> values.put("mode", "changed"));
        waitUntil(() -> {
            var directory = fixture.log.getDirectory();
            return HostCheckpoint.read(directory, directory.findHostIndex(second.fingerprint))
                            .settingsGeneration()
                    > 0;
        });

        assertThat(moveFrom(disk).replication.sharedSettings().isLost(1)).isTrue();
    }

    private TestHost moveFrom(Path disk) throws IOException {
        first.stop();
        second.stop();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(disk, moved.dataDirectory);
        Identity identity = Identity.generate();
        moved.fingerprint = identity.getFingerprint();
        moved.replication = new Replicator.Settings(
                identity,
                Transport.Interceptor.NONE,
                null,
                Path.of(moved.dataDirectory + "-rejoin"),
                new SharedSettings(moved.dataDirectory, Clock.SYSTEM));
        MovedLedgerTest.moveNetwork(moved);
        return moved;
    }
}
