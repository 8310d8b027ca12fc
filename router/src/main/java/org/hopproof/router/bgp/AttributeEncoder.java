package org.hopproof.router.bgp;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.AttributeType;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.PathAttributes;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.formats.bgp.Rejections;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.formats.bgp.UpdateWriter;
import org.hopproof.router.bgp.Alternatives.Alternative;
import org.jspecify.annotations.Nullable;

/** Encodes the path attributes, except for the next hop, with which routes go back to one router. Not thread-safe. */
final class AttributeEncoder {
    private static final int DEFAULT_LOCAL_PREF = 100;
    private static final int NO_ADVERTISE = 0xFFFFFF02;
    private static final int GRACEFUL_SHUTDOWN = 0xFFFF0000;
    private static final int LLGR_STALE = 0xFFFF0006;

    /** 240.0.0.0/8, a reserved range. A router that has its id there nevertheless gets ids from 241.0.0.0/8. */
    private static final int ORIGINATOR_ID_NETWORK = 240;

    private static final long REPLACED_CODES = 1L << AttributeType.NEXT_HOP.code
            | 1L << AttributeType.MP_REACH_NLRI.code
            | 1L << AttributeType.MP_UNREACH_NLRI.code
            | 1L << AttributeType.CLUSTER_LIST.code
            | 1L << AttributeType.LARGE_COMMUNITY.code;

    private final int asn;
    private final int routerId;
    private final int clusterId;
    private final UpdateParser parser = new UpdateParser();
    private final ByteReader value = new ByteReader();
    private final ByteReader clusterList = new ByteReader();
    private final ByteReader communities = new ByteReader();
    private final ByteWriter output = new ByteWriter();
    private byte @Nullable [] parsed;

    /** The cluster id differs for each router, so that a route that one router relays to another is verified. */
    AttributeEncoder(int asn, int routerId) {
        this.asn = asn;
        this.routerId = routerId;
        clusterId = ~routerId;
    }

    /** Returns whether a node returned this route to the router, which is now sending it back. */
    boolean isReturnedRoute(PathAttributes attributes) {
        return containsValue(attributes, AttributeType.CLUSTER_LIST, clusterId);
    }

    /** {@code type} is that of a list of 4-byte values. */
    private boolean containsValue(PathAttributes attributes, AttributeType type, int expectedValue) {
        attributes.getValue(type, value);
        while (value.getRemaining() >= Integer.BYTES) {
            if (value.readInt() == expectedValue) {
                return true;
            }
        }
        return false;
    }

    /** Returns the cluster id with which the router reflected a route, or 0 if it did not. */
    int readRouterClusterId(PathAttributes attributes) {
        return attributes.contains(AttributeType.CLUSTER_LIST)
                ? attributes.getValue(AttributeType.CLUSTER_LIST, clusterList).readInt()
                : 0;
    }

    /** Returns whether a router of the network has formed {@code route} from other routes, whose ASNs its path lists. */
    boolean isOwnAggregate(PathAttributes attributes, Update route) {
        return RouterCommunities.hasProperty(route, asn, RouterCommunities.AGGREGATE_PROPERTY)
                || RouterCommunities.hasProperty(route, asn, RouterCommunities.EXPORTED_AGGREGATE_PROPERTY)
                || (attributes.contains(AttributeType.AGGREGATOR)
                        && RouterCommunities.hasProperty(route, asn, RouterCommunities.ORIGINATED_PROPERTY));
    }

    /** Returns whether {@code route} is an aggregate of routes with the next hop "::", or a neighbor's forgery of one. */
    boolean mayBeOwnAggregate(PathAttributes attributes, Update route) {
        return hasOwnAggregator(attributes)
                && RouterCommunities.hasProperty(route, asn, RouterCommunities.NO_NEXT_HOP_PROPERTY);
    }

    boolean hasOwnAggregator(PathAttributes attributes) {
        return attributes.contains(AttributeType.AGGREGATOR)
                && attributes.getValue(AttributeType.AGGREGATOR, value).readInt() == asn;
    }

    /** Returns whether an own aggregate that is not reflected has "as-set" and lacks the route map HOPPROOF-AGGREGATE. */
    boolean lacksAggregateMap(PathAttributes attributes, Update aggregate) {
        return !isReflected(attributes)
                && !attributes.contains(AttributeType.ATOMIC_AGGREGATE)
                && !RouterCommunities.hasProperty(aggregate, asn, RouterCommunities.AGGREGATE_PROPERTY);
    }

    /** Returns 0 for a route that the router did not learn over iBGP. */
    int readOriginatorId(ReceivedAttributes received) {
        return (int) readUnsignedInt(parseAttributes(received), AttributeType.ORIGINATOR_ID, 0);
    }

