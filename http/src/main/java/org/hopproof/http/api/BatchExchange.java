package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.http.api.LineSplitter.LineGroup;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams update lines in and result lines out, in input order and in bounded memory.
 *
 * <p>A full socket stops the pipeline, and a full pipeline stops reading. That alone would deadlock with a client
 * that reads nothing until it has sent everything, as most HTTP libraries do. So while the output is stalled the
 * input is read on, into a temporary file. A failure closes the connection without the final chunk, which every
 * client reports as a truncated response.
 *
 * <p>A group of lines enters the pipeline only once the quota has reserved the largest output that it can produce.
 * Most of that is returned after parsing, before the group waits for its verdicts.
 */
final class BatchExchange implements Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(BatchExchange.class);
    private static final int MAX_PENDING_GROUP_COUNT = 128;
    private static final int READ_AHEAD_LENGTH = 512 << 10;
    private static final int MAX_MEMORY_LENGTH = 2 << 20;
    private static final int BUFFER_BYTES = MAX_MEMORY_LENGTH + (1 << 20);
    private static final int TICK_MILLIS = 100;
    private static final int STALL_TIMEOUT_MILLIS = 120_000;

    private record PendingGroup(CompletableFuture<ByteBuf> lines, int lineCount, Quota.Reservation memory) {}

    private final HttpConnection connection;
    private final Channel channel;
    private final BatchPipeline pipeline;
    private final Runnable releasePermit;
    private final InputSpool spool;
    private final LineSplitter splitter;
    private final Quota.Reservation bufferMemory;
    private final Queue<PendingGroup> pendingGroups = new ArrayDeque<>();
    private final Future<?> ticker;
    private final int maxPendingLineCount;
    private @Nullable LineGroup nextGroup;
    private int nextGroupIndex;
    private int pendingLineCount;
    private int ticksSinceInput;
    private int ticksSinceOutput;
    private boolean isInputComplete;
    private boolean isAdvanceScheduled;
    private boolean isFinished;

    /** Runs {@code releasePermit} when the batch ends or is refused. {@code spooledBytes} is the host's total. */
    BatchExchange(HttpConnection connection, BatchPipeline pipeline, AtomicLong spooledBytes, Runnable releasePermit)
            throws ApiException {
        bufferMemory = connection.createReservation();
        try {
            // A batch is admitted only if it leaves enough for one group; otherwise none could advance.
            bufferMemory.resize(BUFFER_BYTES + 2 * BatchPipeline.TARGET_OUTPUT_LENGTH);
            bufferMemory.resize(BUFFER_BYTES);
        } catch (ApiException e) {
            releasePermit.run();
            throw e;
        }
        spool = new InputSpool(MAX_MEMORY_LENGTH, spooledBytes);
        splitter = new LineSplitter(spool, pipeline.getTargetGroupLength());
        this.connection = connection;
        this.pipeline = pipeline;
        maxPendingLineCount = pipeline.getMaxPendingLineCount();
        this.releasePermit = releasePermit;
        channel = connection.getChannel();
        ticker = channel.eventLoop()
                .scheduleWithFixedDelay(
                        TaskGuard.guardTask(this::onTick), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        connection.startStream();
    }

    @Override
    public void onContent(ByteBuf content) {
        ticksSinceInput = 0;
        try {
            if (!isFinished) {
                spool.append(content);
                scheduleAdvance();
            }
        } catch (IOException e) {
            failBatch(e);
        }
    }

    @Override
    public void onRequestEnd() {
        isInputComplete = true;
        scheduleAdvance();
    }

    @Override
    public void onWritable() {
        advanceBatch();
    }

    private void onTick() {
        if (Math.min(++ticksSinceInput, ++ticksSinceOutput) > STALL_TIMEOUT_MILLIS / TICK_MILLIS) {
            channel.close();
        } else {
            advanceBatch();
        }
    }

    /** Runs after the current burst of reads, whose lines then form whole groups. */
    private void scheduleAdvance() {
        if (!isAdvanceScheduled) {
            isAdvanceScheduled = true;
            channel.eventLoop().execute(() -> {
                isAdvanceScheduled = false;
                advanceBatch();
            });
        }
    }

    private void advanceBatch() {
        if (isFinished) {
            return;
        }
        try {
            sendCompletedGroups();
            submitGroups();
        } catch (IOException | CompletionException e) {
            failBatch(e);
            return;
        }
        if (isInputComplete && pendingGroups.isEmpty() && nextGroup == null) {
            releaseResources();
            channel.config().setAutoRead(true);
            connection.endStream();
        } else {
            boolean isOutputStalled = ticksSinceOutput >= 2 && !channel.isWritable();
            channel.config().setAutoRead(spool.getLength() < READ_AHEAD_LENGTH || (isOutputStalled && !spool.isFull()));
        }
    }

    private void sendCompletedGroups() {
        while (!pendingGroups.isEmpty() && pendingGroups.element().lines().isDone() && channel.isWritable()) {
            ByteBuf lines = pendingGroups.element().lines().join();
            pendingLineCount -= pendingGroups.element().lineCount();
            Quota.Reservation memory = pendingGroups.remove().memory();
            connection.sendLines(lines).addListener(ignored -> memory.release());
            ticksSinceOutput = 0;
        }
    }

    private void submitGroups() throws IOException {
        while (pendingGroups.size() < MAX_PENDING_GROUP_COUNT) {
            if (nextGroup == null) {
                nextGroup = splitter.pollGroup(isInputComplete);
            }
            if (nextGroup == null || pendingLineCount + nextGroup.ends().length > maxPendingLineCount) {
                return;
            }
            Quota.Reservation memory = connection.createReservation();
            // All of it is charged, because a batch has many groups.
            long inputBytes = (long) Quota.UNCHARGED_BYTES + nextGroup.bytes().length;
            if (!memory.tryResize(inputBytes + pipeline.getMaxOutputLength(nextGroup))) {
                return;
            }
            int groupIndex = nextGroupIndex++;
            CompletableFuture<BatchPipeline.ParsedGroup> parsed = pipeline.parseGroup(nextGroup)
                    .thenApply(group -> {
                        memory.tryResize(inputBytes + pipeline.getMaxOutputLength(group));
                        return group;
                    });
            CompletableFuture<ByteBuf> lines = parsed.thenCompose(group -> pipeline.verifyGroup(group, groupIndex))
                    .thenApply(output -> {
                        memory.tryResize(Quota.UNCHARGED_BYTES + output.capacity());
                        return output;
                    });
            pendingGroups.add(new PendingGroup(lines, nextGroup.ends().length, memory));
            pendingLineCount += nextGroup.ends().length;
            nextGroup = null;
            parsed.thenRunAsync(this::scheduleAdvance, channel.eventLoop());
            lines.whenCompleteAsync((ignored, failure) -> scheduleAdvance(), channel.eventLoop());
        }
    }

    private void failBatch(Exception cause) {
        LOG.warn("Aborting the HTTP batch from {}", channel.remoteAddress(), cause);
        releaseResources();
        channel.close();
    }

    @Override
    public void onAbort() {
        releaseResources();
        connection.releaseQuota();
    }

    private void releaseResources() {
        if (isFinished) {
            return;
        }
        isFinished = true;
        ticker.cancel(false);
        releasePermit.run();
        bufferMemory.release();
        pendingGroups.forEach(group -> group.lines()
                .thenAccept(ByteBuf::release)
                .whenComplete((ignored, failure) -> group.memory().release()));
        try {
            spool.close();
        } catch (IOException e) {
            LOG.warn("Cannot close the spool file of an HTTP batch", e);
        }
    }
}
