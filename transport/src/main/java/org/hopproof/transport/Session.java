package org.hopproof.transport;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One end's view of the keys for one host's questions to another and for their replies. Each of the querier's slots
 * counts its messages separately, and so do the replies to it. Thread-safe.
 */
final class Session {
    static final int ENCAPSULATION_LENGTH = 32;

    /**
     * A counter starts at the nanoseconds since this time. If a host's earlier key returns to the directory, its session
     * is derived a second time with the same keys, and the replies must still get new nonces.
     */
    private static final long ORIGIN_NANOS = System.nanoTime();

    /** The counters of one of the querier's slots: this end's next, and those that it has received. */
    record Counters(AtomicLong sent, ReplayWindow received) {}

    /** Every question message carries it, so that the first needs no handshake and none depends on another. */
    final byte[] encapsulation;

    final SecretKey questionKey;
    final SecretKey replyKey;
    private volatile @Nullable Counters[] countersBySlot = new Counters[0];

    Session(byte[] encapsulation, byte[] questionKey, byte[] replyKey) {
        this.encapsulation = encapsulation;
        this.questionKey = new SecretKeySpec(questionKey, "AES");
        this.replyKey = new SecretKeySpec(replyKey, "AES");
    }

    Counters getCounters(int querierSlot) {
        @Nullable Counters[] current = countersBySlot;
        Counters counters = querierSlot < current.length ? current[querierSlot] : null;
        return counters != null ? counters : addCounters(querierSlot);
    }

    private synchronized Counters addCounters(int querierSlot) {
        @Nullable Counters[] grown = Arrays.copyOf(countersBySlot, Math.max(countersBySlot.length, querierSlot + 1));
        Counters counters = grown[querierSlot];
        if (counters == null) {
            counters = new Counters(new AtomicLong(System.nanoTime() - ORIGIN_NANOS), new ReplayWindow());
            grown[querierSlot] = counters;
            countersBySlot = grown;
        }
        return counters;
    }
}
