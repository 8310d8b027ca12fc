package org.hopproof.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.prover.Prover;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.transport.RelaySettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verdicts through a network with a host that cannot ask the log whether its pending tree was accepted or voided. */
class VoidedTreeTest {
    private static final int ORIGIN = 1;
    private static final int PROVIDER = 2;
    private static final int OTHER_PROVIDER = 3;
    private static final int FIRST_VERIFIER = 100;
    private static final int VERIFIER_COUNT = 100;
    private static final int[] NONE = {};

    private final List<Channel> replicationChannels = new CopyOnWriteArrayList<>();
    private volatile boolean isPartitioned;

    private void partitionHosts() {
        isPartitioned = true;
        replicationChannels.forEach(channel -> channel.close().awaitUninterruptibly());
    }

    private static Policy withProviders(int asn, int... providers) {
        return new Policy(asn, providers, NONE, NONE);
    }

    private static HostRecord createRecord(HostSettings settings) throws IOException {
        return new HostRecord(
                TestAddresses.reserveAddress(), settings.identity().getFingerprint());
    }

    private static Path getRejoinFile(HostSettings settings) {
        return Path.of(settings.dataDirectory() + "-" + RejoinFile.FILE_NAME);
    }

    private void startReplication(Host host, HostSettings settings) throws IOException {
        Transport.Interceptor interceptor = (target, pipeline) -> {
            replicationChannels.add(pipeline.channel());
            if (isPartitioned) {
                pipeline.close();
            }
        };
        host.getProvers()
                .startReplication(new Replicator.Settings(
                        settings.identity(),
                        interceptor,
                        null,
                        getRejoinFile(settings),
                        new SharedSettings(settings.dataDirectory(), Clock.SYSTEM)));
    }

    private Host addStandby(TestFederation federation, Path dataDirectory, LogClient log) throws Exception {
        HostSettings first = federation.getSettings(0);
        HostSettings second =
                new HostSettings(dataDirectory, Identity.generate(), RelaySettings.LOOPBACK, 2, BudgetSettings.DEFAULT);
        List<HostRecord> records = List.of(createRecord(first), createRecord(second));
        startReplication(federation.hosts.get(0), first);
        try (NodeStore store = NodeStore.open(first.dataDirectory())) {
            SecretsRequest.Queued queued = store.addRequest(ORIGIN, SecretsRequest.addHosts(records));
            waitUntil(() -> !store.hasRequest(queued));
        }
        RejoinFile.create(second.identity(), records.get(1), List.of(records.get(0)), 1)
                .save(getRejoinFile(second));
        RejoinFile.restoreIfEmpty(
                getRejoinFile(second),
                dataDirectory,
                dataDirectory.resolve("host.pem"),
                Transport.Interceptor.NONE,
                null,
                identity -> log);
        // Verifiers prefer the first host to a standby that is warming up, whatever the round trips.
        CompletableFuture<Void> warmUpStart = new CompletableFuture<>();
        Host standby = Host.start(second, log, Environment.SYSTEM, host -> {
            warmUpStart.complete(null);
            return new CompletableFuture<>();
        });
        federation.hosts.add(standby);
        startReplication(standby, second);
        warmUpStart.get(60, TimeUnit.SECONDS);
        federation.syncHosts();
        waitUntil(() ->
                federation.hosts.stream().allMatch(host -> host.getConnectedHostCount() == federation.hosts.size()));
        return standby;
    }

    private static TestFederation createFederation(Path directory) throws Exception {
        List<Policy> others = IntStream.concat(
                        IntStream.of(PROVIDER, OTHER_PROVIDER),
                        IntStream.range(FIRST_VERIFIER, FIRST_VERIFIER + VERIFIER_COUNT))
                .mapToObj(asn -> asn < FIRST_VERIFIER ? withProviders(asn) : withProviders(asn, PROVIDER))
                .toList();
        return new TestFederation(directory, List.of(List.of(withProviders(ORIGIN, PROVIDER)), others));
    }

    private static void assertValidInSecondEpoch(TestFederation federation) throws Exception {
        federation.hosts.get(1).getMirror().syncNow().join();
        for (int asn = FIRST_VERIFIER; asn < FIRST_VERIFIER + VERIFIER_COUNT; asn++) {
            Result result = new TestRouter(federation, asn).verifyPath(Role.PROVIDER, PROVIDER, ORIGIN);
            assertThat(result.verdict)
                    .as("the verdict of AS%d, with reason %s", asn, result.reason)
                    .isEqualTo(Verdict.VALID);
            assertThat(result.getSenderEpoch(0)).isEqualTo(2);
        }
    }