    /** Returns whether an eBGP route without an alias has a next hop that FRR may resolve only by its link-local half. */
    boolean hasOffLinkNextHop(ReceivedAttributes received) {
        return !isReflected(parseAttributes(received))
                && !parser.hasConfederationSegment()
                && RouterCommunities.hasProperty(parser.getRoute(), asn, RouterCommunities.OFF_LINK_PROPERTY)
                && RouterCommunities.findValue(parser.getRoute(), asn, RouterCommunities.ALIAS_FUNCTION)
                        == RouterCommunities.NO_VALUE;
    }

    /** Returns a hash of the AS path that is the same on every node and in every version. */
    int hashPath(ReceivedAttributes received) {
        parseAttributes(received);
        Update route = parser.getRoute();
        int hash = 0;
        for (int position = 0; position < route.pathLength; position++) {
            hash = (Integer.rotateLeft(hash, 15) ^ route.path[position]) * 0x9E3779B1;
        }
        return hash;
    }

    boolean isExternalRoute(ReceivedAttributes received) {
        return !isReflected(parseAttributes(received));
    }

    /** Returns whether the router has the route from iBGP, or from another member of its confederation. */
    boolean isInternalRoute(ReceivedAttributes received) {
        return isReflected(parseAttributes(received)) || parser.hasConfederationSegment();
    }

    /** Returns the path, the role and the neighbor as they were verified, in an object that the next call reuses. */
    Update readVerifiedRoute(ReceivedAttributes received) {
        parseAttributes(received);
        parsed = null;
        RouterCommunities.readNeighbor(parser.getRoute(), asn);
        return parser.getRoute();
    }

    /** Returns null for a route that has no usable next hop. */
    @Nullable
    Alternative createAlternative(int index, ReceivedAttributes received, NextHops nextHops) {
        PathAttributes attributes = parseAttributes(received);
        Update route = parser.getRoute();
        boolean isInternal = isReflected(attributes) || parser.hasConfederationSegment();
        // An alias belongs to the router that has the neighbor.
        long alias = isInternal
                ? RouterCommunities.NO_VALUE
                : RouterCommunities.findValue(route, asn, RouterCommunities.ALIAS_FUNCTION);
        byte[] nextHop = nextHops.findForwardingNextHop(received.copyNextHop(), alias);
        if (nextHop == null && isInternal) {
            nextHop = nextHops.findForwardingNextHop(
                    received.copyNextHop(), RouterCommunities.findInternalAlias(route, asn));
        }
        // An eBGP route with an IPv4-mapped next hop is forwarded on its link-local one, which the copy would lack.
        if (nextHop == null || (!isInternal && NextHops.isIpv4Mapped(nextHop))) {
            return null;
        }
        return new Alternative(
                index,
                RouterCommunities.hasProperty(route, asn, RouterCommunities.UNREACHABLE_PROPERTY),
                RouterCommunities.hasProperty(route, asn, RouterCommunities.STALE_PROPERTY)
                        || containsValue(attributes, AttributeType.COMMUNITIES, LLGR_STALE),
                containsValue(attributes, AttributeType.COMMUNITIES, GRACEFUL_SHUTDOWN),
                isInternal,
                isReflected(attributes),
                PeeringRoles.decodeRole((int) RouterCommunities.findValue(route, asn, RouterCommunities.ROLE_FUNCTION))
                        == Role.ROUTE_SERVER,
                readUnsignedInt(attributes, AttributeType.LOCAL_PREF, DEFAULT_LOCAL_PREF),
                route.pathLength,
                attributes.getValue(AttributeType.ORIGIN, value).readUnsignedByte(),
                route.pathLength == 0 ? 0 : route.path[0],
                readUnsignedInt(attributes, AttributeType.MULTI_EXIT_DISC, 0),
                nextHop);
    }

