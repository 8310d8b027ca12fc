package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades a federation of 0.2.0, one process at a time. */
class MixedVersionTest extends UpgradeTestBase {
    MixedVersionTest() {
        super("d5cba5a");
    }

    @ParameterizedTest
    @ValueSource(strings = {HOSTS_FIRST, REPLICAS_FIRST})
    void verdictsStayDecidedAfterEachUpgrade(String order, @TempDir Path directory) throws Exception {
        Lab lab = startReleasedLab(directory);
        try {
            int step = 0;
            String firstHost = order.substring(order.indexOf("host-")).split(" ", -1)[0];
            String releaseClassPath = "";
            checkVerdicts(lab, step++);
            for (String name : order.split(" ", -1)) {
                releaseClassPath = upgradeProcess(lab, name);
                if (name.equals(firstHost)) {
                    checkCustomerChangeIsRefused(lab, name);
                    checkSealingIsRefused(lab, name);
                    changeEnforcement(createClient(lab, findOrigin(lab, name, 0), 0));
                }
                checkVerdicts(lab, step++);
            }
            int asn = findOrigin(lab, firstHost, 0);
            awaitEnforcementChange(createClient(lab, asn, 1));
            checkSealingSurvivesOldStandby(lab, asn, releaseClassPath);
        } finally {
            lab.stop();
        }
    }

    private static boolean isSealingEnabled(ApiClient client) throws IOException {
        return client.get("status", JsonNode.class)
                .requiredAt("/sealing/enabled")
                .asBoolean();
    }

    /** The next commit of the 0.2.0 host would drop the setting, whether that host is the standby or the committer. */
    private static void checkSealingIsRefused(Lab lab, String onlyUpgradedHost) throws IOException {
        for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
            ApiClient client = createClient(lab, findOrigin(lab, onlyUpgradedHost, hostIndex), hostIndex);
            int epoch = client.getNetworkStatus().epoch();
            assertThatThrownBy(() -> client.post("sealing/enable", Map.of(), JsonNode.class))
                    .hasMessageContaining("version 0.2.0, which would drop the sealing setting. Nothing has changed");
            assertThat(client.getNetworkStatus().epoch()).isEqualTo(epoch);
            assertThat(isSealingEnabled(client)).isFalse();
        }
    }

    /** A standby of 0.2.0 with an empty disk fetches its networks as a new standby does. */
    private void checkSealingSurvivesOldStandby(Lab lab, int asn, String releaseClassPath) throws IOException {
        ApiClient committer = createClient(lab, asn, 0);
        committer.post("sealing/enable", Map.of(), JsonNode.class);
        String standbyName = lab.getHostNames(asn).get(1);
        lab.kill(standbyName);
        FileTrees.delete(lab.getDataDirectory(standbyName));
        restartWithClassPath(lab, standbyName, releaseClassPath);
        Polling.waitUntil(
                standbyName + " to log the refusal",
                Duration.ofSeconds(60),
                () -> Files.readString(lab.getOutputFile(standbyName))
                        .contains("AS" + asn + " has sealing enabled, which version 0.2.0 would drop"));
        upgradeProcess(lab, standbyName);
        ApiClient standby = createClient(lab, asn, 1);
        int epoch = standby.changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, 3));
        for (ApiClient client : List.of(committer, standby)) {
            Polling.waitUntil(
                    "epoch " + epoch + " of AS" + asn,
                    Duration.ofSeconds(30),
                    () -> client.getNetworkStatus().epoch() >= epoch);
            assertThat(isSealingEnabled(client)).isTrue();
        }
    }

    private static void changeEnforcement(ApiClient client) throws IOException {
        client.post("enforcement/exemptions", Map.of("origin", 64500, "comment", "upgrade"), JsonNode.class);
        JsonNode report =
                client.send(HttpMethod.PUT, "enforcement/limit", Map.of("max_unrouted_prefixes", 7), JsonNode.class);
        assertThat(report.required("replicated").asBoolean()).isFalse();
    }

    private static void awaitEnforcementChange(ApiClient client) throws IOException {
        Polling.waitUntil("the enforcement settings on the upgraded standby", Duration.ofSeconds(30), () -> {
            JsonNode report = client.get("enforcement", JsonNode.class);
            return report.required("max_unrouted_prefixes").asInt() == 7
                    && report.at("/exemptions/0/comment").asText().equals("upgrade");
        });
    }

    /** A committer of 0.2.0 cannot order a standby's change of customers, and a takeover would show it in the log. */
    private static void checkCustomerChangeIsRefused(Lab lab, String onlyUpgradedHost) throws IOException {
        ApiClient standby = createClient(lab, findOrigin(lab, onlyUpgradedHost, 1), 1);
        assertThatThrownBy(() -> standby.changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 9999)))
                .hasMessageContaining("runs version 0.2.0");
        assertThat(standby.getPolicy().customers()).isEmpty();
    }
}
