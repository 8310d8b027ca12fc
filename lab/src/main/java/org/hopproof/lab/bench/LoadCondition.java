package org.hopproof.lab.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.core.Labels;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TopologyGenerator;
import org.hopproof.lab.workload.LinkTokenSource;
import org.jspecify.annotations.Nullable;

/** What the federation and its routes are like during a benchmark. docs/developer/benchmarks.md describes each. */
public enum LoadCondition {
    DEFAULT,
    LIVE_ONLY,
    STRIPPED;

    /** Returns the name on the command line, such as {@code live-only}. */
    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this).replace('_', '-');
    }

    /** Generates the topology whose policies a federation in this condition commits. */
    public Topology generateTopology(int networkCount, long seed) {
        return adaptTopology(TopologyGenerator.generate(networkCount, seed), seed);
    }

    /** Reads the as-rel {@code file}, or generates a topology if that is null. */
    public Topology createTopology(@Nullable Path file, int networkCount, long seed) throws IOException {
        return file == null ? generateTopology(networkCount, seed) : adaptTopology(TopologyFiles.readAsRel(file), seed);
    }

    /** Returns the policies that the networks of {@code topology} commit in this condition. */
    private Topology adaptTopology(Topology topology, long seed) {
        return this == STRIPPED ? StrippedRoutes.omitCustomers(topology, seed) : topology;
    }

    public boolean isSealing() {
        return this != LIVE_ONLY;
    }

    /**
     * Returns the tokens that reach the verifiers. With {@link #LIVE_ONLY} in a federation that seals, no second half
     * is the real one, so every lookup misses as on empty relays. A federation that does not seal has no second halves.
     */
    LinkTokenSource adaptTokens(LinkTokenSource source, Topology topology, long seed) {
        return switch (this) {
            case DEFAULT -> source;
            case STRIPPED -> new StrippedRoutes(topology, seed).stripTokens(source);
            case LIVE_ONLY ->
                (asn, neighborAsn) -> {
                    LinkToken token = source.findLinkToken(asn, neighborAsn);
                    return token.secondHalf() == 0 ? token : new LinkToken(token.firstHalf(), token.secondHalf() ^ 1);
                };
        };
    }
}