    /**
     * Appends the form in which an UPDATE's attributes are stored: that of a returned copy, so that returning one takes
     * no parsing. It has the node in CLUSTER_LIST, no next hop, and ends with a verdict community of code 0.
     */
    void writeStoredForm(PathAttributes attributes, Update route, ByteWriter target) {
        // A router drops a route with its own id as ORIGINATOR_ID (RFC 4456, section 8).
        attributes.copyAttributes(
                target, REPLACED_CODES | (isReflected(attributes) ? 0 : 1L << AttributeType.ORIGINATOR_ID.code));
        attributes.getValue(AttributeType.CLUSTER_LIST, clusterList);
        if (clusterList.hasRemaining()) {
            // The router put its own cluster id first, and would drop a route that has it.
            clusterList.skip(Integer.BYTES);
        }
        UpdateWriter.writeAttributeHeader(
                target, AttributeType.CLUSTER_LIST, Integer.BYTES + clusterList.getRemaining());
        clusterList.readRemaining(target.writeInt(clusterId));
        int keptCount = 0;
        for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
            keptCount += isVerdict(route, offset) ? 0 : 1;
        }
        UpdateWriter.writeAttributeHeader(target, AttributeType.LARGE_COMMUNITY, 12 * (keptCount + 1));
        if (keptCount == route.communityCount) {
            attributes.getValue(AttributeType.LARGE_COMMUNITY, communities).readRemaining(target);
        } else {
            for (int offset = 0; offset < 3 * route.communityCount; offset++) {
                if (!isVerdict(route, offset - offset % 3)) {
                    target.writeInt(route.communities[offset]);
                }
            }
        }
        target.writeInt(asn).writeInt(RouterCommunities.VERDICT_FUNCTION).writeInt(0);
    }

    /**
     * Returns the attributes of an alternative.
     *
     * @param rank orders the external alternatives of a prefix in the router's last tie-break; 0 for any other route
     */
    ReceivedAttributes encodeAlternative(ReceivedAttributes received, byte[] nextHop, int rank) {
        output.clear();
        if (rank > 0) {
            int network = ORIGINATOR_ID_NETWORK + (routerId >>> 24 == ORIGINATOR_ID_NETWORK ? 1 : 0);
            writeIntAttribute(AttributeType.ORIGINATOR_ID, (network << 24) + rank);
        }
        output.writeBytes(received.entry, 0, received.getLength());
        return finishEntry(nextHop);
    }

    /**
     * Returns the attributes of a rejection. They copy only the MED of what the neighbor chose, so no
     * route can be built whose rejection is too long or is dropped, and no export policy can announce them.
     */
    ReceivedAttributes encodeRejection(
            ReceivedAttributes rejected, byte[] nextHop, int pathHash, int localPreference, boolean isHeld) {
        PathAttributes attributes = parseAttributes(rejected);
        UpdateWriter.writeAttributeHeader(output.clear(), AttributeType.ORIGIN, 1);
        output.writeByte(0);
        UpdateWriter.writeAttributeHeader(output, AttributeType.AS_PATH, 0);
        if (attributes.contains(AttributeType.MULTI_EXIT_DISC)) {
            // FRR counts a rejection as a route of an aggregate that requires equal MEDs.
            writeIntAttribute(
                    AttributeType.MULTI_EXIT_DISC, (int) readUnsignedInt(attributes, AttributeType.MULTI_EXIT_DISC, 0));
        }
        writeIntAttribute(AttributeType.LOCAL_PREF, localPreference);
        writeIntAttribute(AttributeType.COMMUNITIES, NO_ADVERTISE);
        writeIntAttribute(AttributeType.CLUSTER_LIST, clusterId);
        UpdateWriter.writeAttributeHeader(output, AttributeType.LARGE_COMMUNITY, (isHeld ? 3 : 2) * 12);
        output.writeInt(asn).writeInt(Rejections.REJECTED_PATH_FUNCTION).writeInt(pathHash);
        if (isHeld) {
            output.writeInt(asn)
                    .writeInt(RouterCommunities.VERDICT_FUNCTION)
                    .writeInt(RouterCommunities.HELD_REJECTION);
        }
        output.writeInt(asn).writeInt(RouterCommunities.VERDICT_FUNCTION).writeInt(0);
        return finishEntry(nextHop);
    }

    private ReceivedAttributes finishEntry(byte[] nextHop) {
        ReceivedAttributes.finishEntry(output, value.wrap("next hop", nextHop, nextHop.length));
        return new ReceivedAttributes(output.copyBytes());
    }

    @SuppressWarnings("ReferenceEquality")
    private PathAttributes parseAttributes(ReceivedAttributes received) {
        if (received.entry != parsed) {
            parser.parseTableEntry(value.wrap("path attributes", received.entry, received.getLength()), true);
            parsed = received.entry;
        }
        return parser.getAttributes();
    }

    /**
     * The node is a route reflector client, so the router adds ORIGINATOR_ID to the routes that it learned over iBGP.
     * OpenBGPD also adds it to all others, with its own id.
     */
    boolean isReflected(PathAttributes attributes) {
        return readUnsignedInt(attributes, AttributeType.ORIGINATOR_ID, routerId) != Integer.toUnsignedLong(routerId);
    }

    private long readUnsignedInt(PathAttributes attributes, AttributeType type, int defaultValue) {
        return Integer.toUnsignedLong(
                attributes.contains(type) ? attributes.getValue(type, value).readInt() : defaultValue);
    }

    private void writeIntAttribute(AttributeType type, int attributeValue) {
        UpdateWriter.writeAttributeHeader(output, type, Integer.BYTES);
        output.writeInt(attributeValue);
    }

    private boolean isVerdict(Update route, int offset) {
        return route.communities[offset] == asn && route.communities[offset + 1] == RouterCommunities.VERDICT_FUNCTION;
    }
}
