package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateWriter;

/** Writes returned routes to the session on which a router receives them. Runs on that session's event loop. */
final class VerdictSender {
    private static final int BATCH_SIZE = 1 << 15;

    final NextHops nextHops;

    /** Whether the session only receives, and so gets every route with its verdict. */
    final boolean isStrict;

    private final Channel channel;
    private final int families;
    private final UpdateWriter writer;
    private final ByteWriter batch = new ByteWriter();

    VerdictSender(Channel channel, OpenMessage routerOpen, NextHops nextHops) {
        this.channel = channel;
        this.nextHops = nextHops;
        isStrict = (routerOpen.addPathSendFamilies & routerOpen.families) == 0;
        families = routerOpen.families & routerOpen.addPathReceiveFamilies;
        writer = new UpdateWriter(
                routerOpen.hasExtendedMessages
                        ? MessageHeader.MAX_EXTENDED_MESSAGE_LENGTH
                        : MessageHeader.MAX_MESSAGE_LENGTH,
                true,
                this::appendMessage);
    }

    boolean isWritable() {
        return channel.isWritable();
    }

    /** Returns whether the router negotiated ADD-PATH receive for {@code family}. */
    boolean acceptsFamily(Family family) {
        return family.isIn(families);
    }

    /** Returns false, and writes nothing, if the route exceeds the message length limit. */
    boolean writeAnnouncement(Update route, int pathId, byte[] nextHop, ByteWriter attributes) {
        if (!writer.hasCapacityFor(attributes.getLength())) {
            return false;
        }
        if (!writer.isAnnouncing(Family.ofIpVersion(route.ipVersion), nextHop, attributes)) {
            writer.startAnnouncements(Family.ofIpVersion(route.ipVersion), nextHop)
                    .writeBytes(attributes);
        }
        writer.addPrefix(route, pathId);
        return true;
    }

    void writeWithdrawal(Update route, int pathId) {
        writer.startWithdrawals(Family.ofIpVersion(route.ipVersion));
        writer.addPrefix(route, pathId);
    }

    /** Writes End-of-RIB for those of the set {@code markedFamilies} that the router receives. */
    void writeEndOfRib(int markedFamilies) {
        for (Family family : Family.values()) {
            if (family.isIn(markedFamilies & families)) {
                writer.writeEndOfRib(family);
            }
        }
    }

    void flush() {
        writer.finishMessage();
        writeBatch();
        channel.flush();
    }

    private void appendMessage(ByteWriter message) {
        if (batch.writeBytes(message).getLength() >= BATCH_SIZE) {
            writeBatch();
        }
    }

    /** A write can call back into this object's owner, so the batch is cleared first. */
    private void writeBatch() {
        if (batch.getLength() > 0) {
            ByteBuf bytes = batch.copyToBuffer(channel.alloc());
            batch.clear();
            channel.write(bytes);
        }
    }
}
