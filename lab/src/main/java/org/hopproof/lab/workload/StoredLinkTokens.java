package org.hopproof.lab.workload;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.CachedRecords;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a lab's routers hold now: for each network, one for each neighbor in its latest policy, under its
 * current token key. They come from the hosts' caches, because routers keep their tokens while their node is down. Each
 * cache is read once, when it is first needed. Thread-safe.
 */
public final class StoredLinkTokens implements LinkTokenSource {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLinkTokens.class);

    /** {@code neighborAsns} is sorted. */
    private record NetworkTokens(int[] neighborAsns, LinkToken[] tokens) {
        static final NetworkTokens NONE = new NetworkTokens(new int[0], new LinkToken[0]);
    }

    private final Lab lab;
    private final Map<Integer, Set<Integer>> addedNeighbors;
    private final Map<String, Optional<CachedRecords>> recordsByHost = new ConcurrentHashMap<>();
    private final Map<Integer, NetworkTokens> networks = new ConcurrentHashMap<>();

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
        // computeIfAbsent may lock even when the key is present.
        NetworkTokens known = networks.get(asn);
        NetworkTokens network = known != null ? known : networks.computeIfAbsent(asn, this::readTokens);
        int index = Arrays.binarySearch(network.neighborAsns, neighborAsn);
        return index < 0 ? LinkToken.NONE : network.tokens[index];
    }

    private Optional<CachedRecords> readRecords(String hostName) {
        try {
            return Optional.of(new CachedRecords(lab, hostName));
        } catch (IOException | BadInputException e) {
            LOG.warn("the networks of {} attach no link tokens: {}", hostName, e.getMessage());
            return Optional.empty();
        }
    }

    private NetworkTokens readTokens(int asn) {
        Optional<CachedRecords> records = recordsByHost.computeIfAbsent(lab.getHostName(asn), this::readRecords);
        try {
            NetworkState network = records.isEmpty() ? null : records.get().findRecord(asn);
            return network == null ? NetworkTokens.NONE : createTokens(network, States.getPolicy(network));
        } catch (IOException e) {
            LOG.warn("{} attaches no link tokens: {}", Asn.format(asn), e.getMessage());
            return NetworkTokens.NONE;
        }
    }

    private NetworkTokens createTokens(NetworkState network, Policy policy) {
        IntStream added =
                addedNeighbors.getOrDefault(network.getAsn(), Set.of()).stream().mapToInt(asn -> asn);
        int[] neighborAsns = IntStream.concat(IntStream.of(policy.getNeighbors()), added)
                .sorted()
                .distinct()
                .toArray();
        return new NetworkTokens(neighborAsns, LinkToken.derive(network, neighborAsns));
    }
}
