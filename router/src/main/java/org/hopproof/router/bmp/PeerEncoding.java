package org.hopproof.router.bmp;

import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.PathIdDetector;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;

/**
 * How a router encodes the updates that it reports for one peer. Some forward the received bytes and others encode each
 * route again, so the Peer Up message and the flags are only the first reading to try. Not thread-safe.
 */
final class PeerEncoding {
    private final boolean isLocRib;
    private final boolean isInternal;
    private final ByteReader body = new ByteReader();
    private boolean isTwoByteSession;
    private UpdateEncoding twoByteEncoding;
    private UpdateEncoding fourByteEncoding;
    private PathIdDetector prePolicyDetector = new PathIdDetector();
    private PathIdDetector postPolicyDetector = new PathIdDetector();

    PeerEncoding(boolean isLocRib, boolean isInternal) {
        this.isLocRib = isLocRib;
        this.isInternal = isInternal;
        twoByteEncoding = new UpdateEncoding(false, 0, isInternal);
        fourByteEncoding = new UpdateEncoding(true, 0, isInternal);
    }

    boolean isInternal() {
        return isInternal;
    }

    int getAddPathFamilies() {
        return fourByteEncoding.addPathFamilies();
    }

    /** A router may send one Peer Up for each family, and ADD-PATH has no direction in a Loc-RIB (RFC 9069). */
    void applyOpenMessages(OpenMessage sentOpen, OpenMessage receivedOpen) {
        UpdateEncoding negotiated = receivedOpen.negotiateEncoding(sentOpen);
        int addPathFamilies = (fourByteEncoding.addPathFamilies() & ~sentOpen.families)
                | (isLocRib
                        ? sentOpen.addPathSendFamilies | sentOpen.addPathReceiveFamilies
                        : negotiated.addPathFamilies());
        isTwoByteSession = !isLocRib && !negotiated.hasFourByteAsns();
        twoByteEncoding = new UpdateEncoding(false, addPathFamilies, isInternal);
        fourByteEncoding = new UpdateEncoding(true, addPathFamilies, isInternal);
        prePolicyDetector = new PathIdDetector();
        postPolicyDetector = new PathIdDetector();
    }

    /** @param flags those of the message's per-peer header */
    void parseUpdate(ByteReader message, int flags, UpdateParser parser) {
        PathIdDetector detector = (flags & BmpFormat.POST_POLICY_FLAG) == 0 ? prePolicyDetector : postPolicyDetector;
        boolean isTwoByteFlagSet = (flags & BmpFormat.TWO_BYTE_ASN_FLAG) != 0;
        if (isTwoByteFlagSet || isTwoByteSession) {
            parser.parseUpdate(body.copyRange("UPDATE", message), twoByteEncoding, detector);
            // Read as two bytes, a small 4-byte ASN starts with AS 0.
            Update route = parser.getRoute();
            if (parser.getAttributeError() == null && (route.pathLength == 0 || route.path[0] != 0)) {
                return;
            }
        }
        parser.parseUpdate(message, fourByteEncoding, detector);
    }
}
