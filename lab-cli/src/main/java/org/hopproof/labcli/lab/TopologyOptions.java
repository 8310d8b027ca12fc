package org.hopproof.labcli.lab;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.TopologyFiles;
import org.hopproof.lab.topology.TopologyGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that select a topology: generated, as-rel or policies. */
public final class TopologyOptions {
    @ArgGroup(multiplicity = "1")
    private Source source;

    @Option(names = "--seed", paramLabel = "S", description = "The seed of what is generated (default: 1).")
    private long seed = 1;

    static final class Source {
        @Option(names = "--networks", paramLabel = "N", description = "Generates a topology of N networks.")
        int networkCount;

        @Option(names = "--topology", paramLabel = "FILE", description = "Reads a CAIDA as-rel file.")
        @Nullable
        Path topologyFile;

        @Option(names = "--policies", paramLabel = "FILE", description = "Reads policies in JSON Lines.")
        @Nullable
        Path policiesFile;
    }

    public long getSeed() {
        return seed;
    }

    public Topology loadTopology() throws IOException {
        if (source.topologyFile != null) {
            return TopologyFiles.readAsRel(source.topologyFile);
        }
        if (source.policiesFile != null) {
            return TopologyFiles.readPolicies(source.policiesFile);
        }
        return TopologyGenerator.generate(source.networkCount, seed);
    }
}
