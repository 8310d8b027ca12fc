package org.hopproof.router.bgp;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateWriter;
import org.hopproof.router.session.RouterConnection;

/** Writes returned routes to the session on which a router receives them. Batches of them are encoded on
 * any thread, and written in order. Runs on that session's event loop. */
final class VerdictSender {
    private static final int BATCH_BYTES = 1 << 18;
    private static final int MAX_UNWRITTEN_BATCH_COUNT = 8;

    final NextHops nextHops;

    /** Whether the session only receives, and so gets every route with its verdict. */
    final boolean isStrict;

    /** Whether the router may be FRR, which selects a rejection only if its next hop resolves, and sends it back. */
    final boolean mayBeFrr;

    private final RouterConnection connection;
    private final Channel channel;
    private final Runnable writeListener;
    private final int families;

    /**
     * Empty unless the session offers graceful restart. FRR acts on End-of-RIB from any session: if the node's precedes
     * the neighbors' sessions, it ends its graceful restart and deletes all BGP routes from the kernel.
     */
    private final int endOfRibFamilies;

    private final int enhancedRefreshFamilies;
    private final int maxMessageLength;
    private final ArrayDeque<OutputBatch> unwrittenBatches = new ArrayDeque<>();
    private final ArrayDeque<OutputBatch> spareBatches = new ArrayDeque<>();
    private OutputBatch openBatch = new OutputBatch();

    /** {@code writeListener} runs when a batch was written, which may have made this sender writable. */
    VerdictSender(RouterConnection connection, OpenMessage routerOpen, NextHops nextHops, Runnable writeListener) {
        this.connection = connection;
        this.writeListener = writeListener;
        channel = connection.getChannel();
        this.nextHops = nextHops;
        isStrict = (routerOpen.addPathSendFamilies & routerOpen.families) == 0;
        mayBeFrr = routerOpen.hasHostname && !isStrict;
        families = routerOpen.families & routerOpen.addPathReceiveFamilies;
        endOfRibFamilies = routerOpen.sendsEndOfRib ? families : 0;
        enhancedRefreshFamilies = routerOpen.hasEnhancedRouteRefresh ? families : 0;
        maxMessageLength = routerOpen.hasExtendedMessages
                ? MessageHeader.MAX_EXTENDED_MESSAGE_LENGTH
                : MessageHeader.MAX_MESSAGE_LENGTH;
    }

    boolean isWritable() {
        // The channel is asked once for each batch.
        return openBatch.getMaxByteCount() > 0
                || (unwrittenBatches.size() < MAX_UNWRITTEN_BATCH_COUNT && channel.isWritable());
    }

    /** Returns whether the router negotiated ADD-PATH receive for {@code family}. */
    boolean acceptsFamily(Family family) {
        return family.isIn(families);
    }

    /**
     * Returns false, and writes nothing, if the route exceeds the message length limit.
     *
     * @param code the value of the verdict community, with which the attributes of {@code entry} end
     * @param entry as in {@link ReceivedAttributes}, with attributes of {@code attributeLength} bytes
     */
    boolean writeAnnouncement(Update route, int pathId, int code, byte[] entry, int attributeLength) {
        if (UpdateWriter.MAX_ROUTE_OVERHEAD + attributeLength > maxMessageLength) {
            return false;
        }
        addRow(route, pathId, code, entry, attributeLength);
        return true;
    }

    void writeWithdrawal(Update route, int pathId) {
        addRow(route, pathId, OutputBatch.WITHDRAWAL, ReceivedAttributes.EMPTY_ENTRY, 0);
    }

    /** Writes End-of-RIB for those of the set {@code markedFamilies} that are in {@link #endOfRibFamilies}. */
    void writeEndOfRib(int markedFamilies) {
        writeMarkers(markedFamilies & endOfRibFamilies, OutputBatch.END_OF_RIB);
    }

    /** Writes the start or the end of a route refresh, if the router offers enhanced route refresh. */
    void writeRefreshMarker(int markedFamilies, int code) {
        writeMarkers(markedFamilies & enhancedRefreshFamilies, code);
    }

    private void writeMarkers(int markedFamilies, int code) {
        Update marker = new Update();
        for (Family family : Family.values()) {
            if (family.isIn(markedFamilies)) {
                marker.ipVersion = family.ipVersion;
                addRow(marker, 0, code, ReceivedAttributes.EMPTY_ENTRY, 0);
            }
        }
    }

    private void addRow(Update route, int pathId, int code, byte[] entry, int attributeLength) {
        openBatch.addRow(route, pathId, code, entry, attributeLength);
        if (openBatch.getMaxByteCount() >= BATCH_BYTES) {
            flush();
        }
    }

    void flush() {
        OutputBatch batch = openBatch;
        if (batch.getMaxByteCount() > 0) {
            openBatch = spareBatches.isEmpty() ? new OutputBatch() : spareBatches.pop();
            unwrittenBatches.add(batch);
            connection.runCodecTask(
                    batch.getMaxByteCount(),
                    () -> batch.encodeMessages(maxMessageLength, channel.alloc()),
                    this::writeEncodedBatches);
        }
    }

    /** A closed channel releases the buffers. */
    private void writeEncodedBatches() {
        while (!unwrittenBatches.isEmpty() && unwrittenBatches.element().messages != null) {
            OutputBatch batch = unwrittenBatches.remove();
            channel.writeAndFlush(batch.messages);
            batch.clear();
            spareBatches.push(batch);
        }
        writeListener.run();
    }
}
