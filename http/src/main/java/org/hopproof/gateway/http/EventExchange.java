package org.hopproof.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.gateway.format.JsonLines;

/**
 * Streams a network's leaks as JSON Lines. A slow client never delays the verifier: it reads from the history, and is
 * sent a {@code gap} event for what has been overwritten there.
 */
final class EventExchange implements Exchange {
    private static final int MAX_CHUNK_EVENT_COUNT = 256;

    private final HttpConnection connection;
    private final Channel channel;
    private final LeakHistory history;
    private final Runnable releasePermit;
    private final AtomicBoolean isSendScheduled = new AtomicBoolean();
    private final Runnable subscriber = this::scheduleSend;
    private final long endSequence;
    private long nextSequence;
    private boolean isFinished;

    /** Starts with the last {@code recentCount} leaks, and without {@code isFollowing} ends after them. */
    EventExchange(
            HttpConnection connection,
            LeakHistory history,
            int recentCount,
            boolean isFollowing,
            Runnable releasePermit) {
        this.connection = connection;
        this.history = history;
        this.releasePermit = releasePermit;
        channel = connection.getChannel();
        nextSequence = history.findRecentStart(recentCount);
        endSequence = isFollowing ? Long.MAX_VALUE : history.findRecentStart(0);
        history.addSubscriber(subscriber);
        connection.startStream();
        scheduleSend();
    }

    private void scheduleSend() {
        if (!isSendScheduled.getAndSet(true)) {
            channel.eventLoop().execute(this::sendEvents);
        }
    }

    @Override
    public void onWritable() {
        scheduleSend();
    }

    private void sendEvents() {
        isSendScheduled.set(false);
        if (isFinished || !channel.isWritable()) {
            return;
        }
        if (nextSequence >= endSequence) {
            onAbort();
            connection.endStream();
            return;
        }
        List<LeakEvent> events =
                history.getEvents(nextSequence, (int) Math.min(MAX_CHUNK_EVENT_COUNT, endSequence - nextSequence));
        if (!events.isEmpty()) {
            connection.sendLines(formatEvents(events));
            nextSequence = events.get(events.size() - 1).sequence() + 1;
            scheduleSend();
        }
    }

    private ByteBuf formatEvents(List<LeakEvent> events) {
        ByteBuf lines = channel.alloc().buffer();
        try (JsonGenerator generator = JsonLines.createGenerator(new ByteBufOutputStream(lines))) {
            long missedCount = events.get(0).sequence() - nextSequence;
            if (missedCount > 0) {
                generator.writeStartObject();
                generator.writeStringField("type", "gap");
                generator.writeNumberField("missed_count", missedCount);
                generator.writeEndObject();
                JsonLines.endLine(generator);
            }
            for (LeakEvent event : events) {
                event.write(generator);
                JsonLines.endLine(generator);
            }
        } catch (IOException e) {
            lines.release();
            throw new UncheckedIOException(e);
        }
        return lines;
    }

    @Override
    public void onAbort() {
        isFinished = true;
        history.removeSubscriber(subscriber);
        releasePermit.run();
        connection.releaseQuota();
    }
}
