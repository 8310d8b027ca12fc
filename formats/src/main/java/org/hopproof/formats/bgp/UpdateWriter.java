package org.hopproof.formats.bgp;

import java.util.Arrays;
import java.util.function.Consumer;
import org.hopproof.core.path.Update;

/**
 * Packs prefixes that share their attributes into as few UPDATE messages as the length limit allows. Start a group,
 * add its prefixes, and call {@link #finishMessage} after the last group. Not thread-safe.
 */
public final class UpdateWriter {
    private static final int MAX_SHORT_ATTRIBUTE_LENGTH = 255;

    /** The header, the two length fields and MP_REACH_NLRI with its longest next hop. */
    private static final int MAX_OVERHEAD = MessageHeader.LENGTH + 4 + 4 + 5 + 32;

    /** A path identifier and an IPv6 host prefix. */
    private static final int MAX_PREFIX_LENGTH = 4 + 1 + 16;

    /** The most that a message with one prefix has besides its other attributes. */
    public static final int MAX_ROUTE_OVERHEAD = MAX_OVERHEAD + MAX_PREFIX_LENGTH;

    private final int maxMessageLength;
    private final boolean hasPathIds;
    private final Consumer<ByteWriter> messageConsumer;
    private final ByteWriter message = new ByteWriter();
    private final ByteWriter attributes = new ByteWriter();
    private final ByteWriter prefixes = new ByteWriter();
    private Family family = Family.IPV4;
    private byte[] nextHop = {};
    private boolean isWithdrawal;

    /** {@code messageConsumer} receives each whole message in a buffer that is reused after the call. */
    public UpdateWriter(int maxMessageLength, boolean hasPathIds, Consumer<ByteWriter> messageConsumer) {
        this.maxMessageLength = maxMessageLength;
        this.hasPathIds = hasPathIds;
        this.messageConsumer = messageConsumer;
    }

    public static void writeAttributeHeader(ByteWriter output, AttributeType type, int length) {
        writeAttributeHeader(output, type.flags, type.code, length);
    }

    public static void writeAttributeHeader(ByteWriter output, int flags, int code, int length) {
        if (length > MAX_SHORT_ATTRIBUTE_LENGTH) {
            output.writeByte(flags | AttributeType.Flags.EXTENDED_LENGTH).writeByte(code);
            output.writeShort(length);
        } else {
            output.writeByte(flags & ~AttributeType.Flags.EXTENDED_LENGTH).writeByte(code);
            output.writeByte(length);
        }
    }

    /** Returns whether a prefix fits in a message beside attributes of {@code attributeLength} bytes. */
    public boolean hasCapacityFor(int attributeLength) {
        return MAX_ROUTE_OVERHEAD + attributeLength <= maxMessageLength;
    }

    /** Returns whether the current group announces prefixes with these attributes, so that another can join it. */
    public boolean isAnnouncing(Family groupFamily, byte[] groupNextHop, ByteWriter groupAttributes) {
        return !isWithdrawal
                && family == groupFamily
                && attributes.hasContent(groupAttributes)
                && Arrays.equals(nextHop, groupNextHop);
    }

    /** Returns the empty buffer to which the caller writes the group's attributes, except for the next hop. */
    public ByteWriter startAnnouncements(Family groupFamily, byte[] groupNextHop) {
        startGroup(groupFamily, false);
        if (!Arrays.equals(nextHop, groupNextHop)) {
            nextHop = groupNextHop;
        }
        return attributes;
    }

    /** Continues the current group if it already withdraws prefixes of {@code groupFamily}. */
    public void startWithdrawals(Family groupFamily) {
        if (!isWithdrawal || family != groupFamily) {
            startGroup(groupFamily, true);
        }
    }

    private void startGroup(Family groupFamily, boolean withdraws) {
        finishMessage();
        if (family != groupFamily) {
            family = groupFamily;
        }
        isWithdrawal = withdraws;
        attributes.clear();
    }

    public void addPrefix(Update route, int pathId) {
        if (!hasCapacityFor(attributes.getLength() + prefixes.getLength())) {
            finishMessage();
        }
        if (hasPathIds) {
            prefixes.writeInt(pathId);
        }
        Prefixes.writePrefix(prefixes, route);
    }

    /** Emits the prefixes added since the last message. The group stays current. */
    public void finishMessage() {
        if (prefixes.getLength() > 0) {
            writeMessage();
        }
    }

    /** Emits the End-of-RIB marker of RFC 4724, which is a withdrawal of no prefix. */
    public void writeEndOfRib(Family markerFamily) {
        startGroup(markerFamily, true);
        writeMessage();
    }

    private void writeMessage() {
        int startIndex = MessageHeader.startMessage(message.clear(), MessageHeader.UPDATE);
        boolean isMultiprotocol = family != Family.IPV4 || (!isWithdrawal && nextHop.length != 4);
        if (isWithdrawal && !isMultiprotocol) {
            message.writeShort(prefixes.getLength()).writeBytes(prefixes);
            prefixes.clear();
        } else {
            message.writeShort(0);
        }
        int lengthIndex = message.getLength();
        message.writeShort(0);
        if (isMultiprotocol) {
            writeMultiprotocolAttribute();
            prefixes.clear();
        }
        message.writeBytes(attributes);
        if (!isWithdrawal && !isMultiprotocol) {
            writeAttributeHeader(message, AttributeType.NEXT_HOP, nextHop.length);
            message.writeBytes(nextHop);
        }
        message.setShort(lengthIndex, message.getLength() - lengthIndex - 2);
        message.writeBytes(prefixes);
        prefixes.clear();
        MessageHeader.finishMessage(message, startIndex);
        messageConsumer.accept(message);
    }

    private void writeMultiprotocolAttribute() {
        writeAttributeHeader(
                message,
                isWithdrawal ? AttributeType.MP_UNREACH_NLRI : AttributeType.MP_REACH_NLRI,
                3 + (isWithdrawal ? 0 : nextHop.length + 2) + prefixes.getLength());
        message.writeShort(family.afi).writeByte(Family.UNICAST_SAFI);
        if (!isWithdrawal) {
            message.writeByte(nextHop.length).writeBytes(nextHop).writeByte(0);
        }
        message.writeBytes(prefixes);
    }
}
