package org.hopproof.transport;

import io.netty.channel.EventLoop;

/** Fetches sealed answers from the host's own relays for one event loop, in batches. Confined to that event loop. */
public interface SealedAnswerSource {
    /** Allows an event loop 100,000 lookups a second at a round trip of 20 ms. The window exceeds it only at a relay that is faster. */
    int INITIAL_WINDOW_SIZE = 2_048;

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
         * A relay has replied that it lacks the answer, or withholds it while it answers others or pings, or no link is left.
         *
         * @param isAwaited whether the relay expects the bundle of that epoch soon
         */
        void onSealedMiss(int tag, boolean isAwaited);

        /** The relays lack the bandwidth to answer in time, or have not replied within a second. A live question would cross the same relays, so it must not follow. */
        default void onSealedTimeout(int tag) {
            onSealedMiss(tag, false);
        }

        /** Follows the last outcome of one read from a relay, or of one timeout. */
        void onSealedBatchEnd();
    }

    /**
     * Queues the lookup of the first {@code prefixLength} bytes of the sealed answer with the 128-bit id in the bundle of the network {@code prover} for {@code
     * epoch}. Returns true when the listener will get one outcome under the non-negative {@code tag}, never during this
     * call. Returns false when no connected relay serves sealed answers, or each is silent or has its 65,536 lookups.
     */
    boolean requestSealedAnswer(int prover, int epoch, long idHigh, long idLow, int prefixLength, int tag);

    /**
     * Returns the number of outstanding lookups from which the caller should defer or refuse new requests: this event
     * loop's share of its relays. Further lookups are still accepted, and delay only this event loop's own.
     */
    default int getWindowSize() {
        return INITIAL_WINDOW_SIZE;
    }

    /** Returns how long a lookup that is sent now will probably take, its round trip included. */
    default int getDelayMillis() {
        return 0;
    }

    /**
     * Counts a sealed answer that failed its check against the relay that supplied the latest outcomes, so that further
     * lookups prefer the other relay. Call it before {@link Listener#onSealedBatchEnd} returns.
     */
    default void reportInvalidAnswer() {}
}
