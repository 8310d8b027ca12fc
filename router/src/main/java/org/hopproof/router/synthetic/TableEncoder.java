package org.hopproof.router.synthetic;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.bgp.UpdateWriter;
import org.hopproof.formats.mrt.MrtReader;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.formats.text.UpdateLine;
import org.hopproof.router.bgp.RouterCommunities;
import org.hopproof.router.bmp.BmpFormat;

/**
 * Encodes the table of the network {@code asn} as each interface receives it, for the warm-up and for benchmarks.
 * Consecutive routes with one path share an UPDATE. A path must have 1 to 255 ASNs.
 */
public record TableEncoder(int asn, int routeCount, RouteSource source) {
    /** The routes of a table. */
    @FunctionalInterface
    public interface RouteSource {
        /** Overwrites {@code route} with the one at {@code index}. */
        void readRoute(int index, Update route);
    }

    private static final int ROUTER_ID = 0xC6336402;
    private static final byte[] IPV4_NEXT_HOP = ByteBufUtil.decodeHexDump("c6336401");
    private static final byte[] IPV6_NEXT_HOP = ByteBufUtil.decodeHexDump("20010db8000000000000000000000001");
    private static final int MRT_MESSAGE_AS4 = 4;
    private static final int MRT_PEER_HEADER_LENGTH = 20;

    /** Returns the OPEN of an iBGP session with these sets of ADD-PATH families. */
    public OpenMessage createInternalOpen(int sendFamilies, int receiveFamilies) {
        OpenMessage open = createOpen(asn, Role.UNSPECIFIED);
        open.addPathSendFamilies = sendFamilies;
        open.addPathReceiveFamilies = receiveFamilies;
        return open;
    }

    /** Returns {@code open} and a KEEPALIVE. */
    public static byte[] encodeSessionStart(OpenMessage open) {
        ByteWriter output = new ByteWriter();
        open.write(output);
        MessageHeader.finishMessage(output, MessageHeader.startMessage(output, MessageHeader.KEEPALIVE));
        return output.copyBytes();
    }

    /** Returns UPDATEs that state each route's role. With {@code hasPathIds} a route's index is its path identifier. */
    public EncodedTable encodeUpdates(boolean hasPathIds) {
        ByteWriter output = new ByteWriter();
        return encodeMessages(output, true, hasPathIds, (route, message) -> output.writeBytes(message));
    }

    /** Returns a BMP stream with one peer for each neighbor. */
    public EncodedTable encodeBmp() {
        ByteWriter output = new ByteWriter();
        Set<Integer> peerAsns = new HashSet<>();
        return encodeMessages(output, false, false, (route, message) -> {
            if (peerAsns.add(route.path[0])) {
                ByteWriter peerUp = new ByteWriter().writeBytes(new byte[16 + 2 + 2]);
                createOpen(asn, PeeringRoles.getOpposite(route.role)).write(peerUp);
                createOpen(route.path[0], route.role).write(peerUp);
                writeBmpMessage(output, BmpFormat.PEER_UP, route.path[0], peerUp);
            }
            writeBmpMessage(output, BmpFormat.ROUTE_MONITORING, route.path[0], message);
        });
    }

    /** The peer's ASN doubles as its address and its BGP identifier. */
    private static void writeBmpMessage(ByteWriter output, int type, int peerAsn, ByteWriter content) {
        output.writeByte(BmpFormat.VERSION);
        output.writeInt(BmpFormat.HEADER_LENGTH + BmpFormat.PEER_HEADER_LENGTH + content.getLength());
        output.writeByte(type).writeBytes(new byte[2 + 8 + 12]);
        output.writeInt(peerAsn).writeInt(peerAsn).writeInt(peerAsn).writeLong(0);
        output.writeBytes(content);
    }

