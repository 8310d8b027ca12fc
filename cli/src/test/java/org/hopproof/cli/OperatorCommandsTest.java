package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Environment;
import org.hopproof.net.Json;
import org.hopproof.net.Polling;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorCommandsTest {
    private static final int OWNER = (int) 4_200_000_000L;
    private static final Policy INITIAL = new Policy(OWNER, new int[] {1}, new int[] {2}, new int[] {3});

    @TempDir
    private Path directory;

    private PrivateFederation federation;
    private ApiClient client;

    @BeforeEach
    void startNode() throws Exception {
        List<Policy> policies = new ArrayList<>(List.of(INITIAL));
        for (int asn = 1; asn <= 5; asn++) {
            policies.add(new Policy(asn, new int[0], new int[0], new int[0]));
        }
        federation = new PrivateFederation(policies, 0, Environment.SYSTEM);
        federation.getDaemon().whenReady().get(2, TimeUnit.MINUTES);
        client = new ApiClient(federation.getProfiles().get(0));
        client.getProfile().save(directory.resolve("operator.toml"));
    }

    @AfterEach
    void stopNode() throws IOException {
        federation.close();
    }

    private String runCommand(int expectedStatus, String command) {
        return CommandOutput.runWithProfile(directory.resolve("operator.toml"), expectedStatus, command);
    }

    @Test
    void historyShowsEachDifferenceAndARollbackHonorsTheExpectedVersion() throws IOException {
        runCommand(0, "policy add --peers 4 --expected-version 1");
        runCommand(0, "policy set --customers 5");
        assertThat(runCommand(0, "policy show")).contains("version 3.");
        assertThat(runCommand(0, "policy history").replaceAll("  \\d{4}-\\S+", ""))
                .isEqualTo("""
                version 3  (current)
                  customers: +5 -3
                version 2
                  peers:     +4
                version 1
                  providers: 1 in all
                  peers:     1 in all
                  customers: 1 in all
                """);

        assertThat(runCommand(1, "policy rollback 1 --expected-version 2")).contains("at version 3");
        assertThat(runCommand(2, "policy rollback 9")).contains("no policy version 9");
        assertThat(runCommand(0, "policy rollback 1 --expected-version 3")).contains("+3 -5");
        assertThat(client.getPolicy()).isEqualTo(INITIAL);
    }

    @Test
    void setReplacesOnlyTheNamedListsAndPrintsTheEpoch() throws IOException {
        assertThat(runCommand(0, "policy set --providers AS4,5 --customers none"))
                .isEqualTo("""
                        AS4200000000: acknowledged at epoch 2
                          providers: +4 +5 -1 (2 in all)
                          peers:     unchanged (1 in all)
                          customers: -3 (0 in all)
                        warning: the node sees no route from the removed providers, but cannot see what the routers \
                        announce to them; other members reject this network's routes through them
                        """);
        assertThat(client.getPolicy()).isEqualTo(new Policy(OWNER, new int[] {4, 5}, new int[] {2}, new int[0]));
    }

    @Test
    void addAndRemoveReturnTheirEpochsAsJson() throws IOException {
        String added = runCommand(0, "policy add --provider 4 --provider 5 --json");
        String removed = runCommand(0, "policy remove --providers 4 5 --json");
        assertThat(Json.MAPPER.readTree(added).path("epoch").asInt()).isEqualTo(2);
        assertThat(Json.MAPPER.readTree(removed).path("epoch").asInt()).isEqualTo(3);
        assertThat(runCommand(0, "policy remove --peers 5")).contains("unchanged at epoch 3");
        assertThat(client.getPolicy()).isEqualTo(INITIAL);
    }

    @Test
    void anEditedCopyOfShowIsPreviewedAndThenCommitted() throws IOException {
        Path file = directory.resolve("policy.toml");
        Files.writeString(file, runCommand(0, "policy show").replace("peers = [2]", "peers = [2, \"AS5\"] # new"));
        assertThat(runCommand(0, "policy set --dry-run " + file)).contains("dry run", "+5", "0 of 0 watched routes");
        assertThat(client.getPolicy()).isEqualTo(INITIAL);
        assertThat(runCommand(0, "policy set --file " + file)).contains("epoch 2");
        assertThat(client.getPolicy().peers()).containsExactly(2, 5);
    }

    @Test
    void importReadsAsRel() throws IOException {
        Path file = Files.writeString(directory.resolve("as-rel.txt"), "5|4200000000|-1\n");
        runCommand(0, "policy import " + file);
        assertThat(client.getPolicy()).isEqualTo(new Policy(OWNER, new int[] {5}, new int[0], new int[0]));
    }

    @Test
    void droppingAProviderInUseNeedsForce() throws IOException {
        Verifier verifier = federation.getDaemon().getHost().findNode(OWNER).getVerifier();
        verifier.getEventLoop()
                .submit(() -> verifier.openSession((id, result) -> {}).announce(1, Update.of(Role.PROVIDER, 1)))
                .syncUninterruptibly();
        Path record =
                Files.writeString(directory.resolve("aspa.json"), "{\"customer\": 4200000000, \"providers\": [4]}");

        CommandOutput refusal =
                CommandOutput.runCommand("policy", "import", record, "--profile", directory.resolve("operator.toml"));
        assertThat(refusal.status()).isEqualTo(1);
        assertThat(refusal.out()).contains("refused at epoch 1", "1 4200000000: all that this network originates");
        assertThat(refusal.err()).contains("omits the providers AS1", "--force");
        runCommand(1, "policy set --providers none");
        runCommand(1, "policy remove --providers 1");
        assertThat(runCommand(0, "policy remove --providers 1 --dry-run")).contains("the change needs --force");
        assertThat(client.getPolicy()).isEqualTo(INITIAL);

        assertThat(runCommand(0, "policy remove --providers 1 --force")).contains("acknowledged at epoch 2");
    }

    /** AS77 and AS88 are no members. */
    @Test
    void undecidedRoutesAreListedByReasonWithTheNetworksWhoseAnswersTheyLack() throws IOException {
        List<Update> routes = List.of(
                Update.of(Role.PROVIDER, 1),
                Update.of(Role.PROVIDER, 1, 77),
                Update.of(Role.PROVIDER, 1, 77),
                Update.of(Role.PROVIDER, 1, 77, 88),
                Update.of(Role.PROVIDER, 1, 2));
        Verifier verifier = federation.getDaemon().getHost().findNode(OWNER).getVerifier();
        verifier.getEventLoop()
                .submit(() -> {
                    VerifierSession session = verifier.openSession((id, result) -> {});
                    IntStream.range(0, routes.size()).forEach(index -> session.announce(index, routes.get(index)));
                })
                .syncUninterruptibly();

        String text = Polling.waitUntil(
                () -> runCommand(0, "routes --undecided"),
                report -> report.contains("peering_unconfirmed") && report.contains("AS77: 2"));
        assertThat(text)
                .containsSubsequence(
                        "4 of 5 watched routes are undecided",
                        "no_commitment: 3 routes",
                        "1 77  and 1 more routes on this path",
                        "peering_unconfirmed: 1 routes",
                        "AS77: 2 routes lack only its answers, of 3",
                        "AS88: 0 routes lack only its answers, of 1");
        assertThat(runCommand(0, "routes --undecided --limit 1 --json"))
                .contains("\"non_members\":[{\"asn\":77,\"decided_route_count\":2,\"route_count\":3}]");
        assertThat(runCommand(2, "routes --undecided --leaker 1")).contains("only to --leaks");
    }

    @Test
    void redirectedPolicyGetsMode0600() throws Exception {
        Path file = Files.createFile(directory.resolve("policy.toml"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "policy",
                        "suggest",
                        "--profile=" + directory.resolve("operator.toml"))
                .redirectOutput(file.toFile())
                .start();

        assertThat(command.waitFor()).isZero();
        assertThat(file).content().contains("providers = [1]");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void badInputExitsWith2AndChangesNothing() throws IOException {
        assertThat(runCommand(2, "policy set")).contains("give a policy file");
        assertThat(runCommand(2, "policy add --peers 4,x")).contains("--peers: 'x' is not an ASN");
        assertThat(runCommand(2, "policy add --peers 4 --as 1")).contains("not for AS1");
        assertThat(runCommand(2, "policy set " + directory.resolve("absent"))).contains("no such file");
        assertThat(client.getPolicy()).isEqualTo(INITIAL);
    }

    @Test
    void refusesAnEmptyArgumentForAList() throws IOException {
        for (String argument : List.of("", " ", ",")) {
            CommandOutput output = CommandOutput.runCommand(
                    "policy", "set", "--providers", argument, "--profile", directory.resolve("operator.toml"));
            assertThat(output.status()).isEqualTo(2);
            assertThat(output.err()).contains("--providers has an empty argument");
        }
        assertThat(client.getPolicy()).isEqualTo(INITIAL);
    }

    @Test
    void statusShowsTheCredentialOnlyOnRequest() {
        String credential = client.getProfile().credential();
        assertThat(runCommand(0, "status --wait 60") + runCommand(0, "status --json"))
                .contains("AS4200000000: ready, epoch 1", "\"ready\":true")
                .doesNotContain(credential);
        assertThat(runCommand(0, "status --show-credential")).contains(credential);
    }
}
