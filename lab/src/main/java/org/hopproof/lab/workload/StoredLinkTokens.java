package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a lab's routers hold now: for each network, one for each neighbor in its latest policy, under its
 * current token key. They come from the hosts' stores, because routers keep their tokens while their node is down. Each
 * store is read once, when it is first needed. Thread-safe.
 */
public final class StoredLinkTokens implements LinkTokenSource {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLinkTokens.class);

    /** {@code neighborAsns} is sorted. */
    private record NetworkTokens(int[] neighborAsns, LinkToken[] tokens) {}

    private final Lab lab;
    private final Map<Integer, Set<Integer>> addedNeighbors;
    private final Map<String, Int2ObjectMap<NetworkTokens>> networksByHost = new ConcurrentHashMap<>();

    public StoredLinkTokens(Lab lab) {
        this(lab, Map.of());
    }

    /** @param addedNeighbors by ASN, the neighbors that a network will add to its policy during the run */
    StoredLinkTokens(Lab lab, Map<Integer, Set<Integer>> addedNeighbors) {
        this.lab = lab;
        this.addedNeighbors = addedNeighbors;
    }

    @Override
    public LinkToken findLinkToken(int asn, int neighborAsn) {
        if (!lab.isLocal(asn)) {
            return LinkToken.NONE;
        }
        String hostName = lab.getHostName(asn);
        // computeIfAbsent may lock even when the key is present.
        Int2ObjectMap<NetworkTokens> networks = networksByHost.get(hostName);
        NetworkTokens network =
                (networks != null ? networks : networksByHost.computeIfAbsent(hostName, this::readStore)).get(asn);
        int index = network == null ? -1 : Arrays.binarySearch(network.neighborAsns, neighborAsn);
        return index < 0 ? LinkToken.NONE : network.tokens[index];
    }

    private Int2ObjectMap<NetworkTokens> readStore(String hostName) {
        Int2ObjectMap<NetworkTokens> networks = new Int2ObjectOpenHashMap<>();
        try (NodeStore store = NodeStore.open(lab.getDataDirectory(hostName))) {
            for (StoredNetwork network : store.loadNetworks()) {
                Policy policy = network.findLatestPolicy();
                if (policy != null) {
                    networks.put(network.asn(), createTokens(network, policy));
                }
            }
        } catch (IOException | BadInputException e) {
            LOG.warn("the networks of {} attach no link tokens: {}", hostName, e.getMessage());
        }
        return networks;
    }

    private NetworkTokens createTokens(StoredNetwork network, Policy policy) {
        IntStream added =
                addedNeighbors.getOrDefault(network.asn(), Set.of()).stream().mapToInt(asn -> asn);
        int[] neighborAsns = IntStream.concat(IntStream.of(policy.getNeighbors()), added)
                .sorted()
                .distinct()
                .toArray();
        return new NetworkTokens(neighborAsns, LinkToken.derive(network, neighborAsns));
    }
}
