package org.hopproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.link.FrameSplitter;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.TransportStatus.RelayStatus;

/** Real relays and endpoints on loopback. Each endpoint has a filter that plays a relay which misbehaves. */
final class TransportFixture implements AutoCloseable {
    /** An answer's token repeats the question's subject, so that a reply to the wrong question shows. */
    static final QuestionHandler ECHO = (question, writer) -> {
        byte[] opening = new byte[Proofs.getPaddedLength(1)];
        Arrays.fill(opening, (byte) 0x5A);
        writer.writeAnswer(
                question.id, question.subject, new byte[AnswerListener.PEER_FIELDS_LENGTH], opening, 0, opening.length);
    };

    record Outcome(Reason reason, long answerToken) {}

    final RelayNetwork network = new RelayNetwork();
    private final Transport relayTransport = new Transport("test-relay", 2, Transport.Interceptor.NONE);
    final Map<Integer, NetworkKeys> keysByAsn = new ConcurrentHashMap<>();
    private final List<TestHost> hosts = new ArrayList<>();

    TransportFixture(int relayCount) throws IOException {
        for (int index = 0; index < relayCount; index++) {
            network.addRelay(relayTransport, QueueBudget.createDefault());
        }
        Polling.waitUntil(() ->
                network.relays.stream().allMatch(relay -> relay.getStatistics().connectedRelays() == relayCount - 1));
    }

    static Outcome answered(int subject) {
        return new Outcome(Reason.NONE, subject);
    }

    /** Starts the first or a further host of {@code asn}. */
    TestHost startHost(int asn, int... relayIndexes) {
        return startHost(asn, Identity.generate(), relayIndexes);
    }

    TestHost startHost(int asn, Identity identity, int... relayIndexes) {
        TestHost host = new TestHost(asn, identity);
        hosts.add(host);
        HostRoute route = new HostRoute(host.endpoint.getMessageKey(), relayIndexes);
        if (keysByAsn.containsKey(asn)) {
            network.addHost(asn, keysByAsn.get(asn), identity, route);
        } else {
            keysByAsn.put(asn, network.addMember(asn, identity, route));
        }
        Polling.waitUntil(() -> {
            host.endpoint.refreshLinks();
            return host.endpoint.getRelayStatuses().stream()
                            .filter(RelayStatus::isConnected)
                            .count()
                    == relayIndexes.length;
        });
        return host;
    }

    @Override
    public void close() {
        hosts.forEach(TestHost::close);
        network.close();
        relayTransport.close();
    }

    final class TestHost implements AnswerListener {
        final int asn;
        final Identity identity;
        final Transport transport;
        final EventLoop eventLoop;
        final Endpoint endpoint;
        final QuestionSender sender;
        final List<Integer> receivedSubjects = new CopyOnWriteArrayList<>();
        final AtomicInteger surplusOutcomeCount = new AtomicInteger();
        volatile QuestionHandler handler = ECHO;

        /** Gets the relay's index and a frame that it delivers, and returns the frames that arrive instead. */
        volatile BiFunction<Integer, byte[], List<byte[]>> filter = (relay, frame) -> List.of(frame);

        private final Map<Integer, ChannelHandlerContext> contexts = new ConcurrentHashMap<>();
        private final Map<Integer, CompletableFuture<Outcome>> outcomes = new ConcurrentHashMap<>();
        private final AtomicInteger nextTag = new AtomicInteger();

        TestHost(int asn, Identity identity) {
            this.asn = asn;
            this.identity = identity;
            transport = new Transport("test-host", 1, this::installFilter);
            eventLoop = transport.getNextEventLoop();
            endpoint = new Endpoint(
                    transport,
                    transport.getEventLoops(),
                    identity,
                    network.log::getDirectory,
                    QueueBudget.createDefault());
            endpoint.setHandler((question, writer) -> {
                receivedSubjects.add(question.subject);
                handler.handleQuestion(question, writer);
            });
            sender = endpoint.createSender(eventLoop, this);
        }

