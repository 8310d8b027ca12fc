package org.hopproof.formats.bgp;

import org.hopproof.core.path.Role;

/** An OPEN message with the capabilities that this project uses. Mutable; not thread-safe. */
public final class OpenMessage {
    public static final int VERSION = 4;

    private static final int CAPABILITIES_PARAMETER = 2;
    private static final int EXTENDED_PARAMETERS = 255;
    private static final int MULTIPROTOCOL = 1;
    private static final int ROUTE_REFRESH = 2;
    private static final int EXTENDED_NEXT_HOP = 5;
    private static final int EXTENDED_MESSAGE = 6;
    private static final int ROLE = 9;
    private static final int GRACEFUL_RESTART = 64;
    private static final int HOSTNAME = 73;
    private static final int RESTART_STATE_FLAG = 0x8000;
    private static final int FOUR_BYTE_ASN = 65;
    private static final int ADD_PATH = 69;
    private static final int ENHANCED_ROUTE_REFRESH = 70;
    private static final int ADD_PATH_RECEIVE = 1;
    private static final int ADD_PATH_SEND = 2;

    public int version = VERSION;
    public int asn;
    public int holdSeconds;
    public int routerId;
    public boolean hasFourByteAsns;
    public boolean hasExtendedMessages;

    /** Whether the sender states its host name, as FRR does by default and BIRD does not. */
    public boolean hasHostname;

    /** Whether the sender accepts IPv4 routes with IPv6 next hops (RFC 8950). */
    public boolean hasExtendedNextHops;

    /** Whether the sender marks the end of its first table (RFC 4724). Written without families, so no route is retained. */
    public boolean sendsEndOfRib;

    /** Whether the sender marks the end of a table that it sends again on request (RFC 7313). */
    public boolean hasEnhancedRouteRefresh;

    /** Whether the sender has restarted, and may send no route until it has received End-of-RIB. Only parsed. */
    public boolean isRestarting;

    /** Whether an optional parameter was not a list of capabilities. Only parsed. */
    public boolean hasUnknownParameter;

    /** The sender's own role (RFC 9234). */
    public Role role = Role.UNSPECIFIED;

    /** Whether the Role capabilities differ, which RFC 9234 makes an error. {@link #role} is then unspecified. Only parsed. */
    public boolean hasRoleConflict;

    /** Sets of {@link Family families}. */
    public int families;

    public int addPathSendFamilies;
    public int addPathReceiveFamilies;

    private boolean hasMultiprotocolCapability;
    private int roleNumber = -1;

    /** Parses the bytes after the message header. Unknown capabilities are ignored. */
    public static OpenMessage parse(ByteReader body) {
        OpenMessage open = new OpenMessage();
        open.version = body.readUnsignedByte();
        open.asn = body.readUnsignedShort();
        open.holdSeconds = body.readUnsignedShort();
        open.routerId = body.readInt();
        int length = body.readUnsignedByte();
        // RFC 9072: a first parameter of this type announces 2-byte lengths.
        boolean isExtended =
                length > 0 && new ByteReader().copyRange("OPEN", body).readUnsignedByte() == EXTENDED_PARAMETERS;
        if (isExtended) {
            body.skip(1);
            length = body.readUnsignedShort();
        }
        ByteReader parameters = body.readField("OPEN parameters", length, new ByteReader());
        while (parameters.hasRemaining()) {
            int type = parameters.readUnsignedByte();
            int parameterLength = isExtended ? parameters.readUnsignedShort() : parameters.readUnsignedByte();
            ByteReader parameter = parameters.readField("OPEN parameter", parameterLength, new ByteReader());
            open.hasUnknownParameter |= type != CAPABILITIES_PARAMETER;
            while (type == CAPABILITIES_PARAMETER && parameter.hasRemaining()) {
                int code = parameter.readUnsignedByte();
                open.parseCapability(
                        code,
                        parameter.readField("capability " + code, parameter.readUnsignedByte(), new ByteReader()));
            }
        }
        if (!open.hasMultiprotocolCapability) {
            open.families = Family.IPV4.getMask();
        }
        return open;
    }

