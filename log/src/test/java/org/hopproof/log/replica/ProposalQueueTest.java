package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.log.replica.ProposalQueue.Waiting;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
    private static final long RATE = 10_000;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long nanos = -1_000_000_000L;
    private final ProposalQueue queue = new ProposalQueue(nanos);

    private Waiting addProposal(int account, int publicLength) {
        return queue.addProposal(new Proposal(account, publicLength, 1, new byte[0]), nanos);
    }

    @Test
    void waitingProposalsShareOneEntryUpToItsLength() {
        List<Waiting> added = IntStream.range(0, 6)
                .mapToObj(index -> queue.addProposal(
                        new Proposal(1, 0, 1, new byte[ProposalQueue.TARGET_ENTRY_LENGTH / 4]), nanos))
                .toList();

        assertThat(queue.takeEntry(nanos, RATE)).isEqualTo(added.subList(0, 4));
        assertThat(queue.takeEntry(nanos, RATE)).isEqualTo(added.subList(4, 6));
    }

    /** Accounts 1 to 3 each offer more than the whole limit, in proposals of different lengths. */
    @Test
    void saturatingAccountsShareTheLimitEquallyAndALightOneIsNotDelayed() {
        addProposal(9, (int) (RATE * TimeUnit.NANOSECONDS.toSeconds(ProposalQueue.BURST_NANOS)));
        queue.takeEntry(nanos, RATE);
        int stepCount = 6000;
        long[] servedLengths = new long[5];
        int lightStep = 0;
        int maxLightDelay = 0;
        for (int step = 0; step < stepCount; step++, nanos += STEP_NANOS) {
            IntStream.range(0, 10).forEach(index -> addProposal(1, 50));
            addProposal(2, 200);
            addProposal(3, 1000);
            if (step % 100 == 0) {
                addProposal(4, 50);
                lightStep = step;
            }
            for (Waiting served : queue.takeEntry(nanos, RATE)) {
                servedLengths[served.proposal.account()] += served.proposal.publicLength();
                maxLightDelay =
                        served.proposal.account() == 4 ? Math.max(maxLightDelay, step - lightStep) : maxLightDelay;
            }
            assertThat(queue.takeExpired(nanos)).noneMatch(expired -> expired.proposal.account() == 4);
        }

        long limit = RATE * TimeUnit.NANOSECONDS.toSeconds(stepCount * STEP_NANOS);
        assertThat(LongStream.of(servedLengths).sum()).isBetween(limit - 1000, limit + 1000);
        assertThat(Arrays.copyOfRange(servedLengths, 1, 4))
                .satisfies(lengths ->
                        assertThat(LongStream.of(lengths).min().orElseThrow()).isGreaterThan(limit * 32 / 100));
        assertThat(servedLengths[4]).isEqualTo(50L * stepCount / 100);
        // The time of one proposal of each other account.
        assertThat(maxLightDelay).isLessThanOrEqualTo(14);
    }

    @Test
    void operatorAndPrivateWritesPassAnExhaustedLimitAndOthersExpire() {
        addProposal(1, 1_000_000);
        queue.takeEntry(nanos, RATE);
        Waiting limited = addProposal(2, 50);
        Waiting operator = addProposal(ClientLimits.OPERATOR_ACCOUNT, 100_000);
        Waiting write = queue.addProposal(new Proposal(3, 0, 1, new byte[64 << 10]), nanos);

        assertThat(queue.takeEntry(nanos, RATE)).containsExactlyInAnyOrder(operator, write);
        assertThat(queue.takeExpired(nanos + ProposalQueue.TIMEOUT_NANOS - 1)).isEmpty();
        assertThat(queue.takeExpired(nanos + ProposalQueue.TIMEOUT_NANOS)).containsExactly(limited);
        assertThat(queue.isEmpty()).isTrue();
    }
}
