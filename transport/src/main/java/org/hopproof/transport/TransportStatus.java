package org.hopproof.transport;

import java.util.List;
import org.hopproof.net.Address;

/**
 * A host's view of its relays and of the other hosts.
 *
 * @param relays empty until the host has published its route
 * @param reachableHostCount the hosts, this one included, whose last question or probe was answered, or
 *     that have had none and have a relay that replies
 * @param hostCount the hosts that run a member
 * @param unreachableNetworkCount the members with a host of which none is reachable
 * @param rejectedMessageCount the messages that were forged, repeated, or under keys that the directory does not show
 */
public record TransportStatus(
        List<RelayStatus> relays,
        int reachableHostCount,
        int hostCount,
        int unreachableNetworkCount,
        long rejectedMessageCount) {
    /**
     * One of the host's relays.
     *
     * @param isConnected whether every event loop has a link to the relay and it responds
     * @param lacksMemory whether the relay cannot store all networks' sealed answers
     */
    public record RelayStatus(Address address, boolean isConnected, int roundTripMillis, boolean lacksMemory) {}
}
