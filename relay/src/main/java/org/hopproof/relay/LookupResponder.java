package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.hopproof.relay.bandwidth.LinkWindow;
import org.hopproof.relay.bandwidth.SharedWindow;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.RequestQueue;
import org.hopproof.relay.store.BundleService;

/** Answers the lookups of one link to a host, as fast as its {@link LinkWindow} allows. Confined to that link's event loop. */
final class LookupResponder implements RequestQueue.Handler {
    /** The field of a queued frame's header that holds the time of its arrival. */
    private static final int ARRIVAL_MILLIS = Frames.TARGET_HOST;

    private final Channel channel;
    private final BundleService bundles;
    private final LinkWindow window;

    LookupResponder(Channel channel, BundleService bundles, SharedWindow sharedWindow, int slotCount) {
        this.channel = channel;
        this.bundles = bundles;
        window = new LinkWindow(
                sharedWindow, slotCount, () -> ThreadLocalRandom.current().nextInt());
    }

    private long readMillis() {
        return TimeUnit.NANOSECONDS.toMillis(channel.eventLoop().ticker().nanoTime());
    }

    void setRoundTrip(int millis) {
        window.setRoundTrip(millis);
    }

    /** Takes the receipt of a {@link Frames#LOOKUPS}, and returns whether the frame has lookups. */
    boolean acceptFrame(ByteBuf frame) throws IOException {
        int length = frame.readableBytes() - Frames.HEADER_LENGTH;
        if (length % LookupFrames.LOOKUP_LENGTH != 0) {
            throw new IOException(length + " bytes are not a whole number of lookups");
        }
        long nowMillis = readMillis();
        window.acceptReceipt(frame.getInt(LookupFrames.RECEIPT), nowMillis);
        frame.setInt(ARRIVAL_MILLIS, (int) nowMillis);
        return length > 0;
    }

    @Override
    public boolean canReply() {
        return window.countSendableResults() > 0;
    }

    @Override
    public ByteBuf createReplies(ByteBuf request) {
        int startIndex = Math.max(request.readerIndex(), Frames.HEADER_LENGTH);
        request.readerIndex(startIndex);
        long nowMillis = readMillis();
        if (window.isTooLate((int) nowMillis - request.getInt(ARRIVAL_MILLIS))) {
            return LookupFrames.createRefusals(request).setInt(LookupFrames.GRANT, window.getGrant());
        }
        // Another event loop may have used the share since canReply.
        int maxCount = Math.max(1, window.countSendableResults());
        ByteBuf results = bundles.createResults(request, maxCount, channel.alloc());
        window.recordResults(results, (request.readerIndex() - startIndex) / LookupFrames.LOOKUP_LENGTH, nowMillis);
        return results;
    }

    void close() {
        window.releaseAll(readMillis());
    }
}
