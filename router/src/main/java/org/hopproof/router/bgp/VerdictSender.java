package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateWriter;
import org.hopproof.router.session.RouterConnection;
import org.jspecify.annotations.Nullable;

/** Writes returned routes to the session on which a router receives them. Runs on that session's event loop. */
final class VerdictSender {
    private static final int BUFFER_BYTES = 1 << 16;

    /** The limit on the batches that the socket's loop has not written yet. */
    private static final int MAX_QUEUED_BYTES = 1 << 19;

    final NextHops nextHops;

    /** Whether the session only receives, and so gets every route with its verdict. */
    final boolean isStrict;

    /** Whether the router may be FRR, which selects a rejection only if its next hop resolves, and sends it back. */
    final boolean mayBeFrr;

    private final RouterConnection connection;
    private final Channel channel;
    private final int maxMessageLength;
    private final int families;

    /**
     * Empty unless the session offers graceful restart. FRR acts on End-of-RIB from any session: if the node's precedes
     * the neighbors' sessions, it ends its graceful restart and deletes all BGP routes from the kernel.
     */
    private final int endOfRibFamilies;

    private final int enhancedRefreshFamilies;
    private final UpdateWriter writer;
    private final ByteWriter attributes = new ByteWriter();
    private byte[] nextHop = {};

    /** The messages since the last write to the channel. */
    private @Nullable ByteBuf output;

    /** The routes with stored attributes since then. */
    private @Nullable ReturnedBatch batch;

    private int queuedBytes;

    VerdictSender(RouterConnection connection, OpenMessage routerOpen, NextHops nextHops) {
        this.connection = connection;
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
        writer = new UpdateWriter(maxMessageLength, true, this::writeMessage);
    }

    boolean isWritable() {
        return queuedBytes < MAX_QUEUED_BYTES && connection.isWritable();
    }

    /** Returns whether the router negotiated ADD-PATH receive for {@code family}. */
    boolean acceptsFamily(Family family) {
        return family.isIn(families);
    }

    /**
     * Returns false, and writes nothing, if the route exceeds the message length limit.
     *
     * @param code the value of the verdict community, with which the attributes end
     */
    boolean writeAnnouncement(Update route, int pathId, int code, ReceivedAttributes received) {
        int length = received.getLength();
        if (!writer.hasCapacityFor(length)) {
            return false;
        }
        attributes.clear().writeBytes(received.entry, 0, length).setByte(length - 1, code);
        Family family = Family.ofIpVersion(route.ipVersion);
        nextHop = ReceivedAttributes.readNextHop(received.entry, received.entry.length, nextHop);
        if (!writer.isAnnouncing(family, nextHop, attributes)) {
            writer.startAnnouncements(family, nextHop).writeBytes(attributes);
        }
        writer.addPrefix(route, pathId);
        return true;
    }

    /**
     * The same for the entry of {@code table} with {@code handle}. All calls between two of {@link #flush} must have the same
     * table.
     */
    boolean writeAnnouncement(Update route, int pathId, int code, AttributeTable table, long handle) {
        if (!writer.hasCapacityFor(AttributeTable.getLength(handle))) {
            // Without its next hop, the entry may still fit.
            return writeAnnouncement(route, pathId, code, table.getAttributes(handle));
        }
        writer.finishMessage();
        if (batch == null) {
            batch = new ReturnedBatch(table);
            table.beginRead();
        }
        batch.addRoute(route, pathId, code, handle, output == null ? 0 : output.writerIndex());
        if (batch.isFull()) {
            writeOutput();
        }
        return true;
    }

    void writeWithdrawal(Update route, int pathId) {
        writer.startWithdrawals(Family.ofIpVersion(route.ipVersion));
        writer.addPrefix(route, pathId);
    }

    /** Writes End-of-RIB for those of the set {@code markedFamilies} that are in {@link #endOfRibFamilies}. */
    void writeEndOfRib(int markedFamilies) {
        for (Family family : Family.values()) {
            if (family.isIn(markedFamilies & endOfRibFamilies)) {
                writer.writeEndOfRib(family);
            }
        }
    }

    /** Writes {@link RouteRefresh#BEGIN} or {@link RouteRefresh#END}, if the router offers enhanced route refresh. */
    void writeRefreshMarker(int markedFamilies, int subtype) {
        writer.finishMessage();
        for (Family family : Family.values()) {
            if (family.isIn(markedFamilies & enhancedRefreshFamilies)) {
                RouteRefresh.writeMessage(attributes.clear(), family, subtype);
                writeMessage(attributes);
            }
        }
    }

    private void writeMessage(ByteWriter message) {
        if (output != null && output.writableBytes() < message.getLength()) {
            writeOutput();
        }
        if (output == null) {
            output = channel.alloc().ioBuffer(BUFFER_BYTES);
        }
        message.copyTo(output);
    }

    /** Must follow every sequence of writes. A closed channel releases the buffers. */
    void flush() {
        writer.finishMessage();
        writeOutput();
    }

    private void writeOutput() {
        ByteBuf messages = output == null ? Unpooled.EMPTY_BUFFER : output;
        ReturnedBatch routes = batch;
        output = null;
        batch = null;
        if (routes != null) {
            int byteCount = routes.getByteCount() + messages.capacity();
            queuedBytes += byteCount;
            connection.executeOnSocketLoop(() -> routes.writeRoutes(messages, maxMessageLength, channel), () -> {
                messages.release();
                routes.table.endRead();
                queuedBytes -= byteCount;
            });
        } else if (messages.isReadable()) {
            // The channel's limit counts only the written bytes, so a buffer that may have to wait must not be larger.
            channel.writeAndFlush(messages.capacity(messages.writerIndex()));
        }
    }
}
