package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.ProofBatch;
import org.hopproof.core.proof.Proofs;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostOperation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;

/** Prover groups with real stores on one in-memory log that lists the ASNs 1 to 600. */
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
    final Clock clock = createClock(0);

    ProverFixture(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
        log.listAsns(IntStream.rangeClosed(1, 600).toArray());
    }

    private Clock createClock(long hostOffsetMillis) {
        return new Clock() {
            @Override
            public long getMonotonicNanos() {
                return System.nanoTime() + clockOffsetNanos.get();
            }

            @Override
            public long getWallMillis() {
                return System.currentTimeMillis() + wallOffsetMillis + hostOffsetMillis;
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
        Provisioning.provisionHost(host.dataDirectory, List.of(policies))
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
    final class TestHost implements LogClient {
        final Path dataDirectory;
        Fingerprint fingerprint;
        volatile Function<List<Command>, CompletableFuture<List<Outcome>>> appender = log::append;
        volatile Function<List<Command>, CompletableFuture<List<Outcome>>> fenceAppender = log::append;
        volatile LongFunction<CompletableFuture<List<Block>>> blockReader = log::readBlocks;
        volatile IOException syncFailure;

        /** The difference from the fixture's wall clock, from the next start on. */
        long wallOffsetMillis;

        BudgetSettings budgetSettings = BudgetSettings.DEFAULT;
        Replicator.Settings replication;
        volatile ProverGroup group;
        LogMirror mirror;

        TestHost(int number) {
            dataDirectory = rootDirectory.resolve("host" + number);
            fingerprint = new Fingerprint("%064x".formatted(number));
        }

        void start() throws IOException {
            startAsync().orTimeout(60, TimeUnit.SECONDS).join();
        }

        /** Completes when the host is ready. */
        CompletableFuture<Void> startAsync() throws IOException {
            Clock hostClock = createClock(wallOffsetMillis);
            mirror = LogMirror.start(this, hostClock);
            group = ProverGroup.start(dataDirectory, fingerprint, budgetSettings, mirror, hostClock);
            if (replication != null) {
                group.startReplication(replication);
            }
            return group.whenReady();
        }

        void stop() throws IOException {
            if (group != null) {
                group.close();
                group = null;
            }
            if (mirror != null) {
                mirror.close();
            }
        }

        Prover getProver(int asn) {
            return group.findProver(asn);
        }

        void waitForState(int asn, ProverStatus.State state) {
            waitUntil(() -> getProver(asn).getStatus().state() == state);
        }

        /** Returns what a power loss would leave of the store now. No write may be in progress. */
        byte[] readStoreFile() {
            try {
                return Files.readAllBytes(dataDirectory.resolve(NodeStore.FILE_NAME));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void restartFrom(byte[] storeFile) throws IOException {
            stop();
            Files.createDirectories(dataDirectory);
            Files.write(dataDirectory.resolve(NodeStore.FILE_NAME), storeFile);
            appender = log::append;
            syncFailure = null;
            start();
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
            boolean isCheckpoint =
                    commands.get(0).operation().getClass().getSimpleName().equals("CheckpointLedger");
            if (commands.size() > 1 && commands.get(0).operation() instanceof HostOperation.TakeOver) {
                return fenceAppender.apply(commands);
            }
            return isCheckpoint ? log.append(commands) : appender.apply(commands);
        }

        @Override
        public CompletableFuture<List<Block>> readBlocks(long height) {
            return blockReader.apply(height);
        }

        @Override
        public CompletableFuture<Directory> sync(Directory known) {
            IOException failure = syncFailure;
            return failure == null ? log.sync(known) : CompletableFuture.failedFuture(failure);
        }

        @Override
        public void close() {}
    }
}
