package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** This release's fixture also has an ended incident, and backups that hold enforcement settings. */
class Release040CompatibilityTest extends StandbyReleaseTestBase {
    Release040CompatibilityTest() {
        super("0.4.0");
    }

    @Test
    void aStoredIncidentKeepsItsLeakerAndItsExample() throws IOException {
        assertThat(waitForResponse(64510, "GET", "incidents?incident=1", "", body -> true))
                .contains("\"leaker\":64502", "198.51.100.0/24", "\"peak_prefix_count\":1");
    }

    @Test
    void aRestoredNetworkKeepsItsExemption() throws IOException {
        assertThat(waitForResponse(64501, "GET", "enforcement", "", body -> true))
                .contains("single-host");
    }
}
