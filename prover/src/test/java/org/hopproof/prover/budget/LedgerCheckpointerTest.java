package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE;
import static org.hopproof.prover.budget.BudgetFixture.NETWORK;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetReport.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerCheckpointerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void checkpointReachesTheLogAfterAnOutageAndLocksNoIntactLedger(@TempDir Path directory) throws Exception {
        InMemoryLog log = new InMemoryLog();
        NetworkKeys keys = NetworkKeys.generate();
        HostRecord host =
                new HostRecord(Address.parse("127.0.0.1:1"), Identity.generate().getFingerprint());
        log.listAsns(NETWORK);
        log.admit(List.of(keys.createAdmission(NETWORK)));
        log.appendAll(List.of(Commands.bindHost(log.getDirectory(), NETWORK, keys, host)))
                .join();
        try (BudgetFixture fixture = new BudgetFixture(directory);
                LogMirror mirror = LogMirror.start(log, Clock.SYSTEM)) {
            mirror.whenSynced().join();
            fixture.start(BudgetSettings.DEFAULT);
            fixture.group.startCheckpoints(
                    mirror, host.fingerprint(), view -> Optional.of(new BudgetGroup.Signer(NETWORK, keys)), () -> 0);

            log.setAvailable(false);
            fixture.isLogAvailable = false;
            assertThat(fixture.sendQuestion(QUERIER, CHARGEABLE[0]).isAnswered())
                    .isFalse();
            assertThat(log.getDirectory().getLedgerSequence(0)).isZero();
            log.setAvailable(true);
            waitUntil(TIMEOUT, () -> log.getDirectory().getLedgerSequence(0) > 0);

            fixture.loggedCheckpoint.set(log.getDirectory().getLedgerSequence(0));
            fixture.restart();
            assertThat(fixture.budget.createReport().parseStatus()).isEqualTo(Status.OPEN);
        }
    }
}
