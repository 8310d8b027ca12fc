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
 */
public record Roster(List<Address> hosts, List<Address> replicas, int memberCount, int listedAsnCount) {
    static Roster of(Topology topology, List<Address> hosts, List<Address> replicas) {
        return new Roster(hosts, replicas, topology.getMemberCount(), topology.getSize());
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
