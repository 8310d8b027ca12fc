package org.hopproof.relay.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final QueueBudget budget = new QueueBudget(8 << 20);
    private final FairQueue queue = new FairQueue(budget);

    private static byte[] createFrame(int flowId, int length) {
        byte[] frame = new byte[length];
        frame[0] = (byte) flowId;
        return frame;
    }

    private static void fillFlow(FairQueue target, int flowId, int length) {
        while (target.offerFrame(flowId, createFrame(flowId, length))) {}
    }

    @Test
    void flowsGetEqualBytesWhateverTheirFrameLengths() {
        for (int count = 0; count < 50; count++) {
            queue.offerFrame(0, createFrame(0, 10_000));
        }
        fillFlow(queue, 1, 100);
        int[] servedBytes = new int[2];
        while (servedBytes[0] < 200_000) {
            byte[] frame = queue.pollFrame();
            servedBytes[frame[0]] += frame.length;
        }
        assertThat(servedBytes[1]).isBetween(180_000, 220_000);
    }

    @Test
    void floodLosesItsOwnFramesAndNoOthers() {
        fillFlow(queue, 0, 1_000);
        assertThat(budget.getDroppedCount()).isEqualTo(1);

        assertThat(queue.offerFrame(1, createFrame(1, 1_000))).isTrue();
        int position = 0;
        while (queue.pollFrame()[0] != 1) {
            position++;
        }
        assertThat(position).isLessThan(10);
    }

    @Test
    void floodedTargetOfAFlowNeitherDropsNorDelaysItsOtherTargets() {
        while (queue.offerFrame(0, 1, createFrame(1, 1_000))) {}

        assertThat(queue.offerFrame(0, 2, createFrame(2, 1_000))).isTrue();
        assertThat(new byte[] {queue.pollFrame()[0], queue.pollFrame()[0]}).containsExactly(1, 2);
    }

    @Test
    void flowWithManyTargetsNeitherDropsNorDelaysAnotherFlow() {
        for (int target = 0; queue.offerFrame(0, target, createFrame(0, 1_000)); target++) {}

        assertThat(queue.offerFrame(1, createFrame(1, 1_000))).isTrue();
        int position = 0;
        while (queue.pollFrame()[0] != 1) {
            position++;
        }
        assertThat(position).isLessThan(10);
    }

    @Test
    void allQueuesTogetherStayWithinTheBudgetAndReturnIt() {
        FairQueue[] queues = new FairQueue[20];
        for (int index = 0; index < queues.length; index++) {
            queues[index] = new FairQueue(budget);
            for (int flowId = 0; flowId < 100; flowId++) {
                fillFlow(queues[index], flowId, 5_000);
            }
        }
        assertThat(budget.getUsedBytes()).isBetween(7L << 20, 8L << 20);

        for (FairQueue full : queues) {
            full.clear();
        }
        assertThat(budget.getUsedBytes()).isZero();
    }
}
