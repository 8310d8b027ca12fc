package org.hopproof.lab.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Address;

/**
 * The public outline of a provisioned federation, which may span machines.
 *
 * @param hosts the peer address of {@code host-0}, {@code host-1} and so on
 * @param replicas the address of {@code log-0}, {@code log-1} and so on
 * @param replicationAddresses where each host accepts the other hosts of its networks
 */
public record Roster(
        List<Address> hosts,
        List<Address> replicas,
        List<Address> replicationAddresses,
        int memberCount,
        int listedAsnCount,
        int standbyCount) {
    static Roster of(Topology topology, List<HostSpec> hosts, List<Address> replicas) {
        return new Roster(
                hosts.stream().map(HostSpec::peerAddress).toList(),
                replicas,
                hosts.stream().map(HostSpec::replicationAddress).toList(),
                topology.getMemberCount(),
                topology.getSize(),
                hosts.get(0).standbyCount());
    }

    /** Returns the name of each process by each address at which other processes reach it. */
    public Map<Address, String> mapAllAddresses() {
        Map<Address, String> names = mapProcessNames();
        for (int index = 0; index < replicationAddresses.size(); index++) {
            names.put(replicationAddresses.get(index), ProcessKind.HOST.formatName(index));
        }
        return names;
    }

    /** Returns the name of each process by its address: the hosts, then the replicas. */
    public Map<Address, String> mapProcessNames() {
        Map<Address, String> names = new LinkedHashMap<>();
        for (ProcessKind kind : ProcessKind.values()) {
            List<Address> addresses = kind == ProcessKind.HOST ? hosts : replicas;
            for (int index = 0; index < addresses.size(); index++) {
                names.put(addresses.get(index), kind.formatName(index));
            }
        }
        return names;
    }
}
