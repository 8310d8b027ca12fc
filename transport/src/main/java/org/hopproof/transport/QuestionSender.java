package org.hopproof.transport;

import io.netty.channel.EventLoop;
import org.hopproof.core.verdict.Reason;
import org.hopproof.log.directory.Directory;

/**
 * Carries one event loop's questions to their provers. It chooses among a prover's hosts and the routes to them, and
 * repeats a question on another when one fails. Confined to that event loop.
 */
public interface QuestionSender {
    /** Opens the sender of an event loop. Thread-safe. */
    @FunctionalInterface
    interface Factory {
        /** Call it once for each event loop. The outcomes of the sender's questions go to {@code listener}. */
        QuestionSender createSender(EventLoop eventLoop, AnswerListener listener);
    }

    /**
     * Sends {@code question}, which is not retained, to the network at {@code proverIndex}. Returns {@link Reason#NONE}
     * when the listener will get exactly one outcome under the non-negative {@code tag}: never during this call, and
     * within about a second. Otherwise it returns {@link Reason#UNREACHABLE}, or {@link Reason#OVERLOADED} as back
     * pressure from that prover's host.
     */
    Reason sendQuestion(Directory directory, int proverIndex, Question question, int tag);

    /** Returns the round trip to the network at {@code proverIndex} without queueing, or an estimate of it. */
    int getRoundTripMillis(Directory directory, int proverIndex);

    /**
     * Returns by how much recent replies took longer than their round trips, on average over the provers that are
     * not persistently late, or 0 when no question is in flight.
     */
    int getQueueDelayMillis();
}
