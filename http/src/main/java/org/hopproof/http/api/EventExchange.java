package org.hopproof.http.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.leaks.LeakEventLog;

/** Streams a network's leak events as JSON Lines. It holds one chunk at a time, however slowly the client reads. */
final class EventExchange implements Exchange {
    private static final int TARGET_CHUNK_LENGTH = 32 << 10;

    private final HttpConnection connection;
    private final Channel channel;
    private final LeakEventLog events;
    private final LeakEventLog.Reader reader;
    private final Runnable releasePermit;
    private final AtomicBoolean isSendScheduled = new AtomicBoolean();
    private final Runnable subscriber = this::scheduleSend;
    private boolean isChunkUnsent;
    private boolean isFinished;

    EventExchange(HttpConnection connection, LeakEventLog events, LeakEventLog.Reader reader, Runnable releasePermit) {
        this.connection = connection;
        this.events = events;
        this.reader = reader;
        this.releasePermit = releasePermit;
        channel = connection.getChannel();
        events.addSubscriber(subscriber);
        connection.startStream();
        scheduleSend();
    }

    private void scheduleSend() {
        if (!isSendScheduled.getAndSet(true)) {
            channel.eventLoop().execute(this::sendChunk);
        }
    }

    private void sendChunk() {
        isSendScheduled.set(false);
        if (isFinished || isChunkUnsent) {
            return;
        }
        if (reader.isFinished()) {
            onAbort();
            connection.endStream();
            return;
        }
        ByteBuf lines = formatChunk();
        if (!lines.isReadable()) {
            lines.release();
            return;
        }
        isChunkUnsent = true;
        connection.sendLines(lines).addListener(write -> {
            isChunkUnsent = !write.isSuccess();
            scheduleSend();
        });
    }

    private ByteBuf formatChunk() {
        ByteBuf lines = channel.alloc().buffer();
        try (JsonGenerator generator = JsonLines.createGenerator(new ByteBufOutputStream(lines))) {
            while (lines.readableBytes() < TARGET_CHUNK_LENGTH && reader.writeNext(generator)) {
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
        events.removeSubscriber(subscriber);
        releasePermit.run();
        connection.releaseQuota();
    }
}