    /** Returns an MRT file of BGP4MP updates. */
    public EncodedTable encodeMrt() {
        ByteWriter output = new ByteWriter();
        return encodeMessages(output, false, false, (route, message) -> {
            output.writeInt(0).writeShort(MrtReader.BGP4MP).writeShort(MRT_MESSAGE_AS4);
            output.writeInt(MRT_PEER_HEADER_LENGTH + message.getLength());
            output.writeInt(route.path[0]).writeInt(asn).writeShort(0).writeShort(Family.IPV4.afi);
            output.writeBytes(IPV4_NEXT_HOP).writeInt(ROUTER_ID).writeBytes(message);
        });
    }

    public byte[] encodeJsonLines() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        UpdateLine line = new UpdateLine();
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            for (int index = 0; index < routeCount; index++) {
                source.readRoute(index, line.update);
                UpdateJson.write(generator, line);
                JsonLines.endLine(generator);
            }
        }
        return output.toByteArray();
    }

    public static OpenMessage createOpen(int senderAsn, Role senderRole) {
        OpenMessage open = new OpenMessage();
        open.asn = senderAsn;
        open.role = senderRole;
        open.holdSeconds = 90;
        open.routerId = ROUTER_ID;
        open.hasFourByteAsns = true;
        open.families = Family.ALL_MASK;
        return open;
    }

    /** Passes each UPDATE to {@code consumer}, with the first of its routes, which writes it to {@code output}. */
    private EncodedTable encodeMessages(
            ByteWriter output, boolean statesRoles, boolean hasPathIds, BiConsumer<Update, ByteWriter> consumer) {
        int[] endOffsets = new int[routeCount];
        Update first = new Update();
        Update route = new Update();
        UpdateWriter writer = new UpdateWriter(
                MessageHeader.MAX_MESSAGE_LENGTH, hasPathIds, message -> consumer.accept(first, message));
        for (int index = 0; index < routeCount; index++) {
            source.readRoute(index, route);
            if (route.ipVersion != first.ipVersion
                    || !Arrays.equals(route.path, 0, route.pathLength, first.path, 0, first.pathLength)) {
                Family family = Family.ofIpVersion(route.ipVersion);
                ByteWriter attributes =
                        writer.startAnnouncements(family, family == Family.IPV4 ? IPV4_NEXT_HOP : IPV6_NEXT_HOP);
                writeAttributes(attributes, route, statesRoles);
                source.readRoute(index, first);
            }
            writer.addPrefix(route, index);
            endOffsets[index] = output.getLength();
        }
        writer.finishMessage();
        // So far each route has the offset at which its message starts, which is the end of the message before.
        int endOffset = output.getLength();
        for (int index = routeCount - 1; index >= 0; index--) {
            int startOffset = endOffsets[index];
            endOffsets[index] = endOffset;
            endOffset = index > 0 && endOffsets[index - 1] != startOffset ? startOffset : endOffset;
        }
        return new EncodedTable(output.copyBytes(), endOffsets);
    }

    private void writeAttributes(ByteWriter output, Update route, boolean statesRole) {
        UpdateWriter.writeAttributeHeader(output, AttributeType.ORIGIN, 1);
        output.writeByte(0);
        UpdateWriter.writeAttributeHeader(output, AttributeType.AS_PATH, 2 + 4 * route.pathLength);
        output.writeByte(RouteDecoder.AS_SEQUENCE).writeByte(route.pathLength);
        for (int position = 0; position < route.pathLength; position++) {
            output.writeInt(route.path[position]);
        }
        int communityCount = route.communityCount + (statesRole ? 1 : 0);
        if (communityCount > 0) {
            UpdateWriter.writeAttributeHeader(output, AttributeType.LARGE_COMMUNITY, 12 * communityCount);
        }
        for (int offset = 0; offset < 3 * route.communityCount; offset++) {
            output.writeInt(route.communities[offset]);
        }
        if (statesRole) {
            output.writeInt(asn).writeInt(RouterCommunities.ROLE_FUNCTION);
            output.writeInt(PeeringRoles.encodeRole(route.role));
            UpdateWriter.writeAttributeHeader(output, AttributeType.LOCAL_PREF, 4);
            output.writeInt(100);
        }
    }
}
