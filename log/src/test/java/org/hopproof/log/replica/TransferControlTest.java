package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.replica.TransferControl.Route;
import org.hopproof.log.storage.RaftCodec;
import org.junit.jupiter.api.Test;

class TransferControlTest {
    private static final int FULL_LENGTH = 1 << 20;

    private final TransferControl control = new TransferControl();
    private int term = 1;
    private long sequenceNumber;
    private long nowNanos;

    private Route sendEntries(int count, int length) {
        return control.routeMessage(
                RaftCodec.FACTORY
                        .createAppendEntriesRequestBuilder()
                        .setGroupId(RaftCodec.GROUP_ID)
                        .setSender(() -> "leader")
                        .setTerm(term)
                        .setFlowControlSequenceNumber(++sequenceNumber)
                        .setLogEntries(IntStream.rangeClosed(1, count)
                                .mapToObj(index -> RaftCodec.createEntry(index, term, new byte[length]))
                                .toList())
                        .build(),
                nowNanos);
    }

    /** Returns the flow control number that Raft sees. */
    private long receiveResponse(long number) {
        RaftMessage response = RaftCodec.FACTORY
                .createAppendEntriesSuccessResponseBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setSender(() -> "follower")
                .setTerm(term)
                .setFlowControlSequenceNumber(number)
                .build();
        return ((AppendEntriesSuccessResponse) control.filterResponse(response, nowNanos))
                .getFlowControlSequenceNumber();
    }

    private static List<LogEntry> getEntries(Route route) {
        return ((AppendEntriesRequest) route.message()).getLogEntries();
    }

    private void assertHeartbeat(Route route) {
        assertThat(route.transfer()).isNull();
        assertThat(getEntries(route)).isEmpty();
    }

    @Test
    void onlySmallEntriesUseTheControlConnection() {
        Route small = sendEntries(4, TransferControl.MAX_CONTROL_LENGTH / 4);
        assertThat(small.transfer()).isNull();
        assertThat(getEntries(small)).hasSize(4);
        assertThat(sendEntries(5, TransferControl.MAX_CONTROL_LENGTH / 4).transfer())
                .isNotNull();
    }

    @Test
    void retransmissionsAreHeartbeatsUntilTheTransferIsAnswered() {
        Route first = sendEntries(1, FULL_LENGTH);
        assertHeartbeat(sendEntries(1, FULL_LENGTH));
        assertThat(receiveResponse(2)).isEqualTo(2);
        assertHeartbeat(sendEntries(1, FULL_LENGTH));
        control.recordDelivery(first.transfer());
        receiveResponse(3);
        assertHeartbeat(sendEntries(1, FULL_LENGTH));

        assertThat(receiveResponse(1)).isEqualTo(4);
        assertThat(sendEntries(1, FULL_LENGTH).transfer()).isNotNull();
    }

    @Test
    void transferThatTheFollowerDroppedIsRepeated() {
        control.recordDelivery(sendEntries(1, FULL_LENGTH).transfer());
        assertHeartbeat(sendEntries(1, FULL_LENGTH));
        receiveResponse(2);

        assertThat(sendEntries(1, FULL_LENGTH).transfer()).isNotNull();
    }

    @Test
    void newTermAndAddedReplicaDoNotWaitForAnEarlierTransfer() {
        sendEntries(1, FULL_LENGTH);
        term++;
        assertThat(sendEntries(1, FULL_LENGTH).transfer()).isNotNull();
        sequenceNumber = 0;
        assertThat(sendEntries(1, FULL_LENGTH).transfer()).isNotNull();
    }

    @Test
    void batchHoldsWhatTheLinkMovesInASecondAndAtLeastOneEntry() {
        assertThat(getEntries(sendEntries(8, FULL_LENGTH))).hasSize(1);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(500);
        receiveResponse(sequenceNumber);
        assertThat(getEntries(sendEntries(8, FULL_LENGTH))).hasSize(2);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
        receiveResponse(sequenceNumber);
        assertThat(getEntries(sendEntries(8, FULL_LENGTH))).hasSize(4);
        nowNanos += TimeUnit.SECONDS.toNanos(60);
        receiveResponse(sequenceNumber);
        assertThat(getEntries(sendEntries(8, FULL_LENGTH))).hasSize(1);
    }

    @Test
    void heartbeatsStopOnlyIfTransfersFailToAFollowerThatAnswers() {
        for (int count = 0; count < 10; count++) {
            control.recordFailure(sendEntries(1, FULL_LENGTH).transfer());
        }
        for (int count = 0; count < TransferControl.MAX_BLOCKED_COUNT; count++) {
            Route failing = sendEntries(1, FULL_LENGTH);
            assertHeartbeat(sendEntries(1, FULL_LENGTH));
            receiveResponse(sequenceNumber);
            control.recordFailure(failing.transfer());
        }
        Route last = sendEntries(1, FULL_LENGTH);
        assertThat(sendEntries(1, FULL_LENGTH)).isNull();

        control.recordDelivery(last.transfer());
        assertHeartbeat(sendEntries(1, FULL_LENGTH));
    }
}
