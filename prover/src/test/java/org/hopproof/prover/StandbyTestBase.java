package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Hosts of AS1 that replicate over real TLS connections. */
@Execution(ExecutionMode.CONCURRENT)
abstract class StandbyTestBase extends ProverTestBase {
    private final List<HostRecord> hostList = new ArrayList<>();
    private volatile boolean isPartitioned;

    /** While it is set, the connections that this host has opened deliver no replies. */
    volatile TestHost hostWithoutReplies;

    /** While it is set, the connections that this host opens fail. */
    private volatile TestHost hostWithoutCalls;

    /** While it is set, the connections from and to this host fail. */
    private volatile TestHost isolatedHost;

    private final Map<Channel, List<Address>> endsByChannel = new ConcurrentHashMap<>();
    private final Map<TestHost, Address> addresses = new ConcurrentHashMap<>();

    TestHost first;
    TestHost second;
    Path diskWithoutStandby;
    Directory logWithoutStandby;

    @BeforeEach
    void startTwoHosts() throws IOException {
        first = fixture.provisionHost(withProviders(1, 2));
        configureReplication(first);
        fixture.admitNetworks(1);
        first.start();
        diskWithoutStandby = copyDisk(first);
        logWithoutStandby = fixture.log.getDirectory();
        second = addStandby();
        waitUntilReplicated();
    }

