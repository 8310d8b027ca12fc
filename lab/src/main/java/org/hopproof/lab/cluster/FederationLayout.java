package org.hopproof.lab.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Address;

/**
 * The public outline of a provisioned federation, which may span machines.
 *
 * @param hosts the peer address of {@code host-0}, {@code host-1} and so on
 * @param replicas the address of {@code log-0}, {@code log-1} and so on
 * @param replicationAddresses where each host accepts the other hosts of its networks
 * @param relays the address of {@code relay-0}, {@code relay-1} and so on; empty if each host runs its own
 */
public record FederationLayout(
        List<Address> hosts,
        List<Address> replicas,
        List<Address> relays,
        List<Address> replicationAddresses,
        int memberCount,
        int listedAsnCount,
        int standbyCount) {
    /** A version 1 lab has no relays and no replication addresses. */
    public FederationLayout {
        relays = Objects.requireNonNullElse(relays, List.of());
        replicationAddresses = Objects.requireNonNullElse(replicationAddresses, List.of());
    }

    static FederationLayout of(Topology topology, List<HostSpec> hosts, List<Address> replicas, List<Address> relays) {
        return new FederationLayout(
                hosts.stream().map(HostSpec::peerAddress).toList(),
                replicas,
                relays,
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
