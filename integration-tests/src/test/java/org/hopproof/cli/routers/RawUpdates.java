package org.hopproof.cli.routers;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.stream.IntStream;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;

/** Messages from a neighbor that BIRD would not send. Each announces the prefix 10.N.0.0/16. */
final class RawUpdates {
    private static final int WELL_KNOWN = 0x40;
    private static final int OPTIONAL_TRANSITIVE = 0xC0;
    private static final int EXTENDED_LENGTH = 0x10;
    private static final int AS_SEQUENCE = 2;
    private static final int UNASSIGNED_TYPE = 200;

    private final Neighbor neighbor;
    private final OpenMessage open = new OpenMessage();
    private final ByteWriter messages = new ByteWriter();
    private byte[] nextHop;

    RawUpdates(Neighbor neighbor, boolean hasFourByteAsns) {
        this.neighbor = neighbor;
        open.asn = neighbor.asn;
        open.routerId = neighbor.hostNumber;
        open.families = Family.IPV4.getMask();
        open.hasFourByteAsns = hasFourByteAsns;
        open.hasExtendedMessages = true;
        nextHop = NetUtil.createByteArrayFromIpAddressString(neighbor.getAddress(0));
    }

    /** Applies to the routes that are added later. */
    RawUpdates setNextHop(String address) {
        nextHop = NetUtil.createByteArrayFromIpAddressString(address);
        return this;
    }

    RawUpdates addRoute(int prefixNumber, int... path) {
        return addUpdate(prefixNumber, encodeAttributes(path));
    }

    /** AS_PATH repeats the neighbor's ASN, and so an AS4_PATH of equal length replaces all of it. */
    RawUpdates addRouteWithAs4Path(int prefixNumber, int... path) {
        ByteWriter attributes =
                encodeAttributes(IntStream.of(path).map(asn -> neighbor.asn).toArray());
        writeAttribute(attributes, OPTIONAL_TRANSITIVE, AttributeType.AS4_PATH.code, encodePath(path, true));
        return addUpdate(prefixNumber, attributes);
    }

    /** An unknown attribute pads the UPDATE to {@code messageLength}. */
    RawUpdates addPaddedRoute(int prefixNumber, int messageLength, int... path) {
        ByteWriter attributes = encodeAttributes(path);
        // Two length fields, the padding's header and the prefix take 11 bytes.
        byte[] padding = new byte[messageLength - MessageHeader.LENGTH - attributes.getLength() - 11];
        writeAttribute(attributes, OPTIONAL_TRANSITIVE, UNASSIGNED_TYPE, new ByteWriter().writeBytes(padding));
        return addUpdate(prefixNumber, attributes);
    }

    /** Replaces the neighbor's own session. */
    void send(Neighbors neighbors) throws IOException {
        neighbors.controlSession("disable", 0, neighbor);
        neighbors.startRawSession(neighbor, open, messages);
    }

    private ByteWriter encodeAttributes(int[] path) {
        ByteWriter attributes = new ByteWriter();
        writeAttribute(attributes, WELL_KNOWN, AttributeType.ORIGIN.code, new ByteWriter().writeByte(0));
        writeAttribute(attributes, WELL_KNOWN, AttributeType.AS_PATH.code, encodePath(path, open.hasFourByteAsns));
        writeAttribute(attributes, WELL_KNOWN, AttributeType.NEXT_HOP.code, new ByteWriter().writeBytes(nextHop));
        return attributes;
    }

    private static ByteWriter encodePath(int[] path, boolean hasFourByteAsns) {
        ByteWriter segment = new ByteWriter().writeByte(AS_SEQUENCE).writeByte(path.length);
        IntStream.of(path).forEach(hasFourByteAsns ? segment::writeInt : segment::writeShort);
        return segment;
    }

    private static void writeAttribute(ByteWriter output, int flags, int type, ByteWriter value) {
        if (value.getLength() > 255) {
            output.writeByte(flags | EXTENDED_LENGTH).writeByte(type).writeShort(value.getLength());
        } else {
            output.writeByte(flags).writeByte(type).writeByte(value.getLength());
        }
        output.writeBytes(value);
    }

    private RawUpdates addUpdate(int prefixNumber, ByteWriter attributes) {
        int start = MessageHeader.startMessage(messages, MessageHeader.UPDATE);
        messages.writeShort(0).writeShort(attributes.getLength()).writeBytes(attributes);
        messages.writeByte(16).writeByte(10).writeByte(prefixNumber);
        MessageHeader.finishMessage(messages, start);
        return this;
    }
}
