package org.hopproof.lab.cluster;

import java.io.IOException;
import org.hopproof.lab.topology.Topology;

/** Provisions a lab's directory and starts its processes. */
record Launcher(LabFiles files, Topology topology, LabOptions options) {
    @SuppressWarnings("DoNotCallSuggester")
    Cleanup launch(boolean isTemporary) throws IOException {
        throw new IOException("the daemons are not available yet");
    }
}
