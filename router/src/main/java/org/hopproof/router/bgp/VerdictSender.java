package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateWriter;
import org.jspecify.annotations.Nullable;

/** Writes returned routes to the session on which a router receives them. Runs on that session's event loop. */
final class VerdictSender {
    private static final int BUFFER_BYTES = 1 << 16;

    final NextHops nextHops;

    /** Whether the session only receives, and so gets every route with its verdict. */
    final boolean isStrict;

    /** Whether the router may be FRR, which selects a rejection only if its next hop resolves, and sends it back. */
    final boolean mayBeFrr;

    private final Channel channel;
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

    /** The handle and the code of the writer's current group, if that has stored attributes, and otherwise 0. */
    private long groupHandle;

    private int groupCode;
    private int groupIpVersion;

    VerdictSender(Channel channel, OpenMessage routerOpen, NextHops nextHops) {
        this.channel = channel;
        this.nextHops = nextHops;
        isStrict = (routerOpen.addPathSendFamilies & routerOpen.families) == 0;
        mayBeFrr = routerOpen.hasHostname && !isStrict;
        families = routerOpen.families & routerOpen.addPathReceiveFamilies;
        endOfRibFamilies = routerOpen.sendsEndOfRib ? families : 0;
        enhancedRefreshFamilies = routerOpen.hasEnhancedRouteRefresh ? families : 0;
        int maxMessageLength = routerOpen.hasExtendedMessages
                ? MessageHeader.MAX_EXTENDED_MESSAGE_LENGTH
                : MessageHeader.MAX_MESSAGE_LENGTH;
        writer = new UpdateWriter(maxMessageLength, true, this::writeMessage);
    }

    boolean isWritable() {
        return channel.isWritable();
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
        groupHandle = 0;
        int length = received.getLength();
        if (!writer.hasCapacityFor(length)) {
            return false;
        }
        attributes.clear().writeBytes(received.entry, 0, length).setByte(length - 1, code);
        Family family = Family.ofIpVersion(route.ipVersion);
        if (!writer.isAnnouncing(family, readNextHop(received.entry, received.entry.length), attributes)) {
            writer.startAnnouncements(family, nextHop).writeBytes(attributes);
        }
        writer.addPrefix(route, pathId);
        return true;
    }

    /** The same for the entry of {@code table} with {@code handle}, which must exist until the next {@link #flush}. */
    boolean writeAnnouncement(Update route, int pathId, int code, AttributeTable table, long handle) {
        if (handle != groupHandle || code != groupCode || route.ipVersion != groupIpVersion) {
            byte[] entry = table.loadEntry(handle);
            int length = ReceivedAttributes.getLength(entry, AttributeTable.getLength(handle));
            if (!writer.hasCapacityFor(length)) {
                return false;
            }
            writer.startAnnouncements(
                            Family.ofIpVersion(route.ipVersion), readNextHop(entry, AttributeTable.getLength(handle)))
                    .writeBytes(entry, 0, length)
                    .setByte(length - 1, code);
            groupHandle = handle;
            groupCode = code;
            groupIpVersion = route.ipVersion;
        }
        writer.addPrefix(route, pathId);
        return true;
    }

    private byte[] readNextHop(byte[] entry, int entryLength) {
        int start = ReceivedAttributes.getLength(entry, entryLength);
        if (!Arrays.equals(nextHop, 0, nextHop.length, entry, start, entryLength - 1)) {
            nextHop = Arrays.copyOfRange(entry, start, entryLength - 1);
        }
        return nextHop;
    }

    void writeWithdrawal(Update route, int pathId) {
        groupHandle = 0;
        writer.startWithdrawals(Family.ofIpVersion(route.ipVersion));
        writer.addPrefix(route, pathId);
    }

    /** Writes End-of-RIB for those of the set {@code markedFamilies} that are in {@link #endOfRibFamilies}. */
    void writeEndOfRib(int markedFamilies) {
        groupHandle = 0;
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
            channel.write(output);
            output = null;
        }
        if (output == null) {
            output = channel.alloc().ioBuffer(BUFFER_BYTES);
        }
        message.copyTo(output);
    }

    /** Must follow every sequence of writes. A closed channel releases the buffers. */
    void flush() {
        groupHandle = 0;
        writer.finishMessage();
        ByteBuf lastOutput = output;
        if (lastOutput != null) {
            output = null;
            // The channel's limit counts only the written bytes, so a buffer that may have to wait must not be larger.
            channel.writeAndFlush(lastOutput.capacity(lastOutput.writerIndex()));
        }
    }
}
