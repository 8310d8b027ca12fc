package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.ApiException;
import org.hopproof.net.Environment;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.verifier.Verifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The owner's only provider is AS1. AS2 to AS5 verify paths that the owner originates. */
class BudgetCommandsTest {
    private static final int OWNER = (int) 4_200_000_000L;

    /** Enough members that the owner charges for one of them. */
    private static final int LAST_MEMBER = 64;

    @TempDir
    private Path directory;

    private PrivateFederation federation;

    @BeforeEach
    void startFederation() throws Exception {
        List<Policy> policies = new ArrayList<>(List.of(new Policy(OWNER, new int[] {1}, new int[0], new int[0])));
        for (int asn = 1; asn <= LAST_MEMBER; asn++) {
            policies.add(new Policy(asn, new int[0], new int[0], new int[] {OWNER}));
        }
        federation = new PrivateFederation(policies, 0, Environment.SYSTEM);
        federation.getDaemon().whenReady().get(2, TimeUnit.MINUTES);
        federation.getProfiles().get(0).save(directory.resolve("operator.toml"));
    }

    @AfterEach
    void stopFederation() throws IOException {
        federation.close();
    }

    private String runCommand(int expectedStatus, String command) {
        return CommandOutput.runWithProfile(directory.resolve("operator.toml"), expectedStatus, command);
    }

    private BudgetReport runForReport(String command) throws IOException {
        return Json.MAPPER.readValue(runCommand(0, command + " --json"), BudgetReport.class);
    }

    /** Returns the reason, or the verdict if there is none. A loaded machine may miss the deadline, so it retries. */
    private String verifyPath(int verifier, int neighbor, String... communities) throws IOException {
        Map<String, Object> update = Map.of(
                "neighbor_role",
                "observer",
                "as_path",
                List.of(neighbor, 4_200_000_000L),
                "large_communities",
                communities);
        ApiClient client = new ApiClient(federation.getProfiles().get(verifier));
        String outcome = "timeout";
        for (int attempt = 0; attempt < 200 && List.of("timeout", "unreachable").contains(outcome); attempt++) {
            JsonNode result = client.post("verify", update, JsonNode.class);
            outcome = result.path(result.hasNonNull("reason") ? "reason" : "verdict")
                    .asText();
        }
        return outcome;
    }

    private String exportCommunity() throws IOException {
        return Json.MAPPER
                .readValue(runCommand(0, "tokens export --json"), LinkTokenList.class)
                .links()
                .get(0)
                .exportCommunity();
    }

    @Test
    void showNamesTheQuerierAndTheUnlistedNeighborAndResetForgetsThem() throws IOException {
        BudgetState state =
                federation.getDaemon().getHost().findNode(OWNER).getBudget().getState();
        int subject = IntStream.rangeClosed(3, LAST_MEMBER)
                .filter(state::isChargeable)
                .findFirst()
                .orElseThrow();
        verifyPath(2, subject);
        assertThat(runCommand(0, "budget show")).contains("AS4200000000: open", "4 of 32", "AS2 guessed AS" + subject);

        Verifier verifier = federation.getDaemon().getHost().findNode(OWNER).getVerifier();
        verifier.getEventLoop()
                .submit(() ->
                        verifier.openSession((id, result) -> {}).announce(1, Update.of(Role.ROUTE_SERVER, subject)))
                .syncUninterruptibly();
        assertThat(runCommand(0, "budget show"))
                .contains("AS" + subject + " send routes to this network's routers, but the policy lacks them");
        assertThat(runForReport("budget reset").queriers()).isEmpty();
    }

    @Test
    void blockRefusesOneQuerierUntilUnblock() throws IOException {
        assertThat(runForReport("budget block AS2").blockedQueriers()).containsExactly(2L);
        assertThat(verifyPath(2, 1)).isEqualTo("budget_exceeded");
        assertThat(verifyPath(3, 1)).isEqualTo("valid");
        assertThat(runForReport("budget unblock 2").blockedQueriers()).isEmpty();
    }

    @Test
    void exportedCommunityOpensATokensOnlyBudgetUntilItsKeyEnds() throws IOException {
        runCommand(0, "budget set --guess-limit 0");
        String community = exportCommunity();
        assertThat(verifyPath(2, 1)).isEqualTo("budget_exceeded");
        assertThat(runCommand(0, "tokens rotate --overlap 36h")).contains("work until");
        assertThat(verifyPath(3, 1, community)).isEqualTo("valid");
        community = exportCommunity();
        assertThat(runCommand(0, "tokens rotate --overlap 0")).contains("no longer work");
        assertThat(verifyPath(4, 1, community)).isEqualTo("budget_exceeded");
        assertThat(verifyPath(5, 1, exportCommunity())).isEqualTo("valid");
    }

