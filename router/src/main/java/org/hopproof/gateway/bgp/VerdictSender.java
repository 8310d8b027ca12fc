package org.hopproof.gateway.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.message.ByteWriter;
import org.hopproof.gateway.bgp.message.Family;
import org.hopproof.gateway.bgp.message.MessageHeader;
import org.hopproof.gateway.bgp.message.OpenMessage;
import org.hopproof.gateway.bgp.message.UpdateWriter;
import org.jspecify.annotations.Nullable;

/** Writes returned routes to the session on which a router receives them. Runs on that session's event loop. */
final class VerdictSender {
    private static final int BATCH_SIZE = 1 << 15;

    private final Channel channel;
    private final OpenMessage routerOpen;
    private final UpdateWriter writer;
    private final ByteWriter batch = new ByteWriter();

    /** The writer's current group, to which the next route can be added. */
    private @Nullable ReturnedAttributes groupAttributes;

    private int groupIpVersion;
    private byte groupVerdictCode;

    VerdictSender(Channel channel, OpenMessage routerOpen) {
        this.channel = channel;
        this.routerOpen = routerOpen;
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

    /** Returns whether the router negotiated the family and the kind of next hop. */
    boolean acceptsRoute(Update route, ReturnedAttributes attributes) {
        Family family = Family.ofIpVersion(route.ipVersion);
        return family.isIn(routerOpen.families & routerOpen.addPathReceiveFamilies)
                && (family == Family.IPV6 || attributes.nextHop().length == 4 || routerOpen.hasExtendedNextHops);
    }

    boolean hasRoomFor(ReturnedAttributes attributes) {
        return writer.hasRoomFor(attributes.getLength());
    }

    void writeAnnouncement(Update route, int pathId, ReturnedAttributes attributes, byte verdictCode) {
        if (verdictCode != groupVerdictCode
                || route.ipVersion != groupIpVersion
                || !attributes.equals(groupAttributes)) {
            groupAttributes = attributes;
            groupIpVersion = route.ipVersion;
            groupVerdictCode = verdictCode;
            attributes.write(
                    writer.startAnnouncements(Family.ofIpVersion(route.ipVersion), attributes.nextHop()), verdictCode);
        }
        writer.addPrefix(route, pathId);
    }

    void writeWithdrawal(Update route, int pathId) {
        groupAttributes = null;
        writer.startWithdrawals(Family.ofIpVersion(route.ipVersion));
        writer.addPrefix(route, pathId);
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
            ByteBuf bytes = batch.copyToBuffer();
            batch.clear();
            channel.write(bytes);
        }
    }
}
