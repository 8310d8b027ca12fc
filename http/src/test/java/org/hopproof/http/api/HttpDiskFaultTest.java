package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;
import static org.hopproof.net.Polling.waitUntil;

import java.nio.file.Files;
import java.util.List;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.StateCache;
import org.hopproof.router.enforcement.Mode;
import org.junit.jupiter.api.Test;

/** Responses of a host whose cache is old or lost. */
class HttpDiskFaultTest extends HttpTestBase {
    @Test
    void aHostWithoutAnyRecordShowsOnlyItsStateInTheMetrics() throws Exception {
        waitUntil(
                () -> !Files.readString(directory.resolve(AccessFile.FILE_NAME)).contains("first_record"));
        fixture.close();
        Files.delete(directory.resolve(StateCache.FILE_NAME));
        fixture.log.setAvailable(false);
        fixture.launchHost();

        assertThat(fixture.getText("/metrics").lines().filter(line -> !line.startsWith("#")))
                .containsExactlyInAnyOrder("hopproof_ready 0.0", "hopproof_networks{state=\"starting\"} 5.0");
        assertThat(fixture.sendAsOperator("GET", "status", "").statusCode()).isEqualTo(503);

        fixture.log.setAvailable(true);
        waitUntil(() -> fixture.sendAsOperator("GET", "policy", "").statusCode() == 200);
    }

    @Test
    void anOldCacheServesNothingPrivateBeforeTheFirstSync() throws Exception {
        fixture.close();
        fixture.log.setAvailable(false);
        fixture.launchHost();

        for (String path : List.of("policy", "policy/history", "tokens", "budget", "enforcement")) {
            assertThat(fixture.sendAsOperator("GET", path + "?allow_outdated=true", "")
                            .statusCode())
                    .as(path)
                    .isEqualTo(503);
        }
        assertThat(fixture.enforcement.readRules(VERIFIER).getMode()).isEqualTo(Mode.REPORT_ONLY);
    }
}
