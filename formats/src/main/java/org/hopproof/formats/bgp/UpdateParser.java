package org.hopproof.formats.bgp;

import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/**
 * Parses UPDATE messages for the BGP speaker, the BMP listener and the MRT reader, without allocating. After {@link
 * #parseUpdate}, call {@link #nextWithdrawal} and then {@link #nextAnnouncement} until each returns false; the
 * message's bytes must not change meanwhile. Prefixes of other families than {@link Family} are skipped.
 *
 * <p>Not thread-safe.
 */
public final class UpdateParser {
    private final Update route = new Update();
    private final PathAttributes attributes = new PathAttributes();
    private final RouteDecoder decoder = new RouteDecoder();
    private final ByteReader attributeBytes = new ByteReader();
    private final ByteReader multiprotocolNextHop = new ByteReader();
    private final PrefixList withdrawn = new PrefixList();
    private final PrefixList multiprotocolWithdrawn = new PrefixList();
    private final PrefixList announced = new PrefixList();
    private final PrefixList multiprotocolAnnounced = new PrefixList();
    private @Nullable String attributeError;
    private boolean isMultiprotocol;
    private boolean hasOtherFamily;
    private int pathId;
    private boolean hasPathId;

    /**
     * Parses the bytes after the message header.
     *
     * @throws MalformedMessageException if the prefixes cannot be determined, which resets a BGP session
     */
    public void parseUpdate(ByteReader body, UpdateEncoding encoding) {
        parseUpdate(body, encoding, null);
    }

    /** Parses a recorded message. With a {@code detector}, its prefixes decide whether they have path identifiers. */
    public void parseUpdate(ByteReader body, UpdateEncoding encoding, @Nullable PathIdDetector detector) {
        body.readField("withdrawn routes", body.readUnsignedShort(), withdrawn.input);
        attributes.parse(
                body.readField("path attributes", body.readUnsignedShort(), attributeBytes),
                encoding.isInternal(),
                false);
        body.readField("NLRI", body.getRemaining(), announced.input);
        withdrawn.check(Family.IPV4, encoding, detector);
        announced.check(Family.IPV4, encoding, detector);
        multiprotocolWithdrawn.check(
                readFamily(AttributeType.MP_UNREACH_NLRI, multiprotocolWithdrawn.input), encoding, detector);

        ByteReader reach = multiprotocolAnnounced.input;
        Family reachFamily = readFamily(AttributeType.MP_REACH_NLRI, reach);
        hasOtherFamily = reachFamily == null && reach.hasRemaining();
        if (reachFamily != null) {
            int nextHopLength = reach.readUnsignedByte();
            if (nextHopLength != 16 && nextHopLength != 32 && (nextHopLength != 4 || reachFamily != Family.IPV4)) {
                throw new MalformedMessageException("MP_REACH_NLRI has a next hop of " + nextHopLength + " bytes");
            }
            reach.readField("next hop", nextHopLength, multiprotocolNextHop);
            reach.skip(1);
        }
        multiprotocolAnnounced.check(reachFamily, encoding, detector);

        decodeRoute(encoding.hasFourByteAsns());
        // NEXT_HOP is not required: FRR omits it from an IPv4 route with an IPv6 next hop, and no verdict depends on
        // it.
        if (announced.input.hasRemaining() || reach.hasRemaining()) {
            requireAttribute(AttributeType.ORIGIN);
            requireAttribute(AttributeType.AS_PATH);
        }
    }

    /** Parses the attributes of a table dump entry. None is mandatory there, and the caller sets the prefix. */
    public void parseTableEntry(ByteReader input, boolean hasFourByteAsns) {
        attributes.parse(input, false, true);
        decodeRoute(hasFourByteAsns);
    }

    private @Nullable Family readFamily(AttributeType type, ByteReader value) {
        attributes.getValue(type, value);
        return attributes.contains(type) ? Family.find(value.readUnsignedShort(), value.readUnsignedByte()) : null;
    }

    private void decodeRoute(boolean hasFourByteAsns) {
        attributeError = attributes.getError();
        if (attributeError == null) {
            try {
                decoder.decodeRoute(attributes, hasFourByteAsns, route);
            } catch (MalformedMessageException e) {
                attributeError = e.getMessage();
            }
        }
    }

    private void requireAttribute(AttributeType type) {
        if (attributeError == null && !attributes.contains(type)) {
            attributeError = "the mandatory attribute " + type + " is missing";
        }
    }

    /** Sets the prefix of {@link #getRoute} and {@link #getPathId} to the next withdrawn route, if there is one. */
    public boolean nextWithdrawal() {
        return readPrefix(withdrawn) || readPrefix(multiprotocolWithdrawn);
    }

    /** Sets the prefix of {@link #getRoute} and {@link #getPathId} to the next announced route, if there is one. */
    public boolean nextAnnouncement() {
        isMultiprotocol = !readPrefix(announced);
        return !isMultiprotocol || readPrefix(multiprotocolAnnounced);
    }

    private boolean readPrefix(PrefixList list) {
        if (!list.readPrefix(route)) {
            return false;
        }
        hasPathId = list.hasPathIds();
        pathId = list.getPathId();
        return true;
    }

    /** Returns why the announced routes must be treated as withdrawn (RFC 7606), or null when they are usable. */
    public @Nullable String getAttributeError() {
        return attributeError;
    }

    /** Returns the reused route. Each message resets its role and neighbor, which the caller may then set. */
    public Update getRoute() {
        return route;
    }

    public int getPathId() {
        return pathId;
    }

    /** Returns whether the current prefix has a path identifier. Without one, {@link #getPathId} is 0. */
    public boolean hasPathId() {
        return hasPathId;
    }

    public PathAttributes getAttributes() {
        return attributes;
    }

    /** Returns whether the message announces routes of a family other than IPv4 and IPv6 unicast. */
    public boolean hasOtherFamily() {
        return hasOtherFamily;
    }

    public boolean hasConfederationSegment() {
        return decoder.hasConfederationSegment();
    }

    /** Returns whether the current announcement is from MP_REACH_NLRI. */
    public boolean isMultiprotocol() {
        return isMultiprotocol;
    }

    /** Returns {@code target}, set to cover the next hop of the current announcement. */
    public ByteReader getNextHop(ByteReader target) {
        return isMultiprotocol ? getMultiprotocolNextHop(target) : attributes.getValue(AttributeType.NEXT_HOP, target);
    }

    /** Returns {@code target}, set to cover the next hop in MP_REACH_NLRI. It is undefined without a {@link Family}'s. */
    public ByteReader getMultiprotocolNextHop(ByteReader target) {
        return target.copyRange("next hop", multiprotocolNextHop);
    }
}
