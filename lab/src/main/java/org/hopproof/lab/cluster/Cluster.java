package org.hopproof.lab.cluster;

import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.topology.Topology;

/** A running federation as a load generator sees it: a {@link Lab}, or one machine of a deployment. Thread-safe. */
public interface Cluster {
    /** Returns the topology from which the cluster was provisioned. Later policy changes are not reflected. */
    Topology getTopology();

    /** Returns the number of hosts, over which {@link Topology#getHostIndex} distributes the members. */
    int getHostCount();

    /** Returns whether {@code asn} is a member for which {@link #getProfile} has a credential. */
    boolean isLocal(int asn);

    /** Returns the addresses of the node of {@code asn}, with its operator credential. */
    ClientProfile getProfile(int asn);

    /** Returns the addresses of the node of {@code asn}, with its router credential. */
    ClientProfile getRouterProfile(int asn);

    /** Returns the name of the host that runs the member {@code asn}, such as {@code host-0}. */
    String getHostName(int asn);
}