    private void parseCapability(int code, ByteReader value) {
        switch (code) {
            case MULTIPROTOCOL -> {
                hasMultiprotocolCapability = true;
                families |= getFamilyMask(value.readUnsignedShort(), value.readUnsignedShort() & 0xFF);
            }
            case EXTENDED_NEXT_HOP -> {
                while (value.hasRemaining()) {
                    Family family = Family.find(value.readUnsignedShort(), value.readUnsignedShort());
                    hasExtendedNextHops |= value.readUnsignedShort() == Family.IPV6.afi && family == Family.IPV4;
                }
            }
            case EXTENDED_MESSAGE -> hasExtendedMessages = true;
            case HOSTNAME -> hasHostname = true;
            case ENHANCED_ROUTE_REFRESH -> hasEnhancedRouteRefresh = true;
            case ROLE -> {
                int number = value.readUnsignedByte();
                hasRoleConflict |= roleNumber >= 0 && number != roleNumber;
                roleNumber = number;
                role = hasRoleConflict ? Role.UNSPECIFIED : PeeringRoles.decodeRole(number);
            }
            case GRACEFUL_RESTART -> {
                sendsEndOfRib = true;
                isRestarting = value.getRemaining() >= 2 && (value.readUnsignedShort() & RESTART_STATE_FLAG) != 0;
            }
            case FOUR_BYTE_ASN -> {
                hasFourByteAsns = true;
                asn = value.readInt();
            }
            case ADD_PATH -> {
                while (value.hasRemaining()) {
                    int mask = getFamilyMask(value.readUnsignedShort(), value.readUnsignedByte());
                    int mode = value.readUnsignedByte();
                    addPathReceiveFamilies |= (mode & ADD_PATH_RECEIVE) == 0 ? 0 : mask;
                    addPathSendFamilies |= (mode & ADD_PATH_SEND) == 0 ? 0 : mask;
                }
            }
            default -> {}
        }
    }

    private static int getFamilyMask(int afi, int safi) {
        Family family = Family.find(afi, safi);
        return family == null ? 0 : family.getMask();
    }

    /** Returns how the sender of this OPEN encodes the updates that it sends to the sender of {@code receiver}. */
    public UpdateEncoding negotiateEncoding(OpenMessage receiver) {
        return new UpdateEncoding(
                hasFourByteAsns && receiver.hasFourByteAsns,
                addPathSendFamilies & receiver.addPathReceiveFamilies,
                asn == receiver.asn);
    }

    /** Writes the whole message. It always offers route refresh. */
    public void write(ByteWriter output) {
        int startIndex = MessageHeader.startMessage(output, MessageHeader.OPEN);
        output.writeByte(version).writeShort(asn >>> 16 == 0 ? asn : RouteDecoder.AS_TRANS);
        output.writeShort(holdSeconds).writeInt(routerId);
        int lengthIndex = output.getLength();
        output.writeByte(0).writeByte(CAPABILITIES_PARAMETER).writeByte(0);
        writeCapabilities(output);
        output.setByte(lengthIndex, output.getLength() - lengthIndex - 1);
        output.setByte(lengthIndex + 2, output.getLength() - lengthIndex - 3);
        MessageHeader.finishMessage(output, startIndex);
    }

    private void writeCapabilities(ByteWriter output) {
        for (Family family : Family.values()) {
            if (family.isIn(families)) {
                output.writeByte(MULTIPROTOCOL).writeByte(4).writeShort(family.afi);
                output.writeShort(Family.UNICAST_SAFI);
            }
        }
        output.writeByte(ROUTE_REFRESH).writeByte(0);
        if (hasEnhancedRouteRefresh) {
            output.writeByte(ENHANCED_ROUTE_REFRESH).writeByte(0);
        }
        if (hasExtendedNextHops) {
            output.writeByte(EXTENDED_NEXT_HOP).writeByte(6).writeShort(Family.IPV4.afi);
            output.writeShort(Family.UNICAST_SAFI).writeShort(Family.IPV6.afi);
        }
        if (hasHostname) {
            // An empty host name and an empty domain name.
            output.writeByte(HOSTNAME).writeByte(2).writeShort(0);
        }
        if (hasExtendedMessages) {
            output.writeByte(EXTENDED_MESSAGE).writeByte(0);
        }
        if (PeeringRoles.encodeRole(role) >= 0) {
            output.writeByte(ROLE).writeByte(1).writeByte(PeeringRoles.encodeRole(role));
        }
        if (sendsEndOfRib) {
            output.writeByte(GRACEFUL_RESTART).writeByte(2).writeShort(0);
        }
        writeEncodingCapabilities(output);
    }

    /** Writes the capabilities for 4-byte ASNs and ADD-PATH, each only if this message has it. */
    public void writeEncodingCapabilities(ByteWriter output) {
        if (hasFourByteAsns) {
            output.writeByte(FOUR_BYTE_ASN).writeByte(4).writeInt(asn);
        }
        int addPathFamilies = addPathSendFamilies | addPathReceiveFamilies;
        if (addPathFamilies != 0) {
            output.writeByte(ADD_PATH).writeByte(4 * Integer.bitCount(addPathFamilies));
        }
        for (Family family : Family.values()) {
            if (family.isIn(addPathFamilies)) {
                output.writeShort(family.afi).writeByte(Family.UNICAST_SAFI);
                output.writeByte((family.isIn(addPathReceiveFamilies) ? ADD_PATH_RECEIVE : 0)
                        | (family.isIn(addPathSendFamilies) ? ADD_PATH_SEND : 0));
            }
        }
    }
}
