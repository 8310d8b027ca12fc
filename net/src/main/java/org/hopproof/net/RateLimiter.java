package org.hopproof.net;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A token bucket for each ASN, stored as the time at which the bucket is full again. Thread-safe. */
public final class RateLimiter {
    private final LongSupplier nanoClock;
    private final long nanosPerToken;
    private final long burstNanos;
    private final Int2LongOpenHashMap fullTimes = new Int2LongOpenHashMap();

    public RateLimiter(LongSupplier nanoClock, int tokensPerSecond, int burstCount) {
        this.nanoClock = nanoClock;
        nanosPerToken = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
        burstNanos = nanosPerToken * burstCount;
    }

    public synchronized boolean isExhausted(int asn) {
        long now = nanoClock.getAsLong();
        return fullTimes.getOrDefault(asn, now) - now >= burstNanos;
    }

    /** Takes tokens even from an empty bucket, which then takes longer to recover. */
    public synchronized void takeTokens(int asn, long count) {
        long now = nanoClock.getAsLong();
        fullTimes.put(asn, now + Math.max(0, fullTimes.getOrDefault(asn, now) - now) + count * nanosPerToken);
    }
}
