package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.topology.Topology;
import org.hopproof.prover.budget.BudgetSettings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each section of {@code docs/operator/recipes.md} on a real lab, from the policies that the page describes. */
@Timeout(300)
class RecipesTest {
    private static final Path PAGE = Path.of(System.getProperty("hopproof.root"), "docs/operator/recipes.md");

    /** A command, and the start of its output if the page shows one. */
    private static final Pattern STEP = Pattern.compile("(?m)^\\$ hopproof (.*)\\n(?:([a-z].*)\\n)?");

    private static final int[] NONE = {};
    private static final List<Policy> POLICIES = List.of(
            new Policy(64496, NONE, NONE, new int[] {64500, 64501, 64504}),
            new Policy(64500, new int[] {64496}, NONE, new int[] {64510}),
            new Policy(64501, new int[] {64496}, new int[] {64510}, NONE),
            new Policy(64502, new int[] {64510}, NONE, NONE),
            new Policy(64503, NONE, NONE, NONE),
            new Policy(64504, new int[] {64496}, NONE, NONE),
            new Policy(64505, NONE, NONE, NONE),
            new Policy(64510, new int[] {64500}, new int[] {64501}, new int[] {64502}));

    private static Lab lab;

    @BeforeAll
    static void startLab() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostCount = 1;
        // The examples ask about more pairs without a link than one querier's default budget allows.
        options.hostConfigurer = (host, config) -> config.budget = new BudgetSettings(1000, 1000, null);
        lab = Lab.createTemporary(new Topology(POLICIES), options);
    }

    @AfterAll
    static void stopLab() throws IOException {
        lab.close();
    }

    @BeforeEach
    void resetPolicies() throws IOException {
        for (Policy policy : POLICIES) {
            new ApiClient(lab.getProfile(policy.asn())).changePolicy(PolicyChange.replaceAll(policy));
        }
    }

    private static String runCommand(String command) {
        CommandOutput output =
                CommandOutput.runCommand((Object[]) (command + " --lab " + lab.getDirectory()).split(" "));
        assertThat(output.status()).as(command + ": " + output.err()).isZero();
        return output.out();
    }

    static Stream<Named<String>> listSections() throws IOException {
        return Stream.of(Files.readString(PAGE).split("\n## ", -1))
                .skip(1)
                .map(section -> Named.of(section.lines().findFirst().orElseThrow(), section));
    }

    @ParameterizedTest
    @MethodSource("listSections")
    void givesTheOutputThatThePageShows(String section) {
        List<MatchResult> steps = STEP.matcher(section).results().toList();
        assertThat(steps).anyMatch(step -> step.group(2) != null);
        for (MatchResult step : steps) {
            if (step.group(2) == null) {
                runCommand(step.group(1));
            } else {
                waitUntil(() -> runCommand(step.group(1)), output -> output.startsWith(step.group(2)));
            }
        }
    }

    @Test
    void learnsOnlyUnlistedClientsOfARouteServerFromItsSessions() {
        try (StreamRouter router = new StreamRouter(lab.getRouterProfile(64510))) {
            router.announceRoutes(0, 1, Role.ROUTE_SERVER, 64503);
            router.announceRoutes(1, 2, Role.ROUTE_SERVER, 64502);
            router.announceRoutes(2, 3, Role.ROUTE_SERVER, 64500);
            router.announceRoutes(3, 4, Role.PEER, 64505);
            router.announceRoutes(4, 5, Role.ROUTE_SERVER, 64504);
            router.announceRoutes(5, 6, Role.PROVIDER, 64504);
            waitUntil(() -> runCommand("status --wait 60 --as 64510").contains(", 6 watched routes"));

            assertThat(runCommand("policy learn-peers --json --as 64510"))
                    .contains("\"changes\":{\"add_peers\":[64503]}");
            assertThat(runCommand("policy learn-peers --json --as 64510")).contains("\"changes\":{}");
        }
    }

    @Test
    void learnsOnlyUnlistedClientsOfItsOwnExchangeFromAnExport(@TempDir Path directory) throws IOException {
        String member = """
                {"asnum": %d, "member_type": "%s", "connection_list": [
                  {"ixp_id": %d, "state": "%s", "vlan_list": [{"ipv6": {"routeserver": %b}}]}]}""";
        List<String> members = List.of(
                member.formatted(64510, "peering", 1, "active", true),
                member.formatted(4_200_000_000L, "peering", 1, "Active", true),
                member.formatted(64500, "peering", 1, "active", true),
                member.formatted(64502, "peering", 1, "active", true),
                member.formatted(64503, "peering", 2, "active", true),
                member.formatted(64504, "peering", 1, "inactive", true),
                member.formatted(64505, "peering", 1, "active", false),
                member.formatted(64506, "ixp", 1, "active", true));
        Path file = Files.writeString(
                directory.resolve("participants.json"), "{\"member_list\": [" + String.join(",", members) + "]}");

        assertThat(runCommand("policy learn-peers --json --as 64510 " + file))
                .contains("\"changes\":{\"add_peers\":[4200000000]}");
        CommandOutput absent =
                CommandOutput.runCommand("policy", "learn-peers", file, "--as", 64501, "--lab", lab.getDirectory());
        assertThat(absent.status()).isEqualTo(2);
        assertThat(absent.err()).contains("no active connection of AS64501");
    }
}
