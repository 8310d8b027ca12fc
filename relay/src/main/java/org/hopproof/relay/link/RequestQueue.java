package org.hopproof.relay.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Objects;

/**
 * The unanswered requests of one {@link Link}. They are far smaller than their replies, so they wait here, and the replies
 * are made only when the connection takes them. Confined to the link's event loop.
 */
public final class RequestQueue {
    @FunctionalInterface
    public interface Handler {
        /** Returns whole frames, and moves the reader index of {@code request} past the part that they answer. */
        ByteBuf createReplies(ByteBuf request) throws IOException;

        /** After false, the requests wait for the next {@link Link#sendReplies}. */
        default boolean canReply() {
            return true;
        }
    }

    /** Of the same class as a request. With Netty's empty buffer, a new link would discard the compiled code that sends replies. */
    private static final ByteBuf NO_REQUEST =
            Unpooled.wrappedBuffer(new byte[1]).clear();

    private final FairQueue frames;
    private final Handler handler;
    private ByteBuf current = NO_REQUEST;

    public RequestQueue(QueueBudget budget, Handler handler) {
        frames = new FairQueue(budget);
        this.handler = handler;
    }

    /** Queues a copy of {@code frame}. Returns false if that exceeds a limit of the {@link FairQueue}. */
    public boolean offerRequest(ByteBuf frame) {
        return frames.offerFrame(0, ByteBufUtil.getBytes(frame));
    }

    public boolean isEmpty() {
        return !current.isReadable() && frames.isEmpty();
    }

    boolean hasSendableReplies() {
        return !isEmpty() && handler.canReply();
    }

    ByteBuf pollReplies() throws IOException {
        if (!current.isReadable()) {
            current = Unpooled.wrappedBuffer(Objects.requireNonNull(frames.pollFrame()));
        }
        return handler.createReplies(current);
    }

    public void clear() {
        current = NO_REQUEST;
        frames.clear();
    }
}
