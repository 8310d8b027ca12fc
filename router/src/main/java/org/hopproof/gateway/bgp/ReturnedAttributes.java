package org.hopproof.gateway.bgp;

import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.bgp.message.AttributeType;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.ByteWriter;
import org.hopproof.gateway.bgp.message.PathAttributes;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.bgp.message.UpdateWriter;

/**
 * The path attributes with which routes go back to their router, shared by the routes of one UPDATE. They are the
 * received attributes, with the node in CLUSTER_LIST and with the verdict community in place of any received one.
 *
 * @param encoded all attributes except the next hop, up to the last field of the verdict community
 */
record ReturnedAttributes(byte[] nextHop, byte[] encoded) {
    /** Builds the attributes for one router. Not thread-safe. */
    static final class Encoder {
        private static final int DEFAULT_LOCAL_PREF = 100;

        private final int asn;
        private final int clusterId;
        private final ByteReader value = new ByteReader();
        private final ByteWriter buffer = new ByteWriter();
        private byte[] lastNextHop = {};

        /** The cluster id differs for each router, so that a route that one router relays to another is verified. */
        Encoder(int asn, int routerId) {
            this.asn = asn;
            clusterId = ~routerId;
        }

        /** Returns whether the node itself returned this route to the router, which is now sending it back. */
        boolean isReflected(PathAttributes attributes) {
            attributes.getValue(AttributeType.CLUSTER_LIST, value);
            while (value.getRemaining() >= Integer.BYTES) {
                if (value.readInt() == clusterId) {
                    return true;
                }
            }
            return false;
        }

        /** Copies the attributes of the parser's current announcement. */
        ReturnedAttributes encodeAttributes(UpdateParser parser) {
            parser.getNextHop(value).readRemaining(buffer.clear());
            if (!buffer.hasContent(lastNextHop)) {
                lastNextHop = buffer.copyBytes();
            }
            buffer.clear();
            PathAttributes attributes = parser.getAttributes();
            for (int index = 0; index < attributes.getCount(); index++) {
                int code = attributes.getCodeAt(index);
                if (isCopied(code)) {
                    attributes.getValueAt(index, value);
                    UpdateWriter.writeAttributeHeader(buffer, attributes.getFlagsAt(index), code, value.getRemaining());
                    value.readRemaining(buffer);
                }
            }
            writeClusterList(attributes.getValue(AttributeType.CLUSTER_LIST, value));
            writeCommunities(parser.getRoute());
            return new ReturnedAttributes(lastNextHop, buffer.copyBytes());
        }

        /** Returns the least attributes that can carry a rejection, for a route that is too long to be returned. */
        ReturnedAttributes encodeMinimalAttributes(byte[] nextHop) {
            UpdateWriter.writeAttributeHeader(buffer.clear(), AttributeType.ORIGIN, 1);
            buffer.writeByte(0);
            UpdateWriter.writeAttributeHeader(buffer, AttributeType.AS_PATH, 0);
            UpdateWriter.writeAttributeHeader(buffer, AttributeType.LOCAL_PREF, Integer.BYTES);
            buffer.writeInt(DEFAULT_LOCAL_PREF);
            writeClusterList(new ByteReader());
            writeCommunities(new Update());
            return new ReturnedAttributes(nextHop, buffer.copyBytes());
        }

        private static boolean isCopied(int code) {
            return code != AttributeType.NEXT_HOP.code
                    && code != AttributeType.MP_REACH_NLRI.code
                    && code != AttributeType.MP_UNREACH_NLRI.code
                    && code != AttributeType.CLUSTER_LIST.code
                    && code != AttributeType.LARGE_COMMUNITY.code;
        }

        private void writeClusterList(ByteReader receivedList) {
            UpdateWriter.writeAttributeHeader(
                    buffer, AttributeType.CLUSTER_LIST, Integer.BYTES + receivedList.getRemaining());
            receivedList.readRemaining(buffer.writeInt(clusterId));
        }

        private void writeCommunities(Update route) {
            int keptCount = 0;
            for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
                keptCount += isVerdict(route, offset) ? 0 : 1;
            }
            UpdateWriter.writeAttributeHeader(buffer, AttributeType.LARGE_COMMUNITY, 12 * (keptCount + 1));
            for (int offset = 0; offset < 3 * route.communityCount; offset += 3) {
                if (!isVerdict(route, offset)) {
                    buffer.writeInt(route.communities[offset]).writeInt(route.communities[offset + 1]);
                    buffer.writeInt(route.communities[offset + 2]);
                }
            }
            buffer.writeInt(asn).writeInt(RouterCommunities.VERDICT_FUNCTION);
        }

        private boolean isVerdict(Update route, int offset) {
            return route.communities[offset] == asn
                    && route.communities[offset + 1] == RouterCommunities.VERDICT_FUNCTION;
        }
    }

    int getLength() {
        return encoded.length + Integer.BYTES;
    }

    void write(ByteWriter output, byte verdictCode) {
        output.writeBytes(encoded).writeInt(verdictCode);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ReturnedAttributes attributes
                && Arrays.equals(encoded, attributes.encoded)
                && Arrays.equals(nextHop, attributes.nextHop);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }
}
