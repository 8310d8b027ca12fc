package org.hopproof.lab.bench.federation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.workload.LinkTokenSource;

/**
 * The source of each network's keys and link tokens. A light host's derive from the secret of the first complete node, so that
 * every load generator can compute the tokens that routers would attach. Thread-safe.
 */
final class FederationSecrets implements LinkTokenSource {
    /** {@code neighborAsns} is sorted. */
    private record NetworkTokens(int[] neighborAsns, LinkToken[] tokens) {}

    private final FederationPlan plan;
    private final HostSpec lightSpec;
    private final Map<Integer, HostSpec> nodeSpecs = new HashMap<>();
    private final Map<Integer, NetworkTokens> tokensByAsn = new ConcurrentHashMap<>();

    /** {@code directory} has the provisioned directories of all complete nodes. */
    FederationSecrets(FederationPlan plan, Path directory) throws IOException {
        this.plan = plan;
        lightSpec = readSpec(directory, 0);
        for (int index = 0; index < plan.size.nodeCount(); index++) {
            HostSpec spec = readSpec(directory, index);
            nodeSpecs.put(spec.asns()[0], spec);
        }
    }

    private static HostSpec readSpec(Path directory, int index) throws IOException {
        return new ProcessDirectory(directory.resolve(ProcessKind.HOST.formatName(index))).readHostSpec();
    }

    HostSpec getSpec(int asn) {
        return nodeSpecs.getOrDefault(asn, lightSpec);
    }

    @Override
    public LinkToken findLinkToken(int asn, int neighborAsn) {
        NetworkTokens network = tokensByAsn.computeIfAbsent(asn, this::deriveTokens);
        int index = Arrays.binarySearch(network.neighborAsns, neighborAsn);
        return index < 0 ? LinkToken.NONE : network.tokens[index];
    }

    private NetworkTokens deriveTokens(int asn) {
        int[] neighborAsns = IntStream.of(
                        plan.topology.getPolicy(plan.topology.findIndex(asn)).getNeighbors())
                .sorted()
                .toArray();
        return new NetworkTokens(neighborAsns, getSpec(asn).deriveLinkTokens(asn, neighborAsns));
    }
}
