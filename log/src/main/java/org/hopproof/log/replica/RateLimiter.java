package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Clock;

/** A token bucket for each ASN, stored as the time at which the bucket is full again. Thread-safe. */
final class RateLimiter {
    private final Clock clock;
    private final long nanosPerToken;
    private final long burstNanos;
    private final Int2LongOpenHashMap fullTimes = new Int2LongOpenHashMap();

    RateLimiter(Clock clock, int tokensPerSecond, int burstCount) {
        this.clock = clock;
        nanosPerToken = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
        burstNanos = nanosPerToken * burstCount;
    }

    synchronized boolean isExhausted(int asn) {
        long now = clock.getMonotonicNanos();
        return fullTimes.getOrDefault(asn, now) - now >= burstNanos;
    }

    /** Takes tokens even from an empty bucket, which then takes longer to recover. */
    synchronized void takeTokens(int asn, long count) {
        long now = clock.getMonotonicNanos();
        fullTimes.put(asn, now + Math.max(0, fullTimes.getOrDefault(asn, now) - now) + count * nanosPerToken);
    }
}
