package org.hopproof.cli.routers;

import static org.hopproof.cli.routers.Neighbor.CUSTOMER;
import static org.hopproof.cli.routers.Neighbor.PEER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the router configurations of version 0.2.0 with this node and its exported tokens. */
class PreviousConfigurationTest extends BorderNetworkTestBase {
    @BeforeAll
    void startNetworks(@TempDir Path directory) throws Exception {
        startNetworks(
                directory,
                "--hosts 1",
                NetworkSpec.DEFAULT.withSource(NetworkSpec.Source.PREVIOUS_RELEASE),
                List.of(RouterKind.BIRD, RouterKind.FRR));
    }

    @Test
    void leaksAreRejectedWithAndWithoutAnAlternative() throws IOException {
        List<String> prefixes = createPrefixes();
        announce(prefixes, 0, CUSTOMER, LEAK);
        announce(prefixes, 0, PEER, "64501 64500");
        expectRoute(prefixes, PEER, "64501 64500");
        checkRejection(CUSTOMER, LEAK);
    }
}
