package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.leaks.LeakSettings;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.leaks.filter.FilterPublisher;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogView;
import org.hopproof.log.client.RegisterClient;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.hopproof.net.WallClock;
import org.hopproof.node.Host;
import org.hopproof.node.HostSettings;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.EnforcementChanges;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.BudgetConfig;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.transport.RelaySettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two hosts of one network, of which the second lags behind the log. */
@Timeout(300)
class HttpStandbyTest {
    private static final int ASN = 64500;

    private final InMemoryLog log = new InMemoryLog();
    private ProvisionedNetwork network;
    private TestHost first;
    private TestHost standby;

    @BeforeEach
    void startHosts(@TempDir Path directory) throws Exception {
        first = new TestHost(directory.resolve("first"));
        standby = new TestHost(directory.resolve("standby"));
        Policy policy = new Policy(ASN, new int[] {64501}, new int[0], new int[0]);
        network = Provisioning.provisionHost(first.directory, List.of(policy)).get(0);
        log.listAsns(ASN, 64501, 64502, 64503);
        log.admit(List.of(network.admission()));
        first.startHost();
        first.submitChange(HostChanges.addHost(new WriterKey(standby.identity)));
        Files.createDirectory(standby.directory);
        AccessFile.load(first.directory.resolve(AccessFile.FILE_NAME))
                .withoutFirstRecords(asn -> true)
                .save(standby.directory.resolve(AccessFile.FILE_NAME));
        standby.startHost();
        waitUntil(() -> first.client.getNetworkStatus().hosts().stream()
                        .filter(NetworkStatus.Host::isBound)
                        .count()
                == 2);
    }

    @AfterEach
    void stopHosts() throws IOException {
        standby.stopHost();
        first.stopHost();
    }

    /** Each sync of the standby that is in flight during a change has a response from before it. */
    @Test
    void readsEachKindOfChangeAlthoughAnEarlierSyncRespondsLate() throws Exception {
        assertReadsChange("policy", () -> first.changePolicy("add_peers = [64502]"));
        assertReadsChange("policy", () -> first.changePolicy("add_customers = [64503]"));
        assertReadsChange("policy/suggestion", () -> first.changePolicy("remove_customers = [64503]"));
        assertReadsChange("policy/history", () -> first.changePolicy("add_providers = [64503]"));
        assertReadsChange("tokens", () -> first.client.post("tokens/rotate", null, JsonNode.class));
        assertReadsChange("budget", () -> first.submitChange(AccessChanges.setBlocked(64503, true)));
        assertReadsChange("enforcement", () -> first.submitChange(EnforcementChanges.setMaxUnroutedPrefixes(7)));

        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        int epoch = first.changePolicy("remove_peers = [64502]");
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
        assertThat(standby.client
                        .sendPolicyChange(new PolicyChange(), true)
                        .path("epoch")
                        .asInt())
                .isEqualTo(epoch);
    }

