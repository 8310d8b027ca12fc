package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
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
}
