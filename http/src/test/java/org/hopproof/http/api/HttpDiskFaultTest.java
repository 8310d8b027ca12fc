package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.http.api.HttpFixture.VERIFIER;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.router.enforcement.Mode;
import org.junit.jupiter.api.Test;

/** Responses of a host whose disk is unwritable or old. */
class HttpDiskFaultTest extends HttpTestBase {
    @Test
    void anEnforcementChangeThatCannotBeSavedGetsStatus503() throws Exception {
        Files.createDirectories(directory.resolve(SharedSettings.FILE_NAME).resolve("blocking"));
        HttpResponse<String> response =
                fixture.sendAsOperator("PUT", "enforcement/mode", "{\"mode\": \"report_only\"}");

        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains("cannot save the enforcement settings");
        assertThat(fixture.enforcement.readRules(VERIFIER).getMode()).isEqualTo(Mode.ENFORCE);
    }

    @Test
    void outdatedSecretsShowInTheMetricsAndNothingElseDoes() throws Exception {
        Path storeFile = directory.resolve(NodeStore.FILE_NAME);
        byte[] oldStore = Files.readAllBytes(storeFile);
        fixture.host.findNode(VERIFIER).getBudget().setBlocked(64999, true).join();
        fixture.close();
        Files.write(storeFile, oldStore);
        fixture.startHost();

        assertThat(fixture.getText("/metrics").lines().filter(line -> !line.startsWith("#")))
                .containsExactlyInAnyOrder("hopproof_ready 0.0", "hopproof_networks{state=\"secrets_outdated\"} 1.0");
    }
}