    private void assertReadsChange(String path, Callable<?> change) throws Exception {
        JsonNode before = first.client.get(path, JsonNode.class);
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        change.call();
        delivery.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);
        assertThat(standby.client.get(path, JsonNode.class))
                .isNotEqualTo(before)
                .isEqualTo(first.client.get(path, JsonNode.class));
    }

    /** The standby's write of the earlier change reaches the log after the later change, and is then planned again. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    true  | PATCH | policy            | {"providers": [64502]}        | {"providers": [64503]}
                    false | PATCH | policy            | {"providers": [64502]}        | {"providers": [64503]}
                    true  | PATCH | policy?force=true | {"customers": [64502]}        | {"customers": [64503]}
                    false | PATCH | policy?force=true | {"customers": [64502]}        | {"customers": [64503]}
                    true  | PUT   | enforcement/mode  | {"mode": "report_only"}       | {"mode": "enforce"}
                    false | PUT   | enforcement/limit | {"max_unrouted_prefixes": 1}  | {"max_unrouted_prefixes": 2}
                    false | PATCH | budget/settings   | {"guess_limit": 100}          | {"guess_limit": 0}
                    """)
    void abandonedChangeDoesNotFollowALaterOne(
            boolean isClosed, String method, String path, String earlierBody, String laterBody) throws Exception {
        standby.getProver().syncNow().join();
        CompletableFuture<Void> delivery = new CompletableFuture<>();
        standby.writeDelivery = delivery;
        try (Socket socket = sendRequest(standby, method, path, earlierBody)) {
            waitUntil(() -> delivery.getNumberOfDependents() > 0);
            if (isClosed) {
                socket.shutdownOutput();
                assertThat(socket.getInputStream().read()).isNegative();
            } else {
                standby.wallOffsetMillis = 20_000;
            }
            first.client.send(HttpMethod.valueOf(method), path, Json.MAPPER.readTree(laterBody), JsonNode.class);
            NetworkState expected = first.getProver().getView().cached();
            delivery.complete(null);
            standby.submitChange(Change.of((state, context) -> state));
            NetworkState actual = standby.getProver().getView().cached();
            assertThat(actual.getPolicy()).isEqualTo(expected.getPolicy());
            assertThat(actual.getEnforcement()).isEqualTo(expected.getEnforcement());
            assertThat(actual.getBudget()).isEqualTo(expected.getBudget());
        }
    }

    private Socket sendRequest(TestHost target, String method, String path, String body) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), target.server.getAddress().port());
        String request = String.join(
                "\r\n",
                method + " /v1/networks/" + ASN + "/" + path + " HTTP/1.1",
                "Host: 127.0.0.1",
                "Authorization: Bearer " + network.operatorCredential(),
                "Content-Type: application/json",
                "Content-Length: " + body.length(),
                "",
                body);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    @Test
    void repeatedRotationKeepsBothTokenKeysUnlessItIsForced() throws Exception {
        JsonNode result = first.client.post("tokens/rotate", null, JsonNode.class);
        assertThat(result.path("is_repetition").asBoolean()).isFalse();
        BudgetConfig rotated = first.getProver().getView().cached().getBudget();
        result = standby.client.post("tokens/rotate", null, JsonNode.class);
        assertThat(result.path("is_repetition").asBoolean()).isTrue();
        assertThatThrownBy(() -> standby.client.post("tokens/rotate", Map.of("overlap_seconds", 60), JsonNode.class))
                .hasMessageContaining("--force");
        assertThat(standby.getProver().getView().cached().getBudget()).isEqualTo(rotated);
        for (int count = 0; count < 2; count++) {
            standby.client.post("tokens/rotate?force=true", Map.of("overlap_seconds", 36_000), JsonNode.class);
        }
        assertThat(standby.getProver().getView().cached().getBudget().getPreviousTokenKey())
                .isEqualTo(rotated.getTokenKey());
    }

    @Test
    void catchesUpAfterALongPause() throws Exception {
        assertReadsChange("policy", () -> {
            standby.wallOffsetMillis = 35_000;
            return first.changePolicy("add_peers = [64502]");
        });
    }

    @Test
    void refusesAReadWithACredentialWhoseReplacementItFetches() throws Exception {
        replaceCredentialBehindStandby();
        assertRefused(standby.client::getPolicy, 401);
    }

    @Test
    void refusesAChangeWithACredentialWhoseReplacementItHasNotSeen() throws Exception {
        replaceCredentialBehindStandby();
        assertRefused(() -> standby.client.post("budget/block", Map.of("querier", 64503), JsonNode.class), 401);
        assertThat(first.getProver().syncNow().join().cached().getBudget().getBlockedQueriersList())
                .isEmpty();
    }

    private void replaceCredentialBehindStandby() throws Exception {
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        first.submitChange(AccessChanges.replaceCredential(Access.OPERATOR, "replacement"));
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
    }

    @Test
    void withoutTheLogReadsNeedTheFlagAndEndWithTheLease() throws Exception {
        standby.delaySyncResponse().completeExceptionally(new IOException("no leader"));
        first.changePolicy("add_peers = [64502]");

        List<String> paths = List.of("policy", "policy/history", "tokens", "budget", "enforcement");
        for (String path : paths) {
            assertRefused(() -> standby.client.get(path, JsonNode.class), 503);
        }
        assertRefused(() -> standby.client.get("policy/suggestion", JsonNode.class), 503);
        assertRefused(() -> standby.client.sendPolicyChange(new PolicyChange(), true), 503);
        assertThat(standby.client
                        .get("policy?allow_outdated=true", JsonNode.class)
                        .path("peers"))
                .isEmpty();

        // Another host may have replaced the credential by now.
        standby.wallOffsetMillis = LogView.USABLE_MILLIS;
        for (String path : paths) {
            assertRefused(() -> standby.client.get(path + "?allow_outdated=true", JsonNode.class), 503);
        }
    }

    @Test
    void onlyOneOfTwoChangesWithTheSameExpectedVersionApplies() throws Exception {
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        String path = "policy?force=true&expected_version=1";
        first.client.send(HttpMethod.PATCH, path, Map.of("add_customers", List.of(64502)), JsonNode.class);
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);

        assertRefused(
                () -> standby.client.send(HttpMethod.PATCH, path, Map.of("customers", List.of(64503)), JsonNode.class),
                409);
        assertThat(first.client.getPolicy().customers()).containsExactly(64502);
    }

    private static void assertRefused(ThrowingCallable request, int statusCode) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatusCode()).isEqualTo(statusCode));
    }

    /** A host with its HTTP server and its own connection to the log. */
    private final class TestHost implements LogClient, RegisterClient {
        final Identity identity = Identity.generate();
        final Path directory;
        volatile long wallOffsetMillis;
        volatile CompletableFuture<Void> writeDelivery = CompletableFuture.completedFuture(null);
        ApiClient client;

        private final RegisterClient registers = log.connect(identity.getFingerprint());
        private volatile CompletableFuture<Void> syncDelivery = CompletableFuture.completedFuture(null);
        private Host host;
        private HttpServer server;
        private LeakTracker leaks;
        private Enforcement enforcement;

        TestHost(Path directory) {
            this.directory = directory;
        }

        void startHost() throws Exception {
            Clock clock = new WallClock(() -> System.currentTimeMillis() + wallOffsetMillis);
            host = Host.start(
                    new HostSettings(
                            HostFiles.of(directory), identity, RelaySettings.LOOPBACK, 1, BudgetSettings.DEFAULT),
                    this,
                    new Environment(clock, Transport.Interceptor.NONE));
            host.whenReady().get(HttpFixture.TIMEOUT_SECONDS, TimeUnit.SECONDS);
            enforcement = new Enforcement(asn -> getProver().getView(), clock);
            leaks = LeakTracker.start(LeakSettings.DEFAULT, host, directory, List::of);
            server = HttpServer.start(
                    HttpSettings.of(HttpFixture.FREE_PORT),
                    host,
                    new NodeServices(
                            leaks,
                            () -> AspaStatus.OFF,
                            List::of,
                            enforcement,
                            new FilterPublisher(host, leaks, enforcement, asn -> List.of())));
            Address address = server.getAddress();
            client = new ApiClient(
                    new ClientProfile(ASN, address, address, identity.getFingerprint(), network.operatorCredential()));
        }

        void stopHost() throws IOException {
            server.close();
            leaks.close();
            enforcement.close();
            host.close();
        }

        Prover getProver() {
            return host.findNode(ASN).getProver();
        }

        int changePolicy(String text) throws IOException {
            return client.changePolicy(PolicyFile.parse(text, ASN));
        }

        Change.Receipt submitChange(Change change) {
            return getProver().submitChange(change).join();
        }

        /** Returns once the log has responded to a sync. The host gets the response when the future completes. */
        CompletableFuture<Void> delaySyncResponse() {
            CompletableFuture<Void> delivery = new CompletableFuture<>();
            syncDelivery = delivery;
            waitUntil(() -> delivery.getNumberOfDependents() > 0);
            return delivery;
        }

        @Override
        public Federation getFederation() {
            return log.getFederation();
        }

        @Override
        public RegisterClient getRegisterClient(Fingerprint key) {
            return this;
        }

        @Override
        public CompletableFuture<TransactionOutcome> submit(Transaction transaction) {
            return writeDelivery.thenCompose(unused -> registers.submit(transaction));
        }

        @Override
        public CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries) {
            return registers.sync(known, queries).thenCompose(response -> syncDelivery.thenApply(unused -> response));
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            return log.sync(known);
        }

        @Override
        public CompletableFuture<List<Outcome>> append(List<Command> commands) {
            return log.append(commands);
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            return log.readBlocks(height);
        }

        @Override
        public void close() {}
    }
}
