package org.hopproof.router.bmp;

import org.hopproof.core.path.Role;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.PathIdDetector;
import org.hopproof.formats.bgp.PeeringRoles;
import org.hopproof.formats.bgp.UpdateEncoding;

/**
 * What decoding one peer's updates depends on. Immutable.
 *
 * @param localAsn the ASN that the router has in this session, or 0 before its Peer Up
 * @param encoding the reading with 4-byte ASNs
 * @param prePolicyDetectorState from {@link PathIdDetector#getState}
 */
record PeerState(
        MonitoredPeer peer,
        Role role,
        int localAsn,
        UpdateEncoding encoding,
        boolean isTwoByteSession,
        int prePolicyDetectorState,
        int postPolicyDetectorState) {
    static PeerState createInitial(MonitoredPeer peer, boolean isInternal) {
        return new PeerState(peer, Role.UNSPECIFIED, 0, new UpdateEncoding(true, 0, isInternal), false, 0, 0);
    }

    /**
     * A router may send one Peer Up for each family, and ADD-PATH has no direction in a Loc-RIB (RFC 9069). Only the
     * router's own role counts. A peer that could state one could turn its leaks into role conflicts.
     */
    PeerState withOpenMessages(OpenMessage sentOpen, OpenMessage receivedOpen, boolean isLocRib) {
        UpdateEncoding negotiated = receivedOpen.negotiateEncoding(sentOpen);
        int addPathFamilies = (encoding.addPathFamilies() & ~sentOpen.families)
                | (isLocRib
                        ? sentOpen.addPathSendFamilies | sentOpen.addPathReceiveFamilies
                        : negotiated.addPathFamilies());
        return new PeerState(
                peer,
                PeeringRoles.getOpposite(sentOpen.role),
                sentOpen.asn,
                // In a confederation, an iBGP peer has the member ASN.
                new UpdateEncoding(true, addPathFamilies, encoding.isInternal() || sentOpen.asn == peer.asn),
                !isLocRib && !negotiated.hasFourByteAsns(),
                0,
                0);
    }

    /** Returns this instance if nothing changes. */
    PeerState withDetectorState(boolean isPostPolicy, int detectorState) {
        return detectorState == getDetectorState(isPostPolicy)
                ? this
                : new PeerState(
                        peer,
                        role,
                        localAsn,
                        encoding,
                        isTwoByteSession,
                        isPostPolicy ? prePolicyDetectorState : detectorState,
                        isPostPolicy ? detectorState : postPolicyDetectorState);
    }

    int getDetectorState(boolean isPostPolicy) {
        return isPostPolicy ? postPolicyDetectorState : prePolicyDetectorState;
    }

    UpdateEncoding createTwoByteEncoding() {
        return new UpdateEncoding(false, encoding.addPathFamilies(), encoding.isInternal());
    }
}
