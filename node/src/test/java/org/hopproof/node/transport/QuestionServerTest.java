package org.hopproof.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuestionServerTest {
    private static final int PROVER = 1;
    private static final int QUERIER = 2;

    private final InMemoryLog log = new InMemoryLog();
    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private final Identity serverIdentity = Identity.generate();
    private final Identity clientIdentity = Identity.generate();
    private final BlockingQueue<Integer> handledQueriers = new LinkedBlockingQueue<>();
    private QuestionServer server;

    @BeforeEach
    void startServer() throws Exception {
        server = new QuestionServer(transport, new Address("127.0.0.1", 0), serverIdentity, log::getDirectory);
        server.setHandler((question, writer) -> {
            handledQueriers.add(question.querier);
            writer.writeRefusal(question.id, Refusal.BUDGET_EXCEEDED);
        });
        bindNetwork(PROVER, serverIdentity);
        bindNetwork(QUERIER, clientIdentity);
    }

    @AfterEach
    void stopServer() {
        transport.close();
    }

    @Test
    void hostCannotAskAsANetworkThatItDoesNotRun() throws Exception {
        waitForHandledQuestion();

        assertThat(askQuestion(clientIdentity, PROVER, PROVER)).isEqualTo(Reason.UNREACHABLE);
        assertThat(handledQueriers).containsOnly(QUERIER);
    }

    @Test
    void keyThatIsNotInTheDirectoryCannotAsk() throws Exception {
        assertThat(askQuestion(Identity.generate(), QUERIER, PROVER)).isEqualTo(Reason.UNREACHABLE);
        assertThat(handledQueriers).isEmpty();
    }

    @Test
    void questionIsNotSentToAnotherHostsKey() throws Exception {
        waitForHandledQuestion();
        handledQueriers.clear();

        assertThat(askQuestion(clientIdentity, QUERIER, QUERIER)).isEqualTo(Reason.UNREACHABLE);
        assertThat(handledQueriers).isEmpty();
    }

    @Test
    void framesSurviveAnySplitAndRandomBytesOnlyCloseTheConnection() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<Integer> expectedLengths =
                    random.ints(100, 0, Frames.MAX_BODY_LENGTH + 1).boxed().toList();
            ByteBuf stream = Unpooled.buffer();
            expectedLengths.forEach(
                    length -> stream.writeShort(length).writeByte(Frames.ANSWER).writeZero(length));
            byte[] noise = new byte[100_000];
            random.nextBytes(noise);
            stream.writeBytes(noise);
            List<Integer> lengths = new ArrayList<>();
            EmbeddedChannel channel = new EmbeddedChannel();
            channel.pipeline().addLast(new FrameHandler(channel) {
                @Override
                void handleFrame(int type, byte[] bytes, int offset, int length) {
                    lengths.add(length);
                }
            });
            while (stream.isReadable() && channel.isOpen()) {
                channel.writeInbound(stream.readRetainedSlice(
                        Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(16)))));
            }

            assertThat(lengths.subList(0, 100)).isEqualTo(expectedLengths);
            assertThat(channel.isOpen()).isFalse();
        }
    }

    private void waitForHandledQuestion() throws Exception {
        Reason reason = Reason.NONE;
        for (int attempt = 0; attempt < 50 && reason != Reason.BUDGET_EXCEEDED; attempt++) {
            reason = askQuestion(clientIdentity, QUERIER, PROVER);
        }
        assertThat(reason).isEqualTo(Reason.BUDGET_EXCEEDED);
    }

    private void bindNetwork(int asn, Identity identity) {
        NetworkKeys keys = NetworkKeys.generate();
        log.admit(List.of(keys.createAdmission(asn)));
        log.appendAll(List.of(Commands.bindHost(
                        log.getDirectory(), asn, keys, new HostRecord(server.getAddress(), identity.getFingerprint()))))
                .join();
    }

    private Reason askQuestion(Identity identity, int querier, int prover) throws Exception {
        BlockingQueue<Reason> outcomes = new LinkedBlockingQueue<>();
        EventLoop eventLoop = transport.getNextEventLoop();
        HostLinks links = new HostLinks(
                transport,
                eventLoop,
                HostLinks.createTlsContext(identity, log::getDirectory),
                Clock.SYSTEM,
                log::getDirectory,
                new AnswerListener() {
                    @Override
                    public void onAnswer(int tag, long answerToken, byte[] bytes, int offset, int openingLength) {
                        outcomes.add(Reason.NONE);
                    }

                    @Override
                    public void onFailure(int tag, Reason reason) {
                        outcomes.add(reason);
                    }
                });
        Question question = new Question();
        question.querier = querier;
        question.prover = prover;
        eventLoop.execute(() -> links.getLink(
                        log.getDirectory(),
                        log.getDirectory().getHostIndex(log.getDirectory().findIndex(prover)))
                .ask(question, 0, links.getNowMillis()));
        return outcomes.poll(60, TimeUnit.SECONDS);
    }
}
