package org.hopproof.transport;

import io.netty.channel.EventLoop;

/** Fetches sealed answers from the host's own relays for one event loop, in batches. Confined to that event loop. */
public interface SealedAnswerSource {
    /** Opens the source of an event loop. Thread-safe. */
    @FunctionalInterface
    interface Factory {
        /** Call it once for each event loop. The outcomes of the source's lookups go to {@code listener}. */
        SealedAnswerSource createSource(EventLoop eventLoop, Listener listener);
    }

    /** Receives exactly one outcome for each accepted lookup. Nothing that it receives is authenticated. */
    interface Listener {
        /** {@code bytes} is reused after the call. {@code length} is whatever the relay sent. */
        void onSealedAnswer(int tag, byte[] bytes, int offset, int length);

        /**
         * No relay supplied the answer, or none replied in time.
         *
         * @param isAwaited whether the relay expects the bundle of that epoch soon
         */
        void onSealedMiss(int tag, boolean isAwaited);

        /** Follows the last outcome of one read from a relay, or of one timeout. */
        void onSealedBatchEnd();
    }

    /**
     * Queues the lookup of the sealed answer with the 128-bit id in the bundle of the network {@code prover} for {@code
     * epoch}. Returns true when the listener will get one outcome under the non-negative {@code tag}, never during this
     * call. Returns false when no connected relay serves sealed answers, or each is silent or has its 65,536 lookups.
     */
    boolean requestSealedAnswer(int prover, int epoch, long idHigh, long idLow, int tag);

    /**
     * Counts a sealed answer that failed its check against the relay that supplied the latest outcomes, so that further
     * lookups prefer the other relay. Call it before {@link Listener#onSealedBatchEnd} returns.
     */
    default void reportInvalidAnswer() {}
}
