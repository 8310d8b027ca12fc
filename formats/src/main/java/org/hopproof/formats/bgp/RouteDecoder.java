package org.hopproof.formats.bgp;

import org.hopproof.core.path.Update;

/**
 * Decodes the AS path and the large communities from indexed attributes. Leading confederation segments are dropped, since
 * their hops lie inside one network, but an AS_CONFED_SET counts as an AS_SET (RFC 9774).
 * AS4_PATH is merged as in RFC 6793. Not thread-safe.
 */
public final class RouteDecoder {
    public static final int AS_SET = 1;
    public static final int AS_SEQUENCE = 2;
    public static final int AS_CONFED_SEQUENCE = 3;
    public static final int AS_CONFED_SET = 4;

    /** Stands for a 4-byte ASN where only two bytes fit. */
    public static final int AS_TRANS = 23456;

    private final ByteReader value = new ByteReader();
    private final ByteReader communities = new ByteReader();
    private boolean hasConfederationSegment;

    /**
     * Replaces the contents of {@code route}. The members of an AS_SET are appended to its path.
     *
     * @throws MalformedMessageException if AS_PATH is malformed
     */
    public void decodeRoute(PathAttributes attributes, boolean hasFourByteAsns, Update route) {
        route.clear();
        hasConfederationSegment = false;
        int hopCount = countHops(attributes.getValue(AttributeType.AS_PATH, value), hasFourByteAsns, false);
        int as4HopCount = hasFourByteAsns ? 0 : countAs4Hops(attributes);
        boolean usesAs4Path = as4HopCount > 0 && as4HopCount <= hopCount;
        attributes.getValue(AttributeType.AS_PATH, value);
        appendHops(value, hasFourByteAsns, usesAs4Path ? hopCount - as4HopCount : hopCount, false, route);
        if (usesAs4Path) {
            appendHops(attributes.getValue(AttributeType.AS4_PATH, value), true, as4HopCount, true, route);
        }
        int count =
                attributes.getValue(AttributeType.LARGE_COMMUNITY, communities).getRemaining() / (3 * Integer.BYTES);
        communities.readInts(route.resizeCommunities(count), 0, 3 * count);
    }

    /** Returns whether the last decoded route came from another member of the receiver's confederation. */
    public boolean hasConfederationSegment() {
        return hasConfederationSegment;
    }

    /** Returns 0 where AS4_PATH must be ignored: it is malformed, or a 2-byte speaker aggregated the route later. */
    private int countAs4Hops(PathAttributes attributes) {
        if (attributes.contains(AttributeType.AS4_AGGREGATOR)
                && attributes.contains(AttributeType.AGGREGATOR)
                && attributes.getValue(AttributeType.AGGREGATOR, value).readUnsignedShort() != AS_TRANS) {
            return 0;
        }
        try {
            return countHops(attributes.getValue(AttributeType.AS4_PATH, value), true, true);
        } catch (MalformedMessageException e) {
            return 0;
        }
    }

    /** Checks the segments and returns the path length as route selection counts it. */
    private static int countHops(ByteReader path, boolean hasFourByteAsns, boolean isAs4Path) {
        int hopCount = 0;
        while (path.hasRemaining()) {
            int segmentType = path.readUnsignedByte();
            int asnCount = path.readUnsignedByte();
            if (segmentType < AS_SET || segmentType > AS_CONFED_SET || asnCount == 0) {
                throw new MalformedMessageException(
                        "AS_PATH has a segment of type " + segmentType + " with " + asnCount + " ASNs");
            }
            if (segmentType >= AS_CONFED_SEQUENCE && hopCount > 0 && !isAs4Path) {
                throw new MalformedMessageException(
                        "AS_PATH has a confederation segment after " + hopCount + " other ASNs");
            }
            path.skip(asnCount * (hasFourByteAsns ? 4 : 2));
            hopCount += segmentType == AS_SEQUENCE ? asnCount : segmentType == AS_SET ? 1 : 0;
        }
        return hopCount;
    }

    private void appendHops(
            ByteReader path, boolean hasFourByteAsns, int maxHopCount, boolean isAs4Path, Update route) {
        int remainingHopCount = maxHopCount;
        while (path.hasRemaining()) {
            int segmentType = path.readUnsignedByte();
            int asnCount = path.readUnsignedByte();
            int appendCount = 0;
            if (segmentType == AS_SEQUENCE) {
                appendCount = Math.min(asnCount, remainingHopCount);
                remainingHopCount -= appendCount;
            } else if (segmentType != AS_SET) {
                // RFC 6793 discards these segments of AS4_PATH, which any distant AS can add.
                hasConfederationSegment |= !isAs4Path;
                route.hasAsSet |= segmentType == AS_CONFED_SET && !isAs4Path;
            } else if (remainingHopCount > 0) {
                appendCount = asnCount;
                remainingHopCount--;
                route.hasAsSet = true;
            }
            for (int index = 0; index < appendCount; index++) {
                route.addAsn(path.readAsn(hasFourByteAsns));
            }
            path.skip((asnCount - appendCount) * (hasFourByteAsns ? 4 : 2));
        }
    }
}
