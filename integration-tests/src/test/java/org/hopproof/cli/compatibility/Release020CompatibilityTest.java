package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** This release's fixture also has a shared relay, and a standby of AS64502. */
class Release020CompatibilityTest extends ReleaseCompatibilityTestBase {
    Release020CompatibilityTest() {
        super("0.2.0", 2);
    }

    @Override
    void startAdditionalDaemons(ReleasedFederation federation) throws IOException {
        federation.startDaemon("relay", "relay");
        federation.startDaemon("node", "as64502-standby");
    }

    @Test
    void theStandbyServesItsStoredPolicy() throws IOException {
        assertThat(waitForResponse("as64502-standby", 64502, "GET", "policy", "", body -> true))
                .contains("\"providers\":[64501,64510]", "\"epoch\":3");
    }
}
