package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixtures from release 0.3.0 on also have a shared relay, sealing, and a standby and enforcement settings of AS64502. */
abstract class StandbyReleaseTestBase extends ReleaseCompatibilityTestBase {
    StandbyReleaseTestBase(String release) {
        super(release, 2);
    }

    @Override
    void startAdditionalDaemons(ReleasedFederation federation) throws IOException {
        federation.startDaemon("relay", "relay");
        federation.startDaemon("node", "as64502-standby");
    }

    @ParameterizedTest
    @ValueSource(strings = {"as64502", "as64502-standby"})
    void bothHostsKeepTheEnforcementSettings(String host) throws IOException {
        assertThat(waitForResponse(host, 64502, "GET", "enforcement", "", body -> true))
                .contains("\"mode\":\"report_only\"", "\"max_unrouted_prefixes\":100", "migration");
    }

    @Test
    void aRestoredNetworkKeepsSealing() throws IOException {
        assertThat(requestJson(64501, "GET", "status", "").at("/sealing/sealed").asBoolean())
                .isTrue();
    }
}