    @Test
    void standbyWithoutTheLogAnswersFromThePendingTreeThatTheLogAccepted(@TempDir Path directory) throws Exception {
        try (TestFederation federation = createFederation(directory)) {
            FailingLog standbyLog = new FailingLog(federation.log);
            Prover standby = addStandby(federation, directory.resolve("standby"), standbyLog)
                    .findNode(ORIGIN)
                    .getProver();

            standbyLog.failsSyncs = true;
            Prover committer = federation.hosts.get(0).findNode(ORIGIN).getProver();
            committer.setPolicy(withProviders(ORIGIN, PROVIDER, OTHER_PROVIDER));
            waitUntil(() -> committer.getStatus().epoch() == 2 && standby.findCommitted(2) != null);
            federation.stopHost(0);

            assertValidInSecondEpoch(federation);
            assertThat(standby.getStatus().epoch()).isEqualTo(1);
        }
    }

    @Test
    void everyColdVerifierGetsValid(@TempDir Path directory) throws Exception {
        try (TestFederation federation = createFederation(directory)) {
            FailingLog committerLog = new FailingLog(federation.log);
            federation.stopHost(0);
            federation.hosts.set(0, Host.start(federation.getSettings(0), committerLog, Environment.SYSTEM));
            federation.hosts.get(0).whenReady().get(60, TimeUnit.SECONDS);
            Prover committer = federation.hosts.get(0).findNode(ORIGIN).getProver();
            Prover standby = addStandby(federation, directory.resolve("standby"), federation.log)
                    .findNode(ORIGIN)
                    .getProver();

            partitionHosts();
            // The committer excludes its standby before it takes another change.
            waitUntil(() -> {
                Directory logged = federation.log.getDirectory();
                return logged.getCommitterFence(logged.findIndex(ORIGIN)) > 0;
            });
            federation.hosts.get(0).getMirror().syncNow().join();
            committerLog.losesAppends = true;
            committer.setPolicy(withProviders(ORIGIN, OTHER_PROVIDER));
            waitUntil(() -> committer.findCommitted(2) != null);
            committerLog.failsSyncs = true;
            assertThat(standby.setPolicy(withProviders(ORIGIN, PROVIDER, OTHER_PROVIDER))
                            .join())
                    .isEqualTo(2);

            assertValidInSecondEpoch(federation);
            assertThat(committer.findCommitted(2).policy()).isEqualTo(withProviders(ORIGIN, OTHER_PROVIDER));

            // A request for evidence asks again, and is valid although its question reached the former committer.
            TestRouter router = new TestRouter(federation, FIRST_VERIFIER);
            waitUntil(() -> {
                long startCount = committer.getReceivedQuestionCount();
                Result result = router.verifyOnce(Update.of(Role.PROVIDER, PROVIDER, ORIGIN), true);
                assertThat(result.reason).isIn(Reason.NONE, Reason.TIMEOUT, Reason.UNREACHABLE, Reason.OVERLOADED);
                return result.verdict == Verdict.VALID && committer.getReceivedQuestionCount() > startCount;
            });

            federation.stopHost(2);
            long previousQuestionCount = committer.getReceivedQuestionCount();
            TestRouter coldRouter = new TestRouter(federation, OTHER_PROVIDER);
            waitUntil(() -> {
                Result result = coldRouter.verifyOnce(Update.of(Role.CUSTOMER, PROVIDER, ORIGIN), false);
                assertThat(result.reason).isIn(Reason.TIMEOUT, Reason.UNREACHABLE);
                return result.reason == Reason.UNREACHABLE
                        && committer.getReceivedQuestionCount() > previousQuestionCount;
            });
        }
    }

    private static final class FailingLog implements LogClient {
        volatile boolean losesAppends;
        volatile boolean failsSyncs;
        private final LogClient log;

        FailingLog(LogClient log) {
            this.log = log;
        }

        @Override
        public Federation getFederation() {
            return log.getFederation();
        }

        @Override
        public CompletableFuture<List<Outcome>> append(List<Command> commands) {
            return losesAppends ? new CompletableFuture<>() : log.append(commands);
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            return log.readBlocks(height);
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            return failsSyncs
                    ? CompletableFuture.failedFuture(new IOException("the log is unreachable"))
                    : log.sync(known);
        }

        @Override
        public void close() {}
    }
}
