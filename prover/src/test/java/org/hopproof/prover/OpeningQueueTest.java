package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpeningQueueTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final OpeningQueue queue = new OpeningQueue();
    private final List<Integer> servedQueriers = new ArrayList<>();

    private int fillQueue(int querier, CompletableFuture<?> checkpoint) {
        int taskCount = 0;
        for (; !queue.isFull(querier); taskCount++) {
            queue.submitTask(channel.eventLoop(), querier, checkpoint, () -> servedQueriers.add(querier));
        }
        return taskCount;
    }

    private void runTasks() {
        do {
            channel.runPendingTasks();
        } while (channel.hasPendingTasks());
    }

    @Test
    void floodLeavesEveryQuerierRoomAndItsTurn() {
        for (int querier = 1; querier <= 4; querier++) {
            assertThat(fillQueue(querier, null)).isEqualTo(OpeningQueue.MAX_COUNT_PER_QUERIER);
        }
        assertThat(fillQueue(5, null)).isEqualTo(4);
        runTasks();
        assertThat(servedQueriers).startsWith(1, 2, 3, 4, 5, 1).hasSize(4 * OpeningQueue.MAX_COUNT_PER_QUERIER + 4);
        assertThat(queue.isFull(1)).isFalse();
    }

    @Test
    void tasksThatWaitForACheckpointCountAndRunWhenItFails() {
        CompletableFuture<?> checkpoint = new CompletableFuture<>();
        int taskCount = fillQueue(1, checkpoint);
        runTasks();
        assertThat(servedQueriers).isEmpty();
        checkpoint.cancel(false);
        runTasks();
        assertThat(servedQueriers).hasSize(taskCount);
    }
}