    @Test
    void tokensHaveSecondHalvesOnlyWhileSealingIsEnabled() throws IOException {
        String sealingJson = runCommand(0, "tokens export --json");
        assertThat(sealingJson).contains("import_second_community", "export_second_community");
        LinkTokenList.Link link =
                Json.MAPPER.readValue(sealingJson, LinkTokenList.class).links().get(0);

        assertThat(runCommand(0, "sealing disable")).contains("hopproof tokens export");
        assertThat(runCommand(0, "tokens export --json"))
                .contains(link.importCommunity(), link.exportCommunity())
                .doesNotContain("second");
        assertThat(runCommand(0, "tokens export --format frr"))
                .contains(link.importCommunity() + " additive", link.exportCommunity() + " additive");
        assertThat(runCommand(0, "tokens export").split("bgp_large_community.add"))
                .hasSize(3);

        assertThat(runCommand(0, "sealing enable")).contains("hopproof tokens export");
        assertThat(runCommand(0, "tokens export --json")).isEqualTo(sealingJson);
    }

    @Test
    void setChangesOnlyTheNamedLimits() throws IOException {
        runCommand(0, "budget set --disclosure-limit 5 --public-threshold 0");
        assertThat(runForReport("budget set --guess-limit 4").settings()).isEqualTo(new BudgetSettings(4, 16, 5));
        assertThat(runForReport("budget set --disclosure-limit none").settings().disclosureLimit())
                .isNull();
        assertThat(runForReport("budget set --open-peerings true").settings().openPeerings())
                .isTrue();
        assertThat(runForReport("budget set --from-config").settings()).isEqualTo(BudgetSettings.DEFAULT);
    }

    @Test
    void concurrentCommandsKeepEachOthersLimits() throws IOException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (int limit = 101; limit <= 110; limit++) {
                String value = " " + limit;
                Stream.of("--guess-limit", "--querier-guess-limit", "--disclosure-limit")
                        .map(option -> CompletableFuture.runAsync(
                                () -> runCommand(0, "budget set " + option + value), executor))
                        .toList()
                        .forEach(CompletableFuture::join);

                assertThat(runForReport("budget show").settings()).isEqualTo(new BudgetSettings(limit, limit, limit));
            }
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void limitThatContradictsAnEarlierOneIsRefused() throws IOException {
        runCommand(0, "budget set --disclosure-limit 5");

        assertThat(runCommand(2, "budget set --open-peerings true --guess-limit 8"))
                .contains("open_peerings cannot be combined with disclosure_limit 5");
        assertThat(runForReport("budget show").settings()).isEqualTo(new BudgetSettings(32, 16, 5));
    }

    @Test
    void removedSettingIsAcceptedAndReportedAsZero() throws IOException {
        ApiClient operator = new ApiClient(federation.getProfiles().get(0));
        JsonNode report = operator.send(
                HttpMethod.PUT, "budget/settings", Map.of("guess_limit", 8, "public_threshold", 1000), JsonNode.class);
        assertThat(report.path("settings").toString()).contains("\"guess_limit\":8", "\"public_threshold\":0");
        assertThat(report.path("public_subject_count")).hasToString("0");
        assertThat(runCommand(0, "budget set --from-config --json"))
                .contains("\"public_threshold\":0", "\"public_subject_count\":0");
    }

    @Test
    void exportWritesASecretFile() throws IOException {
        Path file = directory.resolve("tokens.frr");
        runCommand(0, "tokens export --format frr --output " + file);
        assertThat(file).content().contains("set large-community " + exportCommunity());
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void routerCredentialOpensNeitherBudgetNorTokens() {
        ApiClient router = new ApiClient(federation
                .getDaemon()
                .createProfile(OWNER, federation.getNetworks().get(0).routerCredential()));
        assertThatThrownBy(() -> router.get("budget", BudgetReport.class)).isInstanceOf(ApiException.class);
        assertThatThrownBy(() -> router.get("tokens", LinkTokenList.class)).isInstanceOf(ApiException.class);
        assertThatThrownBy(() -> router.post("budget/reset", null, BudgetReport.class))
                .isInstanceOf(ApiException.class);
    }

    @Test
    void badInputExitsWith2AndChangesNothing() throws IOException {
        String community = exportCommunity();
        assertThat(runCommand(2, "budget set")).contains("at least one limit");
        assertThat(runCommand(2, "budget set --guess-limit -1")).contains("guess_limit -1");
        assertThat(runCommand(2, "budget set --disclosure-limit many")).contains("'many'");
        assertThat(runCommand(2, "budget block 0")).contains("AS0");
        assertThat(runCommand(2, "tokens rotate --overlap 7")).contains("'7' is not a duration");
        assertThat(runCommand(2, "tokens rotate --overlap 400d")).contains("365 days");
        assertThat(runCommand(2, "tokens export --output " + directory)).contains("not a regular file");
        assertThat(runForReport("budget show").hasSettingsOverride()).isFalse();
        assertThat(exportCommunity()).isEqualTo(community);
    }
}
