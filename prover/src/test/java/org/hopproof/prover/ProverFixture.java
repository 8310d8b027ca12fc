package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.ProofBatch;
import org.hopproof.core.proof.Proofs;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RegisterClient;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Clock;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateCipher;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;

/** Prover groups with real files on one in-memory log that lists the ASNs 1 to 600. */
final class ProverFixture implements AutoCloseable {
    static final int QUERIER = 600;
    static final int[] NONE = {};

    record Reply(Question question, Refusal refusal, long answerToken, byte[] peerFields, byte[] opening) {}

    final InMemoryLog log = new InMemoryLog();
    final Map<Integer, ProvisionedNetwork> networks = new HashMap<>();
    volatile long wallOffsetMillis;

    private final Path rootDirectory;
    private final List<TestHost> hosts = new ArrayList<>();
    private final EventLoop eventLoop = new DefaultEventLoop();
    private final ProofBatch verifier = new ProofBatch(LaneSelector.Mode.SCALAR);
    private final AtomicLong clockOffsetNanos = new AtomicLong();
    final Clock clock = createClock();

    ProverFixture(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
        log.listAsns(IntStream.rangeClosed(1, 600).toArray());
    }

    private Clock createClock() {
        return new Clock() {
            @Override
            public long getMonotonicNanos() {
                return System.nanoTime() + clockOffsetNanos.get();
            }

            @Override
            public long getWallMillis() {
                return System.currentTimeMillis() + wallOffsetMillis;
            }
        };
    }

    static int[] asns(int... asns) {
        return asns;
    }

    static Policy withProviders(int asn, int... providers) {
        return new Policy(asn, providers, NONE, NONE);
    }

    static Policy withPeers(int asn, int... peers) {
        return new Policy(asn, NONE, peers, NONE);
    }

    void advanceClock(Duration duration) {
        clockOffsetNanos.addAndGet(duration.toNanos());
    }

    /** Returns a stopped host with an empty data directory. */
    TestHost createHost() {
        TestHost host = new TestHost(hosts.size());
        hosts.add(host);
        return host;
    }

    /** Returns a stopped host whose networks are not admitted. */
    TestHost provisionHost(Policy... policies) throws IOException {
        TestHost host = createHost();
        Provisioning.provisionHost(host.files.keyDirectory(), List.of(policies))
                .forEach(network -> networks.put(network.asn(), network));
        return host;
    }

    void admitNetworks(int... asns) {
        log.admit(IntStream.of(asns)
                .mapToObj(asn -> networks.get(asn).admission())
                .toList());
    }

    TestHost startHost(Policy... policies) throws IOException {
        TestHost host = provisionHost(policies);
        admitNetworks(Arrays.stream(policies).mapToInt(Policy::asn).toArray());
        host.start();
        return host;
    }

    /** Returns a running host that {@code author} has added to the network {@code asn}. */
    TestHost addStandby(TestHost author, int asn) throws IOException {
        TestHost standby = createHost();
        author.applyChange(asn, HostChanges.addHost(new WriterKey(standby.identity)));
        byte[] presharedKey =
                StateCipher.derivePresharedKey(author.getProver(asn).findRecord());
        DurableFiles.createSecretDirectory(standby.files.keyDirectory());
        AccessFile.createForHost(List.of(AccessFile.Network.of(new NetworkOrigin.Existing(asn, presharedKey))))
                .save(standby.files.getAccessFile());
        standby.start();
        return standby;
    }

    void revokeNetwork(int asn) {
        log.appendAll(List.of(Commands.revoke(log.getDirectory(), log.getFederationKey(), asn)))
                .join();
    }

    /** Advances the monotonic clock in steps until {@code condition} holds, as for an epoch that is due after a random delay. */
    void advanceClockUntil(BooleanSupplier condition) {
        waitUntil(() -> {
            advanceClock(Duration.ofMillis(200));
            return condition.getAsBoolean();
        });
    }

    int getLoggedEpoch(int asn) {
        return log.getDirectory().getEpoch(log.getDirectory().findIndex(asn));
    }

    /** Returns the provider bit of {@code reply}, which must verify against the log's current root. */
    boolean verifyReply(Reply reply) {
        assertThat(reply.refusal()).isNull();
        Directory directory = log.getDirectory();
        Question question = reply.question();
        int index = directory.findIndex(question.prover);
        LeafAddress address = directory.locateLeaf(index, directory.findIndex(question.subject), new LeafAddress());
        assertThat(question.proverEpoch).isEqualTo(directory.getEpoch(index));
        assertThat(reply.opening()).hasSize(address.getPaddedLength());
        assertThat(verifier.verifyProof(address, reply.opening(), 0, address.getProofLength()))
                .as("the opening matches the log's root")
                .isTrue();
        return Proofs.isProvider(reply.opening(), 0);
    }

