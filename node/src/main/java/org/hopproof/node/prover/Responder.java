package org.hopproof.node.prover;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.node.budget.Admission;
import org.hopproof.node.transport.AnswerWriter;
import org.hopproof.node.transport.Question;
import org.hopproof.node.transport.Refusal;

/**
 * The answer path. It runs on all event loops at once, and takes no lock and allocates nothing for a subject that has
 * an entry. Any other subject's entry is computed on a worker thread while the budget holds the answer back.
 */
final class Responder implements AutoCloseable {
    private static final int MAX_QUEUED_COUNT = 65_536;
    private static final byte[] ZERO_FIELDS = new byte[PeerClaims.FIELDS_LENGTH];

    private static final class Scratch {
        final PeerClaims claims = new PeerClaims();
        final byte[] fields = new byte[PeerClaims.FIELDS_LENGTH];
    }

    private static final FastThreadLocal<Scratch> SCRATCH = new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
            return new Scratch();
        }
    };

    private final ThreadPoolExecutor worker = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_COUNT),
            new DefaultThreadFactory("opening-worker", true));

    Responder() {
        worker.prestartAllCoreThreads();
    }

    void answerQuestion(Prover prover, Question question, AnswerWriter writer) {
        CommittedPolicy committed = prover.findCommitted(question.proverEpoch);
        if (committed == null || !committed.canAnswer(question.subject, question.subjectEpoch)) {
            writer.writeRefusal(question.id, Refusal.UNAVAILABLE);
            return;
        }
        Admission admission = prover.getBudget().admit(question, committed.getRelations(), writer);
        if (admission == null) {
            return;
        }
        byte[] entry = committed.findEntry(question.subject);
        if (entry == null) {
            admission.replaceWriter(new ComputingWriter(
                    submitComputation(committed, question.subject), question.copy(), admission.getRelease(), writer));
            admission.writeAnswer(ZERO_FIELDS, ZERO_FIELDS, 0, 0);
        } else {
            admission.writeAnswer(
                    computePeerFields(question, entry, admission.getRelease()),
                    entry,
                    CommittedPolicy.OPENING_OFFSET,
                    entry.length - CommittedPolicy.OPENING_OFFSET);
        }
    }

    /** Returns this thread's buffer. A provider answer has no peer claim, so its fields are zero. */
    private static byte[] computePeerFields(Question question, byte[] entry, PeerClaims.Release release) {
        if (OpeningVerifier.isProvider(entry, CommittedPolicy.OPENING_OFFSET)) {
            return ZERO_FIELDS;
        }
        Scratch scratch = SCRATCH.get();
        scratch.claims.writePeerFields(
                entry,
                CommittedPolicy.CLAIM_OFFSET,
                question.querier,
                question.prover,
                question.proverEpoch,
                question.subject,
                question.subjectEpoch,
                release,
                scratch.fields);
        return scratch.fields;
    }

    private CompletableFuture<byte[]> submitComputation(CommittedPolicy committed, int subject) {
        try {
            return CompletableFuture.supplyAsync(() -> committed.computeEntry(subject), worker);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Replaces the empty answer that the budget releases with the computed one. */
    private static final class ComputingWriter implements AnswerWriter {
        private final CompletableFuture<byte[]> computation;
        private final Question question;
        private final PeerClaims.Release release;
        private final AnswerWriter target;

        ComputingWriter(
                CompletableFuture<byte[]> computation,
                Question question,
                PeerClaims.Release release,
                AnswerWriter target) {
            this.release = release;
            this.computation = computation;
            this.question = question;
            this.target = target;
        }

        @Override
        public EventLoop getEventLoop() {
            return target.getEventLoop();
        }

        @Override
        public void writeAnswer(
                int questionId, long answerToken, byte[] peerFields, byte[] opening, int offset, int length) {
            // A finished computation is written in place, so that the order of replies does not identify it.
            computation.whenCompleteAsync(
                    (entry, failure) -> {
                        if (failure != null) {
                            target.writeRefusal(questionId, Refusal.OVERLOADED);
                        } else {
                            target.writeAnswer(
                                    questionId,
                                    answerToken,
                                    computePeerFields(question, entry, release),
                                    entry,
                                    CommittedPolicy.OPENING_OFFSET,
                                    entry.length - CommittedPolicy.OPENING_OFFSET);
                        }
                    },
                    computation.isDone() ? Runnable::run : getEventLoop());
        }

        @Override
        public void writeRefusal(int questionId, Refusal refusal) {
            target.writeRefusal(questionId, refusal);
        }
    }

    @Override
    public void close() {
        worker.shutdown();
    }
}