        int getHostIndex() {
            return network.log.getDirectory().findHostIndex(identity.getFingerprint());
        }

        private void installFilter(Address target, ChannelPipeline pipeline) {
            int relayIndex = network.relays.stream()
                    .map(relay -> relay.getAddress())
                    .toList()
                    .indexOf(target);
            pipeline.channel()
                    .eventLoop()
                    .execute(() -> pipeline.addAfter(
                            pipeline.context(FrameSplitter.class).name(), "filter", new ChannelDuplexHandler() {
                                @Override
                                public void channelRead(ChannelHandlerContext context, Object message) {
                                    contexts.put(relayIndex, context);
                                    byte[] frame = ByteBufUtil.getBytes((ByteBuf) message);
                                    ((ByteBuf) message).release();
                                    filter.apply(relayIndex, frame)
                                            .forEach(bytes -> context.fireChannelRead(Unpooled.copiedBuffer(bytes)));
                                }
                            }));
        }

        /** Delivers {@code frames} in one pass of the event loop, as if the relay had sent them. */
        void injectFrames(int relayIndex, List<byte[]> frames) {
            eventLoop
                    .submit(() -> frames.forEach(
                            frame -> contexts.get(relayIndex).fireChannelRead(Unpooled.copiedBuffer(frame))))
                    .syncUninterruptibly();
        }

        /** Records the frames of {@code type} that arrive from now on. */
        List<byte[]> recordFrames(int type) {
            List<byte[]> frames = new CopyOnWriteArrayList<>();
            filter = (relay, frame) -> {
                if (frame[Frames.TYPE] == type) {
                    frames.add(frame);
                }
                return List.of(frame);
            };
            return frames;
        }

        /** Sends one question for each subject, all in one pass of the event loop. */
        List<CompletableFuture<Outcome>> sendQuestions(int querier, int prover, int... subjects) {
            return eventLoop
                    .submit(() -> Arrays.stream(subjects)
                            .mapToObj(subject -> sendQuestion(querier, prover, subject))
                            .toList())
                    .syncUninterruptibly()
                    .getNow();
        }

        private CompletableFuture<Outcome> sendQuestion(int querier, int prover, int subject) {
            Question question = new Question();
            question.querier = querier;
            question.prover = prover;
            question.subject = subject;
            int tag = nextTag.getAndIncrement();
            CompletableFuture<Outcome> outcome = new CompletableFuture<Outcome>().orTimeout(60, TimeUnit.SECONDS);
            outcomes.put(tag, outcome);
            Directory directory = network.log.getDirectory();
            Reason reason = sender.sendQuestion(directory, directory.findIndex(prover), question, tag);
            if (reason != Reason.NONE) {
                onFailure(tag, reason);
            }
            return outcome;
        }

        Outcome fetchOutcome(int prover, int subject) {
            return sendQuestions(asn, prover, subject).get(0).join();
        }

        /** Makes the messages to {@code prover} last an hour, so that a test may deliver one late on a busy machine. */
        void postponeExpiry(TestHost prover) {
            int nowMillis =
                    (int) TimeUnit.NANOSECONDS.toMillis(eventLoop.ticker().nanoTime());
            endpoint.peers.findPeer(prover.getHostIndex()).clock.recordTime(nowMillis + 3_600_000, nowMillis);
        }

        /** Returns once {@code prover} has answered, which takes retries while the JVM loads the ciphers. */
        void warmUp(int prover) {
            Polling.waitUntil(() -> fetchOutcome(prover, 0).equals(answered(0)));
        }

        @Override
        public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
            completeOutcome(tag, new Outcome(Reason.NONE, answerToken));
        }

        @Override
        public void onFailure(int tag, Reason reason) {
            completeOutcome(tag, new Outcome(reason, 0));
        }

        private void completeOutcome(int tag, Outcome outcome) {
            if (!outcomes.get(tag).complete(outcome)) {
                surplusOutcomeCount.incrementAndGet();
            }
        }

        void close() {
            endpoint.close();
            transport.close();
        }
    }
}
