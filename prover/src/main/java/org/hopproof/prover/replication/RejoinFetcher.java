package org.hopproof.prover.replication;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.hopproof.log.client.LogClient;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the networks of a host that has no store. Not thread-safe; its methods block. */
final class RejoinFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejoinFetcher.class);
    private static final long RETRY_DELAY_MILLIS = 500;

    private final RejoinFile file;
    private final Transport transport;
    private final Identity identity;
    private final Map<HostRecord, RpcClient> clients = new LinkedHashMap<>();
    private final Map<Integer, StoredNetwork> networks = new HashMap<>();
    private final Set<HostRecord> answeredHosts = new HashSet<>();
    private final Set<HostRecord> reportedHosts = new HashSet<>();

    RejoinFetcher(RejoinFile file, Transport transport, Identity identity) {
        this.file = file;
        this.transport = transport;
        this.identity = identity;
        file.partners().forEach(this::addPartner);
    }

    /** The file may be older than the last change of hosts, so the log and the partners' calls complete it. */
    List<StoredNetwork> fetchNetworks(Address listenAddress, Function<Identity, LogClient> logConnector)
            throws IOException, InterruptedException {
        callPartners();
        if (!isComplete()) {
            try (RejoinListener listener =
                    new RejoinListener(transport, listenAddress, identity, logConnector.apply(identity))) {
                while (!isComplete() && !hasNetworks(listener.listSharedAsns())) {
                    Thread.sleep(RETRY_DELAY_MILLIS);
                    listener.getPartners().forEach(this::addPartner);
                    callPartners();
                }
            }
        }
        LOGGER.info(
                "fetched {} networks from the other hosts; a network without a standby must be restored from a backup",
                networks.size());
        return List.copyOf(networks.values());
    }

    private void addPartner(HostRecord partner) {
        clients.computeIfAbsent(partner, key -> new RpcClient(transport, identity, key, null));
    }

    private boolean isComplete() {
        return networks.size() >= file.networkCount()
                || (!networks.isEmpty() && answeredHosts.size() == clients.size());
    }

    private boolean hasNetworks(Set<Integer> asns) {
        return !asns.isEmpty() && networks.keySet().containsAll(asns);
    }

    private void callPartners() throws InterruptedException {
        for (RpcClient client : clients.values()) {
            if (!isComplete()) {
                callPartner(client);
            }
        }
    }

    private void callPartner(RpcClient client) throws InterruptedException {
        try {
            List<StoredNetwork> copies = client.call(
                            HostMethod.READ_NETWORKS, new byte[] {Messages.NETWORKS_VERSION}, Messages::readNetworks)
                    .get();
            // As the committer, this host may have forgotten the partner's pending change, and acknowledged a later
            // one. As a standby, it gets that change again.
            copies.forEach(copy -> networks.putIfAbsent(copy.asn(), copy.withPendingFence(StoredNetwork.VOID_FENCE)));
            answeredHosts.add(client.getReplica());
        } catch (ExecutionException e) {
            if (reportedHosts.add(client.getReplica())) {
                LOGGER.warn(
                        "the data directory is empty, so this host waits for the host at {}: {}",
                        client.getReplica().address(),
                        RpcException.from(e).getMessage());
            }
        }
    }
}
