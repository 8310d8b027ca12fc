package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** This release's fixture also has an ended incident, and backups that hold enforcement settings. */
class Release040CompatibilityTest extends StandbyReleaseTestBase {
    private String storedIncident;

    Release040CompatibilityTest() {
        super("0.4.0");
    }

    /** Another test announces a route of the same leak, which reopens the incident. */
    @BeforeAll
    void readStoredIncident() throws IOException {
        storedIncident = waitForResponse(64510, "GET", "incidents?incident=1", "", body -> true);
    }

    @Test
    void aStoredIncidentKeepsItsLeakerAndItsExample() {
        assertThat(storedIncident).contains("\"leaker\":64502", "198.51.100.0/24", "\"peak_prefix_count\":1");
    }

    @Test
    void aRestoredNetworkKeepsItsExemption() throws IOException {
        assertThat(waitForResponse(64501, "GET", "enforcement", "", body -> true))
                .contains("single-host");
    }
}
