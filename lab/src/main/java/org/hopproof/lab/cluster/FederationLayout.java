package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Address;

/**
 * The public outline of a provisioned federation, which may span machines.
 *
 * @param hosts the peer address of {@code host-0}, {@code host-1} and so on
 * @param replicas the address of {@code log-0}, {@code log-1} and so on
 * @param relays the address of {@code relay-0}, {@code relay-1} and so on; empty if each host runs its own
 */
@JsonIgnoreProperties("replication_addresses") // In the manifest of a lab that version 0.4.0 started.
public record FederationLayout(
        List<Address> hosts,
        List<Address> replicas,
        List<Address> relays,
        int memberCount,
        int listedAsnCount,
        int standbyCount) {
    static FederationLayout of(Topology topology, List<HostSpec> hosts, List<Address> replicas, List<Address> relays) {
        return new FederationLayout(
                hosts.stream().map(HostSpec::peerAddress).toList(),
                replicas,
                relays,
                topology.getMemberCount(),
                topology.getSize(),
                hosts.get(0).standbyCount());
    }

    List<Address> getAddresses(ProcessKind kind) {
        return switch (kind) {
            case HOST -> hosts;
            case LOG -> replicas;
            case RELAY -> relays;
        };
    }

    /** Returns the hosts, then the replicas, then the relays. */
    List<String> listProcessNames() {
        return Stream.of(ProcessKind.values())
                .flatMap(kind -> IntStream.range(0, getAddresses(kind).size()).mapToObj(kind::formatName))
                .toList();
    }

    /** Returns the name of each process by its address. A relay may have the unused peer address of a host. */
    public Map<Address, String> mapProcessNames() {
        Map<Address, String> names = new LinkedHashMap<>();
        for (ProcessKind kind : ProcessKind.values()) {
            List<Address> addresses = getAddresses(kind);
            for (int index = 0; index < addresses.size(); index++) {
                names.put(addresses.get(index), kind.formatName(index));
            }
        }
        return names;
    }
}
