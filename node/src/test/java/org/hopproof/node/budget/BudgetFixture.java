package org.hopproof.node.budget;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Clock;
import org.hopproof.node.transport.AnswerWriter;
import org.hopproof.node.transport.Question;
import org.hopproof.node.transport.Refusal;

/** One network's budget on a real ledger, with clocks that the test steps. */
final class BudgetFixture implements AutoCloseable, Clock {
    static final int NETWORK = 64500;
    static final int PROVIDER = 1;
    static final int PEER = 11;
    static final int CUSTOMER = 21;
    static final int QUERIER = 500;
    static final int FIRST_NON_NEIGHBOR = 100_000;
    static final Policy POLICY = new Policy(NETWORK, new int[] {1, 2, 3}, new int[] {11, 12, 13}, new int[] {21, 22});

    /** {@code isDeferred}: the reply was not written during the call. */
    record Reply(Refusal refusal, long answerToken, boolean isDeferred) {
        boolean isAnswered() {
            return refusal == null;
        }
    }

    final Path directory;
    final AtomicLong monotonicNanos = new AtomicLong();
    final AtomicLong wallMillis = new AtomicLong(1_800_000_000_000L);
    final List<EventLoop> eventLoops = IntStream.range(0, 4)
            .<EventLoop>mapToObj(i -> new DefaultEventLoop())
            .toList();
    BudgetGroup group;
    Budget budget;
    volatile byte[] savedState = BudgetState.derive(new byte[] {1}).encode();
    private BudgetSettings settings = BudgetSettings.DEFAULT;
    private int nextNonNeighbor = FIRST_NON_NEIGHBOR;

    BudgetFixture(Path directory) {
        this.directory = directory;
    }

    void start(BudgetSettings newSettings) throws IOException {
        settings = newSettings;
        open(false, 0);
    }

    void restart(long loggedCheckpoint) throws IOException {
        group.close();
        open(true, loggedCheckpoint);
    }

    private void open(boolean hasCommitment, long loggedCheckpoint) throws IOException {
        BudgetSpec spec = new BudgetSpec(NETWORK, settings, BudgetState.decode(savedState), hasCommitment);
        group = BudgetGroup.open(directory, this, List.of(spec), loggedCheckpoint, (asn, state) -> savedState = state);
        budget = group.getBudget(NETWORK);
        budget.setPolicy(POLICY);
    }

    void advanceTime(Duration duration) {
        monotonicNanos.addAndGet(duration.toNanos());
        wallMillis.addAndGet(duration.toMillis());
        group.getLedger().commit(System.nanoTime()).join();
        group.refreshLimits();
    }

    long getLinkToken(int neighbor) {
        return BudgetState.decode(savedState).createLinkTokens(NETWORK, new int[] {neighbor})[0];
    }

    /** Asks about new non-neighbors, each from a new querier, until one is refused. Returns the answered count. */
    int spendBudget() {
        int answeredCount = 0;
        while (ask(nextNonNeighbor, nextNonNeighbor++).isAnswered()) {
            answeredCount++;
        }
        return answeredCount;
    }

    Reply ask(int querier, int subject) {
        return ask(querier, subject, 0, 0);
    }

    Reply ask(int querier, int subject, long linkToken, long answerToken) {
        return send(eventLoops.get(0), querier, subject, linkToken, answerToken).join();
    }

    CompletableFuture<Reply> send(EventLoop eventLoop, int querier, int subject, long linkToken, long answerToken) {
        Question question = new Question();
        question.prover = NETWORK;
        question.querier = querier;
        question.subject = subject;
        question.setLinkToken(linkToken);
        question.answerToken = answerToken;
        ReplyWriter writer = new ReplyWriter(eventLoop);
        eventLoop.execute(() -> {
            Admission admission = budget.admit(question, POLICY::getRelation, writer);
            if (admission != null) {
                admission.writeAnswer(new byte[33], new byte[64], 0, 64);
            }
            writer.hasReturned = true;
        });
        return writer.reply.orTimeout(120, TimeUnit.SECONDS);
    }

    private static final class ReplyWriter implements AnswerWriter {
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        final EventLoop eventLoop;
        boolean hasReturned;

        ReplyWriter(EventLoop eventLoop) {
            this.eventLoop = eventLoop;
        }

        @Override
        public EventLoop getEventLoop() {
            return eventLoop;
        }

        @Override
        public void writeAnswer(int id, long answerToken, byte[] peerFields, byte[] opening, int offset, int length) {
            reply.complete(new Reply(null, answerToken, hasReturned));
        }

        @Override
        public void writeRefusal(int id, Refusal refusal) {
            reply.complete(new Reply(refusal, 0, hasReturned));
        }
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos.get();
    }

    @Override
    public long getWallMillis() {
        return wallMillis.get();
    }

    @Override
    public void close() throws IOException {
        group.close();
        eventLoops.forEach(eventLoop -> eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    }
}
