package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.Test;

class ClientLimitsTest {
    private static final int ASN = 64500;
    private static final int OTHER_ASN = 64501;

    private final Command commit =
            Commands.commit(new InMemoryLog().getDirectory(), ASN, NetworkKeys.generate(), 1, 1, new byte[32]);
    private long nanos = -5_000_000_000L;

    private final ClientLimits limits = new ClientLimits(new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    });

    private void chargeCommits(int account, int count, Outcome outcome) {
        limits.chargeCommands(account, 1, Collections.nCopies(count, commit), Collections.nCopies(count, outcome));
    }

    @Test
    void networkIsRefusedAfterItsBurstUntilTimePasses() {
        chargeCommits(ASN, ClientLimits.COMMAND_BURST_COUNT - 1, Outcome.APPLIED);
        limits.checkCommands(ASN, List.of(commit));
        chargeCommits(ASN, 1, Outcome.APPLIED);
        assertThatThrownBy(() -> limits.checkCommands(ASN, List.of(commit))).hasMessageContaining("AS64500 exceeds");

        nanos += 20_000_000;
        limits.checkCommands(ASN, List.of(commit));
    }

    @Test
    void replayedCommandsAreChargedToTheSenderAndNotToTheirSigner() {
        chargeCommits(OTHER_ASN, 5000, Outcome.DUPLICATE);

        assertThatThrownBy(() -> limits.checkCommands(OTHER_ASN, List.of())).hasMessageContaining("duplicates");
        limits.checkCommands(ASN, List.of(commit));
    }

    @Test
    void largeReadsCountByTheirSize() {
        limits.chargeRead(ASN, 200 << 20);

        assertThatThrownBy(() -> limits.checkRead(ASN)).hasMessageContaining("limit on reads");
        limits.checkRead(OTHER_ASN);
    }

    private static Transaction createTransaction(int asn, int length) {
        return new Transaction(
                asn, null, Writers.of(new Fingerprint("a".repeat(64))), new byte[length], List.of(), null);
    }

    @Test
    void networkThatWritesTooOftenIsRefusedWithTheCauseUntilTimePasses() {
        for (int count = 0; count < ClientLimits.WRITE_BURST_COUNT; count++) {
            assertThat(limits.admitTransaction(createTransaction(ASN, 2048))).isNull();
        }
        assertThat(limits.admitTransaction(createTransaction(ASN, 2048))).contains("AS64500 exceeds 50 writes");
        assertThat(limits.admitTransaction(createTransaction(OTHER_ASN, 2048))).isNull();

        nanos += 20_000_000;
        assertThat(limits.admitTransaction(createTransaction(ASN, 2048))).isNull();
    }

    @Test
    void networkThatWritesTooMuchIsRefusedWithTheCause() {
        for (int count = 0; count < ClientLimits.WRITE_BURST_KIB / 1024; count++) {
            assertThat(limits.admitTransaction(createTransaction(ASN, 1 << 20))).isNull();
        }

        assertThat(limits.admitTransaction(createTransaction(ASN, 2048))).contains("AS64500 exceeds 1024 KiB");
    }

    @Test
    void fullQueueStillAdmitsAnotherAccountsSmallRequest() {
        limits.addQueuedBytes(OTHER_ASN, 32 << 20);
        assertThatThrownBy(() -> limits.addQueuedBytes(OTHER_ASN, 1)).hasMessageContaining("queue");
        assertThatThrownBy(() -> limits.addQueuedBytes(ASN, 1 << 20)).hasMessageContaining("queue");

        limits.addQueuedBytes(ASN, 4096);
    }
}
