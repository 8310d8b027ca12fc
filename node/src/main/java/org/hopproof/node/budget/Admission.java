package org.hopproof.node.budget;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Objects;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.node.transport.AnswerListener;
import org.hopproof.node.transport.AnswerWriter;
import org.hopproof.node.transport.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Permission to answer the question that {@link Budget#admit} just admitted. One instance per event loop, reused for
 * each question; it also holds the answers that wait for the ledger. Not thread-safe.
 */
public final class Admission {
    /** Limit on the waiting answers of one event loop: about 22 MB. */
    static final int MAX_DEFERRED_COUNT = 32_768;

    private static final int MAX_POOLED_COUNT = 4096;
    private static final int PEER_FIELDS_LENGTH = AnswerListener.PEER_FIELDS_LENGTH;

    private static final class DeferredAnswer {
        final byte[] peerFields = new byte[PEER_FIELDS_LENGTH];
        byte[] opening = {};
        int length;
        int questionId;
        long answerToken;

        @Nullable
        AnswerWriter writer;
    }

    final Tokens tokens = new Tokens();
    final KeyedHash hash = new KeyedHash();

    boolean hasLinkToken;

    private final Ledger ledger;
    private final ArrayDeque<DeferredAnswer> deferredAnswers = new ArrayDeque<>();
    private final ArrayDeque<DeferredAnswer> pool = new ArrayDeque<>();
    private int unsubmittedCount;
    private long batchArrivalNanos;
    private @Nullable AnswerWriter writer;
    private int questionId;
    private long answerToken;
    private boolean isDeferred;

    Admission(Ledger ledger) {
        this.ledger = ledger;
    }

    /**
     * Sends the answer, now or after the ledger's next commit. The arguments are those of {@link
     * AnswerWriter#writeAnswer} and are not retained.
     */
    public void writeAnswer(byte[] peerFields, byte[] opening, int offset, int length) {
        AnswerWriter target = Objects.requireNonNull(writer);
        if (!isDeferred) {
            target.writeAnswer(questionId, answerToken, peerFields, opening, offset, length);
            return;
        }
        DeferredAnswer answer = pool.isEmpty() ? new DeferredAnswer() : pool.removeLast();
        if (answer.opening.length < length) {
            answer.opening = new byte[length];
        }
        System.arraycopy(peerFields, 0, answer.peerFields, 0, PEER_FIELDS_LENGTH);
        System.arraycopy(opening, offset, answer.opening, 0, length);
        answer.length = length;
        answer.questionId = questionId;
        answer.answerToken = answerToken;
        answer.writer = target;
        deferredAnswers.addLast(answer);
        if (unsubmittedCount++ == 0) {
            EventLoop eventLoop = target.getEventLoop();
            eventLoop.execute(() -> submitBatch(eventLoop));
        }
    }

    /** Sends the admitted question's reply through {@code replacement}, which must use the same event loop. */
    public void replaceWriter(AnswerWriter replacement) {
        writer = replacement;
    }

    public Release getRelease() {
        return hasLinkToken ? Release.SEED : Release.NONE;
    }

    boolean isFull() {
        return deferredAnswers.size() >= MAX_DEFERRED_COUNT;
    }

    /** Starts the commit delay. Call it before any work whose duration depends on the subject's relation. */
    void markArrival() {
        if (unsubmittedCount == 0) {
            batchArrivalNanos = System.nanoTime();
        }
    }

    Admission prepare(AnswerWriter writer, int questionId, long answerToken, boolean isDeferred) {
        this.writer = writer;
        this.questionId = questionId;
        this.answerToken = answerToken;
        this.isDeferred = isDeferred;
        return this;
    }

    private void submitBatch(EventLoop eventLoop) {
        int answerCount = unsubmittedCount;
        unsubmittedCount = 0;
        ledger.commit(batchArrivalNanos)
                .whenCompleteAsync((ignored, failure) -> releaseAnswers(answerCount, failure == null), eventLoop);
    }

    private void releaseAnswers(int answerCount, boolean isDurable) {
        for (int index = 0; index < answerCount; index++) {
            DeferredAnswer answer = deferredAnswers.removeFirst();
            AnswerWriter target = Objects.requireNonNull(answer.writer);
            if (isDurable) {
                target.writeAnswer(
                        answer.questionId, answer.answerToken, answer.peerFields, answer.opening, 0, answer.length);
            } else {
                target.writeRefusal(answer.questionId, Refusal.UNAVAILABLE);
            }
            answer.writer = null;
            if (pool.size() < MAX_POOLED_COUNT) {
                pool.addLast(answer);
            }
        }
    }
}
