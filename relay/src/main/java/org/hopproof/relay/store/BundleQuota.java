package org.hopproof.relay.store;

import io.netty.util.concurrent.Ticker;
import org.hopproof.net.RateLimiter;
import org.hopproof.relay.bundle.BundleHeader;

/**
 * The limits on a relay's bundles: their total size, and the rate at which each network may replace its own. A bundle
 * that does not fit is refused, and never takes another network's memory. Thread-safe.
 */
final class BundleQuota {
    /** Bundles above this size share half of the capacity, so that a few members cannot take it from all others. */
    static final int LARGE_BYTES = 256 << 10;

    private static final int LARGE_CAPACITY_DIVISOR = 2;

    /** What a bundle costs at least: its signature check and its announcement count as this many bytes. */
    private static final int TOKEN_BYTES = 64 << 10;

    private static final int TOKENS_PER_SECOND = 4;
    private static final int BURST_TOKEN_COUNT = 1024;

    private final long capacityBytes;

    /** Bundles ahead of their root have their own limit, because a relay may replay those of voided trees. */
    private final RateLimiter aheadLimiter;

    private final RateLimiter currentLimiter;
    private long usedBytes;
    private long largeBytes;

    BundleQuota(long capacityBytes, Ticker ticker) {
        this.capacityBytes = capacityBytes;
        aheadLimiter = new RateLimiter(ticker::nanoTime, TOKENS_PER_SECOND / 2, BURST_TOKEN_COUNT);
        currentLimiter = new RateLimiter(ticker::nanoTime, TOKENS_PER_SECOND / 2, BURST_TOKEN_COUNT);
    }

    boolean isRateExceeded(int asn, boolean isCurrent) {
        return (isCurrent ? currentLimiter : aheadLimiter).isExhausted(asn);
    }

    void chargeRate(BundleHeader header, boolean isCurrent) {
        (isCurrent ? currentLimiter : aheadLimiter)
                .takeTokens(header.getProver(), 1 + header.getBodyLength() / TOKEN_BYTES);
    }

    /** Returns false, and changes nothing, if the bundle does not fit. */
    synchronized boolean reserveMemory(BundleHeader header) {
        int length = header.getBodyLength();
        if (usedBytes + length > capacityBytes
                || (length > LARGE_BYTES && largeBytes + length > capacityBytes / LARGE_CAPACITY_DIVISOR)) {
            return false;
        }
        addBytes(length);
        return true;
    }

    synchronized void releaseMemory(BundleHeader header) {
        addBytes(-header.getBodyLength());
    }

    private void addBytes(int delta) {
        usedBytes += delta;
        largeBytes += Math.abs(delta) > LARGE_BYTES ? delta : 0;
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }
}
