package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.http.api.HttpFixture.VERIFIER;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.log.register.LogState;
import org.hopproof.prover.state.StateCache;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host after the log has lost changes. */
class HttpRollbackTest extends HttpTestBase {
    private LogState earlierLog;
    private byte[] earlierCache;

    @BeforeEach
    void saveLogAndCache() throws Exception {
        fixture.close();
        earlierLog = fixture.log.getState();
        earlierCache = Files.readAllBytes(getCacheFile());
        fixture.startHost();
    }

    private Path getCacheFile() {
        return directory.resolve(StateCache.FILE_NAME);
    }

    private void restartWithCache(byte[] cache) throws Exception {
        Files.write(getCacheFile(), cache);
        fixture.startHost();
    }

    @Test
    void aHostThatLacksTheLoggedEpochSaysSoAndTakesOnlyACompletePolicy() throws Exception {
        fixture.createOperator(VERIFIER).changePolicy(new PolicyChange().add(PolicyList.PEERS, 64501));
        Policy current = fixture.createOperator(VERIFIER).getPolicy();
        fixture.close();
        fixture.log.rollBack(new LogState(fixture.log.getDirectory(), earlierLog.registers()));
        restartWithCache(earlierCache);

        ApiClient client = fixture.createOperator(VERIFIER);
        assertThat(client.getHostStatus().problems()).singleElement().asString().contains("AS64510", "policy set");
        assertThatThrownBy(() -> client.changePolicy(new PolicyChange().set(PolicyList.PROVIDERS, 64502)))
                .hasMessageContaining("set providers, peers and customers together");
        assertThat(client.sendPolicyChange(PolicyChange.replaceAll(current), false)
                        .path("epoch")
                        .asInt())
                .isEqualTo(3);
        assertThat(client.getHostStatus().ready()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"host, 64998", "log, 64999"})
    void aConflictIsShownAndEndsWithOneWholeRecord(String side, int expectedCustomer) throws Exception {
        fixture.createOperator(VERIFIER).changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 64998));
        fixture.close();
        byte[] laterCache = Files.readAllBytes(getCacheFile());
        fixture.log.rollBack(earlierLog);
        restartWithCache(earlierCache);
        fixture.createOperator(VERIFIER).changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 64999));
        fixture.close();
        restartWithCache(laterCache);

        ApiClient client = fixture.createOperator(VERIFIER);
        assertThat(client.getNetworkStatus().operatorAction()).contains("hopproof conflict show");
        assertThat(fixture.sendAsOperator("GET", "policy", "").statusCode()).isEqualTo(503);
        assertThat(client.get("conflict", JsonNode.class).path("differences"))
                .hasToString("[{\"field\":\"customers\",\"only_host\":[\"AS64998\"],\"only_log\":[\"AS64999\"]}]");
        assertThat(fixture.sendAsOperator("POST", "conflict/resolve", "{\"keep\": \"both\"}")
                        .statusCode())
                .isEqualTo(400);

        client.post("conflict/resolve", Map.of("keep", side), JsonNode.class);

        assertThat(client.getPolicy().customers()).containsExactly(expectedCustomer);
        assertThat(client.get("budget", JsonNode.class).path("status").asText()).isEqualTo("exhausted");
        assertThatThrownBy(() -> client.post("conflict/resolve", Map.of("keep", side), JsonNode.class))
                .hasMessageContaining("does not conflict");
    }
}
