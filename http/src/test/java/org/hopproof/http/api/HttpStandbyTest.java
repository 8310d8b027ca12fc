package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hopproof.core.BadInputException;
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
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.net.WallClock;
import org.hopproof.node.Host;
import org.hopproof.node.HostSettings;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.transport.RelaySettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads from a standby that has missed changes of its committer. */
class HttpStandbyTest {
    private static final int ASN = 64500;

    private final InMemoryLog log = new InMemoryLog();
    private ProvisionedNetwork network;
    private TestHost committer;
    private TestHost standby;

    @BeforeEach
    void startHosts(@TempDir Path directory) throws Exception {
        committer = new TestHost(directory.resolve("committer"));
        standby = new TestHost(directory.resolve("standby"));
        Policy policy = new Policy(ASN, new int[] {64501}, new int[0], new int[0]);
        network =
                Provisioning.provisionHost(committer.directory, List.of(policy)).get(0);
        log.listAsns(ASN, 64501, 64502, 64503);
        log.admit(List.of(network.admission()));
        committer.startHost();
        committer.submitRequest(SecretsRequest.addHosts(List.of(committer.record, standby.record)));
        RejoinFile.create(standby.identity, standby.record, List.of(committer.record), 1)
                .save(standby.getRejoinFile());
        RejoinFile.restoreIfEmpty(
                standby.getRejoinFile(),
                standby.directory,
                standby.directory.resolve("host.pem"),
                Transport.Interceptor.NONE,
                null,
                identity -> standby);
        standby.startHost();
        for (TestHost host : List.of(committer, standby)) {
            waitUntil(() -> host.client.getNetworkStatus().hosts().stream()
                    .allMatch(other -> other.isReachable() && other.isCurrent()));
        }
        committer.blockOutgoingCalls();
    }

    @AfterEach
    void stopHosts() throws IOException {
        standby.stopHost();
        committer.stopHost();
    }

    @Test
    void fetchesEachKindOfMissedChangeBeforeItResponds() throws Exception {
        committer.changePolicy("add_peers = [64502]");
        assertSameResponse("policy");
        committer.changePolicy("add_customers = [64503]");
        assertSameResponse("policy");
        committer.changePolicy("remove_customers = [64503]");
        assertSameResponse("policy/suggestion");
        saveUnreplicatedCustomers(64503);
        assertSameResponse("policy");
        saveUnreplicatedCustomers();
        assertSameResponse("policy/suggestion");
        committer.changePolicy("add_providers = [64503]");
        assertSameResponse("tokens");
        int epoch = committer.changePolicy("remove_peers = [64502]");
        assertThat(standby.client
                        .sendPolicyChange(new PolicyChange(), true)
                        .path("epoch")
                        .asInt())
                .isEqualTo(epoch);
    }

    @Test
    void ignoresASyncResponseFromBeforeTheRequest() throws Exception {
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        committer.changePolicy("add_peers = [64502]");
        committer.client.post("tokens/rotate", null, JsonNode.class);
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
        assertSameResponse("tokens");
    }

    @Test
    void catchesUpAfterALongPause() throws Exception {
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        committer.changePolicy("add_peers = [64502]");
        standby.wallOffsetMillis = 35_000;
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
        assertSameResponse("policy");
    }

    @Test
    void waitsUntilTheProverHasAppliedWhatTheMirrorShows() throws Exception {
        CompletableFuture<List<Outcome>> append = new CompletableFuture<>();
        standby.appendResponse = append;
        standby.host.findNode(ASN).getProver().getBudget().setBlocked(64503, true);
        waitUntil(() -> standby.hasSentTakeover);
        committer.changePolicy("add_peers = [64502]");
        standby.host.getMirror().syncNow().join();
        String state = standby.client.getNetworkStatus().state();

        append.orTimeout(500, TimeUnit.MILLISECONDS);
        assertSameResponse("policy");
        assertThat(state).isEqualTo("catching_up");
    }

    @Test
    void refusesACredentialWhoseReplacementItFetches() throws Exception {
        CompletableFuture<Void> delivery = standby.delaySyncResponse();
        committer.submitRequest(SecretsRequest.replaceCredential(Access.OPERATOR, "replacement"));
        delivery.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
        assertRefused(standby.client::getPolicy, 401, 503);
    }

    @Test
    void refusesReadsWithoutTheLog() throws Exception {
        standby.delaySyncResponse().completeExceptionally(new IOException("no leader"));
        committer.changePolicy("add_peers = [64502]");
        assertReadsRefused();
    }

    @Test
    void refusesReadsWithoutTheCopyOfTheLoggedEpoch() throws Exception {
        standby.blockOutgoingCalls();
        committer.changePolicy("add_peers = [64502]");
        assertReadsRefused();
    }

    @Test
    void refusesReadsWithoutTheCopyOfAnAcknowledgedChangeOfCustomers() throws Exception {
        standby.blockOutgoingCalls();
        committer.changePolicy("add_customers = [64503]");
        assertReadsRefused();
    }

