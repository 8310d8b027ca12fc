package org.hopproof.gateway.synthetic;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.RouterCommunities;
import org.hopproof.gateway.bgp.message.AttributeType;
import org.hopproof.gateway.bgp.message.ByteWriter;
import org.hopproof.gateway.bgp.message.Family;
import org.hopproof.gateway.bgp.message.MessageHeader;
import org.hopproof.gateway.bgp.message.OpenMessage;
import org.hopproof.gateway.bgp.message.PeeringRoles;
import org.hopproof.gateway.bgp.message.RouteDecoder;
import org.hopproof.gateway.bgp.message.UpdateWriter;
import org.hopproof.gateway.bmp.BmpFormat;
import org.hopproof.gateway.format.JsonLines;
import org.hopproof.gateway.format.UpdateJson;
import org.hopproof.gateway.format.UpdateLine;
import org.hopproof.gateway.mrt.MrtReader;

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
    private static final int BMP_PEER_HEADER_LENGTH = 42;
    private static final int MRT_MESSAGE_AS4 = 4;
    private static final int MRT_PEER_HEADER_LENGTH = 20;

    /** Returns a whole iBGP session from its OPEN on. Each route's index is its path identifier. */
    public ByteBuf encodeBgp(boolean receivesVerdicts) {
        ByteWriter output = encodeSessionStart(Family.ALL_MASK, receivesVerdicts ? Family.ALL_MASK : 0);
        encodeUpdates(true, (route, message) -> output.writeBytes(message));
        return output.copyToBuffer();
    }

    /** Returns the OPEN and the KEEPALIVE of an iBGP session with these sets of ADD-PATH families. */
    public ByteWriter encodeSessionStart(int sendFamilies, int receiveFamilies) {
        ByteWriter output = new ByteWriter();
        OpenMessage open = createOpen(asn, Role.UNSPECIFIED);
        open.addPathSendFamilies = sendFamilies;
        open.addPathReceiveFamilies = receiveFamilies;
        open.write(output);
        MessageHeader.finishMessage(output, MessageHeader.startMessage(output, MessageHeader.KEEPALIVE));
        return output;
    }

    /** Returns a BMP stream with one peer for each neighbor. */
    public ByteBuf encodeBmp() {
        ByteWriter output = new ByteWriter();
        Set<Integer> peerAsns = new HashSet<>();
        encodeUpdates(false, (route, message) -> {
            if (peerAsns.add(route.path[0])) {
                ByteWriter peerUp = new ByteWriter().writeBytes(new byte[16 + 2 + 2]);
                createOpen(asn, PeeringRoles.getOpposite(route.role)).write(peerUp);
                createOpen(route.path[0], route.role).write(peerUp);
                writeBmpMessage(output, BmpFormat.PEER_UP, route.path[0], peerUp);
            }
            writeBmpMessage(output, BmpFormat.ROUTE_MONITORING, route.path[0], message);
        });
        return output.copyToBuffer();
    }

    /** The peer's ASN doubles as its address and its BGP identifier. */
    private static void writeBmpMessage(ByteWriter output, int type, int peerAsn, ByteWriter content) {
        output.writeByte(BmpFormat.VERSION);
        output.writeInt(BmpFormat.HEADER_LENGTH + BMP_PEER_HEADER_LENGTH + content.getLength());
        output.writeByte(type).writeBytes(new byte[2 + 8 + 12]);
        output.writeInt(peerAsn).writeInt(peerAsn).writeInt(peerAsn).writeLong(0);
        output.writeBytes(content);
    }

    /** Returns an MRT file of BGP4MP updates. */
    public ByteBuf encodeMrt() {
        ByteWriter output = new ByteWriter();
        encodeUpdates(false, (route, message) -> {
            output.writeInt(0).writeShort(MrtReader.BGP4MP).writeShort(MRT_MESSAGE_AS4);
            output.writeInt(MRT_PEER_HEADER_LENGTH + message.getLength());
            output.writeInt(route.path[0]).writeInt(asn).writeShort(0).writeShort(Family.IPV4.afi);
            output.writeBytes(IPV4_NEXT_HOP).writeInt(ROUTER_ID).writeBytes(message);
        });
        return output.copyToBuffer();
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

    private static OpenMessage createOpen(int senderAsn, Role senderRole) {
        OpenMessage open = new OpenMessage();
        open.asn = senderAsn;
        open.role = senderRole;
        open.holdSeconds = 90;
        open.routerId = ROUTER_ID;
        open.hasFourByteAsns = true;
        open.families = Family.ALL_MASK;
        return open;
    }

    /** Passes each UPDATE to {@code consumer}, with the first of its routes. */
    private void encodeUpdates(boolean isInternal, BiConsumer<Update, ByteWriter> consumer) {
        Update first = new Update();
        Update route = new Update();
        UpdateWriter writer = new UpdateWriter(
                MessageHeader.MAX_MESSAGE_LENGTH, isInternal, message -> consumer.accept(first, message));
        for (int index = 0; index < routeCount; index++) {
            source.readRoute(index, route);
            if (route.ipVersion != first.ipVersion
                    || !Arrays.equals(route.path, 0, route.pathLength, first.path, 0, first.pathLength)) {
                Family family = Family.ofIpVersion(route.ipVersion);
                ByteWriter attributes =
                        writer.startAnnouncements(family, family == Family.IPV4 ? IPV4_NEXT_HOP : IPV6_NEXT_HOP);
                writeAttributes(attributes, route, isInternal);
                source.readRoute(index, first);
            }
            writer.addPrefix(route, index);
        }
        writer.finishMessage();
    }

    private void writeAttributes(ByteWriter output, Update route, boolean isInternal) {
        UpdateWriter.writeAttributeHeader(output, AttributeType.ORIGIN, 1);
        output.writeByte(0);
        UpdateWriter.writeAttributeHeader(output, AttributeType.AS_PATH, 2 + 4 * route.pathLength);
        output.writeByte(RouteDecoder.AS_SEQUENCE).writeByte(route.pathLength);
        for (int position = 0; position < route.pathLength; position++) {
            output.writeInt(route.path[position]);
        }
        if (isInternal) {
            UpdateWriter.writeAttributeHeader(output, AttributeType.LOCAL_PREF, 4);
            output.writeInt(100);
            UpdateWriter.writeAttributeHeader(output, AttributeType.LARGE_COMMUNITY, 12);
            output.writeInt(asn).writeInt(RouterCommunities.ROLE_FUNCTION);
            output.writeInt(PeeringRoles.encodeRole(route.role));
        }
    }
}
