package org.hopproof.benchmarks;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.hopproof.benchmarks.ProverHost.Link;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Question;
import org.hopproof.transport.Refusal;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The prover's side of a question with a link token, from the lookup to the copy of the answer, with the budget, in batches.
 * {@code hub} asks the network with the most neighbors; {@code uniform} asks about every link, so it misses the caches.
 */
@SuppressWarnings("NullAway.Init")
public class AnswerBenchmark extends Microbenchmark implements AnswerWriter {
    private static final int BATCH_SIZE = 32;

    private final Question[] questions =
            Stream.generate(Question::new).limit(BATCH_SIZE).toArray(Question[]::new);
    private final byte[] output = new byte[1024];
    private int position = new Random().nextInt(1 << 20);

    /** One host, shared by the benchmark's threads. */
    @State(Scope.Benchmark)
    public static class Host {
        @Param("10000")
        public int networkCount;

        @Param({"hub", "uniform"})
        public String distribution;

        private ProverHost host;
        private ProverGroup group;
        private int[] provers;
        private int[] subjects;
        private long[] tokens;

        @Setup
        public void startHost() throws IOException {
            host = new ProverHost(networkCount);
            group = host.startProvers();
            List<Link> links = new ArrayList<>();
            group.getProvers().stream()
                    .sorted(Comparator.comparingInt(
                            (Prover prover) -> -prover.getPolicy().getNeighbors().length))
                    .limit(distribution.equals("hub") ? 1 : networkCount)
                    .forEach(prover -> host.addLinks(prover.getPolicy(), links));
            Collections.shuffle(links, new Random(1));
            provers = links.stream().mapToInt(Link::prover).toArray();
            subjects = links.stream().mapToInt(Link::subject).toArray();
            tokens = links.stream().mapToLong(Link::token).toArray();
        }

        @TearDown
        public void stopHost() throws IOException {
            group.close();
            host.close();
        }
    }

    @Benchmark
    @OperationsPerInvocation(BATCH_SIZE)
    public byte[] answerQuestion(Host host) {
        for (Question question : questions) {
            position = (position + 1) % host.provers.length;
            question.querier = position + 1;
            question.prover = host.provers[position];
            question.subject = host.subjects[position];
            question.linkTokens[0] = host.tokens[position];
            question.proverEpoch = 1;
            question.subjectEpoch = 1;
        }
        host.group.handleQuestions(questions, BATCH_SIZE, this);
        return output;
    }

    @Override
    public void writeAnswer(
            int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int length) {
        System.arraycopy(peerFields, 0, output, 0, peerFields.length);
        System.arraycopy(opening, offset, output, peerFields.length, length);
    }

    @Override
    public void writeRefusal(int questionId, Refusal refusal) {
        throw new IllegalStateException("a question was refused: " + refusal);
    }

    @Override
    public EventLoop getEventLoop() {
        throw new IllegalStateException("an answer to a question with a link token was deferred");
    }
}