    @Test
    void marksAPolicyThatMayLackCustomersAndRefusesToWriteItBack() throws Exception {
        committer.isBlocked = false;
        standby.blockOutgoingCalls();
        committer.changePolicy("add_customers = [64502]");
        waitUntil(() -> standby.host.findNode(ASN).getProver().isNeighborListed(64502));
        // The second change is acknowledged after the standby has the in-sync set that names it again.
        committer.changePolicy("add_customers = [64502]");
        ObjectNode policy = standby.client.get("policy", ObjectNode.class);
        committer.changePolicy("add_customers = [64503]");

        assertThatThrownBy(() -> committer.client.send(HttpMethod.PUT, "policy", policy, JsonNode.class))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("delete unreachable_hosts");
        assertThatThrownBy(() -> PolicyFile.parse(PolicyFile.formatResponse(policy), ASN))
                .hasMessageContaining("delete unreachable_hosts");
        assertThat(policy.get("unreachable_hosts"))
                .map(JsonNode::asText)
                .containsExactly(committer.record.address().toString());
        assertThat(committer.client.get("policy", JsonNode.class).has("unreachable_hosts"))
                .isFalse();
        committer.client.send(HttpMethod.PATCH, "policy", policy.without("customers"), JsonNode.class);
        assertThat(committer.client.getPolicy().customers()).containsExactly(64502, 64503);
    }

    /** Leaves {@code customers} on the committer alone, whose link to the standby fails during the change. */
    private void saveUnreplicatedCustomers(int... customers) {
        Prover prover = committer.host.findNode(ASN).getProver();
        committer.isBlocked = false;
        waitUntil(() -> prover.getHosts().stream().allMatch(host -> host.isReachable() && host.isCurrent()));
        prover.updatePolicy(policy -> {
                    committer.blockOutgoingCalls();
                    return new Policy(ASN, policy.providers(), policy.peers(), customers);
                })
                .join();
        assertThat(prover.isReplicated()).isFalse();
    }

    @Test
    void changesOfTheBudgetAndTheTokensSayThatTheyAreNotReplicated() throws Exception {
        committer.blockOutgoingCalls();
        for (String path : List.of("budget/reset", "tokens/rotate")) {
            assertThat(committer.client.post(path, null, JsonNode.class).get("replicated"))
                    .hasToString("false");
        }
    }

    private void assertSameResponse(String path) throws IOException {
        assertThat(standby.client.get(path, JsonNode.class)).isEqualTo(committer.client.get(path, JsonNode.class));
    }

    private void assertReadsRefused() {
        for (String path : List.of("policy", "policy/suggestion", "tokens", "budget")) {
            assertRefused(() -> standby.client.get(path, JsonNode.class), 503);
        }
        assertRefused(() -> standby.client.sendPolicyChange(new PolicyChange(), true), 503);
    }

    private static void assertRefused(ThrowingCallable request, Integer... statusCodes) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatusCode()).isIn(List.of(statusCodes)));
    }

    /** A host with its HTTP server and its own connection to the log. */
    private final class TestHost implements LogClient {
        final Identity identity = Identity.generate();
        final Path directory;
        final HostRecord record;
        volatile long wallOffsetMillis;
        volatile CompletableFuture<List<Outcome>> appendResponse;
        volatile boolean hasSentTakeover;
        Host host;
        ApiClient client;
        private final List<Channel> outgoingChannels = new CopyOnWriteArrayList<>();
        private volatile boolean isBlocked;
        private volatile CompletableFuture<Void> syncDelivery = CompletableFuture.completedFuture(null);
        private HttpServer server;
        private LeakTracker leaks;
        private Enforcement enforcement;

        TestHost(Path directory) throws IOException {
            this.directory = directory;
            record = new HostRecord(TestAddresses.reserveAddress(), identity.getFingerprint());
        }

        Path getRejoinFile() {
            return Path.of(directory + "-" + RejoinFile.FILE_NAME);
        }

        void startHost() throws Exception {
            Clock clock = new WallClock(() -> System.currentTimeMillis() + wallOffsetMillis);
            host = Host.start(
                    new HostSettings(directory, identity, RelaySettings.LOOPBACK, 1, BudgetSettings.DEFAULT),
                    this,
                    new Environment(clock, Transport.Interceptor.NONE));
            SharedSettings settings = new SharedSettings(directory, clock);
            Transport.Interceptor interceptor = (target, pipeline) -> {
                outgoingChannels.add(pipeline.channel());
                if (isBlocked) {
                    pipeline.close();
                }
            };
            host.getProvers()
                    .startReplication(new Replicator.Settings(identity, interceptor, null, getRejoinFile(), settings));
            host.whenReady().get(HttpFixture.TIMEOUT_SECONDS, TimeUnit.SECONDS);
            enforcement = new Enforcement(settings, clock);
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

        int changePolicy(String text) throws IOException {
            return client.changePolicy(PolicyFile.parse(text, ASN));
        }

        void submitRequest(SecretsRequest request) throws Exception {
            try (NodeStore store = NodeStore.open(directory)) {
                SecretsRequest.Queued queued = store.addRequest(ASN, request);
                waitUntil(() -> !store.hasRequest(queued));
            }
        }

        /** The host then neither sends nor fetches copies, but still responds to its partner. */
        void blockOutgoingCalls() {
            isBlocked = true;
            outgoingChannels.stream()
                    .filter(Channel::isOpen)
                    .forEach(channel -> channel.close().awaitUninterruptibly());
        }

        /** Returns once the log has responded to a sync. The mirror gets the response when the future completes. */
        CompletableFuture<Void> delaySyncResponse() throws Exception {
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
        public CompletableFuture<List<Outcome>> append(List<Command> commands) {
            if (appendResponse == null
                    || commands.get(0).operation().getClass().getSimpleName().equals("CheckpointLedger")) {
                return log.append(commands);
            }
            hasSentTakeover = true;
            return appendResponse;
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            return log.readBlocks(height);
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            return log.sync(known).thenCompose(response -> syncDelivery.thenApply(unused -> response));
        }

        @Override
        public void close() {}
    }
}
