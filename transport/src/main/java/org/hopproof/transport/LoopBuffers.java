package org.hopproof.transport;

import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.hopproof.relay.link.Frames;
import org.jspecify.annotations.Nullable;

/** The buffers in which an event loop builds and opens messages, for any endpoint on it. Confined to that loop. */
final class LoopBuffers {
    private static final int BATCH_SIZE = 32;
    private static final Map<EventLoop, LoopBuffers> BY_EVENT_LOOP = Collections.synchronizedMap(new WeakHashMap<>());

    final MessageCodec codec = new MessageCodec();
    final byte[] questions = new byte[MessageCodec.MAX_PLAINTEXT_LENGTH];
    final Question[] questionBatch =
            Stream.generate(Question::new).limit(BATCH_SIZE).toArray(Question[]::new);
    final byte[] replies = new byte[MessageCodec.MAX_PLAINTEXT_LENGTH];
    final byte[] lookupResults = new byte[Frames.MAX_LENGTH];

    /** The writer whose unsent message is in {@link #replies}. */
    QuestionReceiver.@Nullable ReplyWriter replyWriter;

    private LoopBuffers() {}

    /** Thread-safe. */
    static LoopBuffers of(EventLoop eventLoop) {
        return BY_EVENT_LOOP.computeIfAbsent(eventLoop, unused -> new LoopBuffers());
    }
}