    void configureReplication(TestHost host) throws IOException {
        Identity identity = Identity.generate();
        host.fingerprint = identity.getFingerprint();
        hostList.add(new HostRecord(TestAddresses.reserveAddress(), identity.getFingerprint()));
        addresses.put(host, hostList.get(hostList.size() - 1).address());
        host.replication = new Replicator.Settings(
                identity,
                (target, pipeline) -> {
                    endsByChannel.put(pipeline.channel(), List.of(addresses.get(host), target));
                    pipeline.addFirst(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object message) {
                            if (host == hostWithoutReplies) {
                                ReferenceCountUtil.release(message);
                            } else {
                                context.fireChannelRead(message);
                            }
                        }
                    });
                    if (isPartitioned || host == hostWithoutCalls || isIsolated(pipeline.channel())) {
                        pipeline.close();
                    }
                },
                null,
                Path.of(host.dataDirectory + "-" + RejoinFile.FILE_NAME),
                new SharedSettings(host.dataDirectory, Clock.SYSTEM));
    }

    HostRecord getRecord(TestHost host) {
        return new HostRecord(addresses.get(host), host.fingerprint);
    }

    TestHost addStandby() throws IOException {
        TestHost standby = createStandby();
        waitUntilJoined(standby);
        // The committer excludes a standby that it called before that listened, and may not have appended this yet.
        // The read barrier merges a copy on the committer's thread, and so follows that append.
        waitUntil(() -> first.group
                .getReadBarrier()
                .awaitCurrent(first.getProver(1))
                .handle((hosts, failure) -> failure == null)
                .join());
        waitUntilJoined(standby);
        return standby;
    }

    private void waitUntilJoined(TestHost standby) {
        waitUntil(
                () -> first.getProver(1).getHosts().stream().allMatch(host -> host.isReachable() && host.isCurrent()));
        waitUntilInSync(standby);
    }

    /** Like {@link #addStandby}, but does not wait for the other standbys. */
    TestHost createStandby() throws IOException {
        List<HostRecord> partners = List.copyOf(hostList);
        TestHost standby = fixture.createHost();
        configureReplication(standby);
        RejoinFile.create(standby.replication.identity(), hostList.get(partners.size()), partners, 1)
                .save(standby.replication.rejoinFile());
        submitRequest(first, SecretsRequest.addHosts(hostList));
        restartOn(standby, null);
        return standby;
    }

    static void submitRequest(TestHost host, SecretsRequest request) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            SecretsRequest.Queued queued = store.addRequest(1, request);
            waitUntil(() -> queued.isIncludedIn(host.getProver(1).getNetwork().secrets()));
        }
    }

    void setPartitioned(boolean isCutOff) {
        isPartitioned = isCutOff;
        if (isCutOff) {
            endsByChannel.keySet().stream()
                    .filter(Channel::isOpen)
                    .forEach(channel -> channel.close().awaitUninterruptibly());
        }
    }

    /** Cuts {@code host} off from the other hosts, or ends that if it is null. */
    void isolateHost(TestHost host) {
        isolatedHost = host;
        endsByChannel.keySet().stream()
                .filter(channel -> channel.isOpen() && isIsolated(channel))
                .forEach(channel -> channel.close().awaitUninterruptibly());
    }

    private boolean isIsolated(Channel channel) {
        TestHost host = isolatedHost;
        return host != null && endsByChannel.get(channel).contains(addresses.get(host));
    }

    /** Leaves {@code host} able to reply, but not to call. */
    void blockOutgoingCalls(TestHost host) {
        hostWithoutCalls = host;
        endsByChannel.forEach((channel, ends) -> {
            if (channel.isOpen() && ends.get(0).equals(addresses.get(host))) {
                channel.close().awaitUninterruptibly();
            }
        });
    }

    void unblockOutgoingCalls() {
        hostWithoutCalls = null;
    }

    static Path copyDisk(TestHost host) throws IOException {
        host.stop();
        Path copy = Files.createTempDirectory(host.dataDirectory.getParent(), "disk")
                .resolve("data");
        FileTrees.copySecret(host.dataDirectory, copy);
        host.start();
        return copy;
    }

    /** Starts a stopped committer, and stops it at its first raise of the fence. The log gets that unless it is an exclusion. */
    void failStart(TestHost host) throws IOException {
        CompletableFuture<Void> raise = new CompletableFuture<>();
        host.fenceAppender = commands -> {
            setPartitioned(true);
            CompletableFuture<List<Outcome>> outcomes = commands.size() < FenceRaiser.EXCLUSION_INCREMENT
                    ? fixture.log.append(commands)
                    : CompletableFuture.failedFuture(new IOException("the host has stopped"));
            return outcomes.whenComplete((unused, failure) -> raise.complete(null));
        };
        host.startAsync();
        waitUntil(raise::isDone);
        host.stop();
        host.fenceAppender = fixture.log::append;
    }

    /** A null {@code disk} is an empty one. */
    static void restartOn(TestHost host, Path disk) throws IOException {
        host.stop();
        if (Files.exists(host.dataDirectory)) {
            FileTrees.delete(host.dataDirectory);
        }
        if (disk != null) {
            FileTrees.copySecret(disk, host.dataDirectory);
        }
        RejoinFile.restoreIfEmpty(
                host.replication.rejoinFile(),
                host.dataDirectory,
                host.dataDirectory.resolve("host.pem"),
                Transport.Interceptor.NONE,
                null,
                identity -> host);
        host.start();
    }

    void waitUntilProves(TestHost host, Policy policy) {
        waitUntil(() -> host.getProver(1).getStatus().epoch() == fixture.getLoggedEpoch(1)
                && host.getProver(1).getPolicy().equals(policy)
                && host.getProver(1).getBudget().createReport().parseStatus() != BudgetReport.Status.LEDGER_LOST);
        assertThat(fixture.verifyReply(host.sendQuestion(1, policy.providers()[0])))
                .isTrue();
    }

    int getLoggedFence() {
        return getLogged().getFence();
    }

    void waitUntilReplicated() {
        waitUntil(() -> Stream.of(first, second)
                .flatMap(host -> host.getProver(1).getHosts().stream())
                .allMatch(host -> host.isReachable() && host.isCurrent()));
        waitUntilInSync(first);
        waitUntilInSync(second);
    }

    void waitUntilInSync(TestHost host) {
        waitUntil(() -> getLogged().isInSync(host.getProver(1).getNetwork(), host.fingerprint)
                && host.getProver(1).getInSyncStatus().isInSync());
    }

    /** Stops a standby, and waits until the log shows its exclusion. */
    void excludeHost(TestHost host) throws IOException {
        int fence = getLoggedFence();
        host.stop();
        waitUntil(() -> getLoggedFence() >= fence + FenceRaiser.EXCLUSION_INCREMENT);
    }

    void waitUntilExcluded(TestHost host) {
        waitUntil(() -> !host.getProver(1).getInSyncStatus().isInSync());
    }

    LoggedNetwork getLogged() {
        return LoggedNetwork.find(fixture.log.getDirectory(), 1);
    }

    /** Returns all that a host's commands can change in the log's row. */
    List<Long> getLoggedState() {
        LoggedNetwork logged = getLogged();
        return List.of((long) logged.getLastEpoch(), (long) logged.getFence(), logged.getSequence());
    }

    /** Returns the policy from which {@code host} decides routes after a sync, or null if it decides none. */
    Policy findDecidingPolicy(TestHost host) {
        Directory directory = host.mirror.syncNow().join().directory();
        // After a jump of the clock, the host decides nothing until it has asked the other hosts.
        waitUntil(host.group::isSettled);
        CommittedPolicy committed = host.group
                .getAnswerCheck()
                .findCommitted(host.getProver(1), directory.getEpoch(directory.findIndex(1)));
        return committed == null ? null : committed.policy();
    }

    static Policy withCustomers(int... customers) {
        return new Policy(1, asns(2), NONE, customers);
    }

    static CompletableFuture<Integer> addCustomer(TestHost host, int customer) {
        return host.getProver(1)
                .updatePolicy(
                        policy ->
                                withCustomers(IntStream.concat(IntStream.of(policy.customers()), IntStream.of(customer))
                                        .toArray()),
                        asns(customer));
    }

    /** Blocks {@code asn} if {@code kind} is 0, adds it as a peer if that is 1, and otherwise as a customer. */
    static CompletableFuture<?> submitChange(TestHost host, int kind, int asn) {
        Prover prover = host.getProver(1);
        if (kind == 0) {
            return prover.getBudget().setBlocked(asn, true);
        }
        return prover.updatePolicy(
                policy -> new Policy(
                        1,
                        policy.providers(),
                        kind == 1 ? appendAsn(policy.peers(), asn) : policy.peers(),
                        kind == 1 ? policy.customers() : appendAsn(policy.customers(), asn)),
                kind == 1 ? NONE : asns(asn));
    }

    private static int[] appendAsn(int[] asns, int asn) {
        return IntStream.concat(IntStream.of(asns), IntStream.of(asn)).toArray();
    }

    /** Sets the log back to {@code earlier}, and starts the next generation, as {@code force-recovery} does. */
    void forceRecovery(Directory earlier) {
        fixture.log.rollBack(earlier);
        startGeneration();
    }

    /** Appends the commands of a {@code force-recovery} that loses nothing. */
    void startGeneration() {
        fixture.log
                .appendAll(Commands.startGeneration(
                        fixture.log.getDirectory(), fixture.log.getFederationKey(), createReplicaList()))
                .join();
    }

    private static List<HostRecord> createReplicaList() {
        return List.of(
                new HostRecord(new Address("127.0.0.1", 1), Identity.generate().getFingerprint()));
    }

    /** Appends the command of {@code log replace}. */
    void raiseReplicaRevision() {
        fixture.log
                .appendAll(List.of(Commands.setReplicas(
                        fixture.log.getDirectory(), fixture.log.getFederationKey(), createReplicaList())))
                .join();
    }

    /** Changes the store of a stopped host. */
    static void updateStore(TestHost host, UnaryOperator<StoredNetwork> update) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.saveNetworks(List.of(update.apply(store.loadNetwork(1))));
        }
    }

    /** Stops {@code host}, and leaves in its store what version 0.3.0 would have saved. */
    static void downgradeStore(TestHost host) throws IOException {
        host.stop();
        updateStore(
                host,
                network -> Binary.decode(
                        Binary.encode(output -> network.writeTo(output, StoredNetwork.Format.RELEASE_0_3)),
                        input -> StoredNetwork.readFrom(input, false)));
    }

    /** Restarts {@code host} on {@code disk} as after {@code hopproof restore}. */
    static void restoreBackup(TestHost host, Path disk) throws IOException {
        host.stop();
        FileTrees.delete(host.dataDirectory);
        FileTrees.copySecret(disk, host.dataDirectory);
        updateStore(host, network -> network.withInSyncSet(network.inSyncSet().markRestored(network.secrets())));
        host.start();
    }

    /**
     * Cuts {@code excluded} off, and stops {@code committer} at the append of that exclusion, before it saves or copies the
     * next set. All hosts stay partitioned.
     */
    void crashAtExclusion(TestHost committer, TestHost excluded, boolean isAppended) throws IOException {
        CompletableFuture<Void> raise = new CompletableFuture<>();
        committer.fenceAppender = commands -> {
            if (commands.size() < FenceRaiser.EXCLUSION_INCREMENT) {
                return fixture.log.append(commands);
            }
            committer.syncFailure = new IOException("the log is unreachable");
            setPartitioned(true);
            (isAppended ? fixture.log.append(commands) : CompletableFuture.completedFuture(null))
                    .thenRun(() -> raise.complete(null));
            return new CompletableFuture<>();
        };
        isolateHost(excluded);
        waitUntil(raise::isDone);
        committer.stop();
        committer.syncFailure = null;
        committer.fenceAppender = fixture.log::append;
    }

    /** Saves a list of customers on the first host, which loses the log and suffers {@code fault} just before the write. */
    CompletableFuture<Integer> savePendingCustomers(Runnable fault, int... customers) {
        CompletableFuture<Integer> result = first.getProver(1)
                .computePolicy(
                        () -> {
                            first.syncFailure = new IOException("the log is unreachable");
                            fault.run();
                            return withCustomers(customers);
                        },
                        null);
        waitUntil(() -> first.getProver(1).getNetwork().inSyncSet().hasPendingEdits());
        return result;
    }
}