    @Override
    public void close() throws IOException {
        for (TestHost host : hosts) {
            host.stop();
        }
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** One prover group with its own connection to the log. */
    final class TestHost implements LogClient, RegisterClient {
        final HostFiles files;
        final Identity identity = Identity.generate();
        final RegisterClient registers = log.connect(identity.getFingerprint());
        final AtomicInteger syncCount = new AtomicInteger();
        volatile Function<Transaction, CompletableFuture<TransactionOutcome>> submitter = registers::submit;

        /** While it is set, each sync fails with it. */
        volatile IOException syncFailure;

        volatile List<Map.Entry<Integer, NetworkKeys>> hostedKeys = List.of();
        volatile ProverGroup group;

        TestHost(int number) {
            Path directory = rootDirectory.resolve("host" + number);
            files = new HostFiles(directory, directory.resolve("data"));
        }

        void start() throws IOException {
            startAsync().orTimeout(60, TimeUnit.SECONDS).join();
        }

        /** Completes when the host is ready. */
        CompletableFuture<Void> startAsync() throws IOException {
            group = ProverGroup.start(files, identity, BudgetSettings.DEFAULT, this, clock);
            return group.whenReady();
        }

        void stop() throws IOException {
            if (group != null) {
                group.close();
                group = null;
            }
        }

        void restart() throws IOException {
            stop();
            submitter = registers::submit;
            syncFailure = null;
            start();
        }

        Change.Receipt applyChange(int asn, Change change) {
            return getProver(asn).submitChange(change).join();
        }

        void syncLog() {
            group.getProvers().forEach(prover -> prover.syncNow().join());
        }

        Prover getProver(int asn) {
            return group.findProver(asn);
        }

        void waitForState(int asn, ProverStatus.State state) {
            waitUntil(() -> getProver(asn).getStatus().state() == state);
        }

        /** Restarts the host, and returns its cache as it was in between. */
        byte[] copyCache() throws IOException {
            stop();
            byte[] cache = Files.readAllBytes(files.dataDirectory().resolve(StateCache.FILE_NAME));
            start();
            return cache;
        }

        /** {@code cache} is null for an empty disk. */
        void restartFrom(byte[] cache) throws IOException {
            stop();
            FileTrees.delete(files.dataDirectory());
            if (cache != null) {
                Files.write(Files.createDirectory(files.dataDirectory()).resolve(StateCache.FILE_NAME), cache);
            }
            restart();
        }

        /** Asks with the log's current epochs. */
        Reply sendQuestion(int prover, int subject) {
            return sendQuestion(QUERIER, prover, getLoggedEpoch(prover), subject, getLoggedEpoch(subject));
        }

        Reply sendQuestion(int querier, int prover, int proverEpoch, int subject, int subjectEpoch) {
            Question question = new Question();
            question.querier = querier;
            question.prover = prover;
            question.proverEpoch = proverEpoch;
            question.subject = subject;
            question.subjectEpoch = subjectEpoch;
            return sendQuestion(question);
        }

        Reply sendQuestion(Question question) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            eventLoop.execute(() -> group.handleQuestion(question, new AnswerWriter() {
                @Override
                public EventLoop getEventLoop() {
                    return eventLoop;
                }

                @Override
                public void writeAnswer(int id, long token, byte[] fields, byte[] opening, int offset, int length) {
                    if (!eventLoop.inEventLoop()) {
                        reply.completeExceptionally(new AssertionError("an answer was written off its event loop"));
                    }
                    reply.complete(new Reply(
                            question,
                            null,
                            token,
                            fields.clone(),
                            Arrays.copyOfRange(opening, offset, offset + length)));
                }

                @Override
                public void writeRefusal(int id, Refusal refusal) {
                    reply.complete(new Reply(question, refusal, 0, null, null));
                }
            }));
            return reply.orTimeout(60, TimeUnit.SECONDS).join();
        }

        @Override
        public Federation getFederation() {
            return log.getFederation();
        }

        @Override
        public CompletableFuture<List<Outcome>> append(List<Command> commands) {
            return log.append(commands);
        }

        @Override
        public RegisterClient getRegisterClient(Fingerprint key) {
            return this;
        }

        @Override
        public void setHostedKeys(List<Map.Entry<Integer, NetworkKeys>> keys) {
            hostedKeys = keys;
        }

        @Override
        public CompletableFuture<TransactionOutcome> submit(Transaction transaction) {
            return submitter.apply(transaction);
        }

        @Override
        public CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries) {
            syncCount.incrementAndGet();
            IOException failure = syncFailure;
            return failure == null ? registers.sync(known, queries) : CompletableFuture.failedFuture(failure);
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            return log.readBlocks(height);
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            return log.sync(known);
        }

        @Override
        public void close() {}
    }
}
