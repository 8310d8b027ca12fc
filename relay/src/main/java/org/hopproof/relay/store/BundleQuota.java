package org.hopproof.relay.store;

import io.netty.util.concurrent.Ticker;
import org.hopproof.net.RateLimiter;
import org.hopproof.relay.bundle.BundleHeader;

/**
 * The limits on a relay's bundles: their total size, and the rate at which each network may replace its own. A bundle
 * that does not fit is refused, and never takes another network's memory. Expiring bundles count towards no limit of
 * the main ones: they use the spare memory, and must be evicted while {@link #isOverCapacity}. Thread-safe.
 */
final class BundleQuota {
    /** Bundles above this size share half of the capacity, so that a few members cannot take it from all others. */
    static final int LARGE_BYTES = 256 << 10;

    private static final int LARGE_CAPACITY_DIVISOR = 2;

    /** What a bundle costs at least: its signature check and its announcement count as this many bytes. */
    private static final int TOKEN_BYTES = 64 << 10;

    private static final int TOKENS_PER_SECOND = 4;
    private static final int BURST_TOKEN_COUNT = 1024;

    private volatile long capacityBytes;

    /** Bundles ahead of their root have their own limit, because a relay may replay those of voided trees. */
    private final RateLimiter aheadLimiter;

    private final RateLimiter currentLimiter;
    private final RateLimiter expiringLimiter;
    private long usedBytes;
    private long expiringBytes;
    private long largeBytes;

    BundleQuota(long capacityBytes, Ticker ticker) {
        this.capacityBytes = capacityBytes;
        aheadLimiter = new RateLimiter(ticker::nanoTime, TOKENS_PER_SECOND / 2, BURST_TOKEN_COUNT);
        currentLimiter = new RateLimiter(ticker::nanoTime, TOKENS_PER_SECOND / 2, BURST_TOKEN_COUNT);
        expiringLimiter = new RateLimiter(ticker::nanoTime, TOKENS_PER_SECOND / 2, BURST_TOKEN_COUNT);
    }

    boolean isCurrentRateExceeded(int asn) {
        return currentLimiter.isExhausted(asn);
    }

    boolean isRateExceeded(BundleHeader header, boolean isCurrent) {
        return selectLimiter(header, isCurrent).isExhausted(header.getProver());
    }

    void chargeRate(BundleHeader header, boolean isCurrent) {
        selectLimiter(header, isCurrent).takeTokens(header.getProver(), 1 + header.getBodyLength() / TOKEN_BYTES);
    }

    private RateLimiter selectLimiter(BundleHeader header, boolean isCurrent) {
        return header.isExpiring() ? expiringLimiter : isCurrent ? currentLimiter : aheadLimiter;
    }

    boolean hasFreeMemory(BundleHeader header) {
        return getUsedBytes() + header.getBodyLength() <= capacityBytes;
    }

    /** Returns false, and changes nothing, if the bundle does not fit. */
    synchronized boolean reserveMemory(BundleHeader header) {
        int length = header.getBodyLength();
        if (header.isExpiring()) {
            boolean hasCapacity = hasFreeMemory(header);
            expiringBytes += hasCapacity ? length : 0;
            return hasCapacity;
        }
        if (isOversized(header)) {
            return false;
        }
        addBytes(length);
        return true;
    }

    /** Returns whether a main bundle with {@code header} does not fit beside the others. */
    synchronized boolean isOversized(BundleHeader header) {
        int length = header.getBodyLength();
        return usedBytes + length > capacityBytes
                || (length > LARGE_BYTES && largeBytes + length > capacityBytes / LARGE_CAPACITY_DIVISOR);
    }

    synchronized void releaseMemory(BundleHeader header) {
        if (header.isExpiring()) {
            expiringBytes -= header.getBodyLength();
        } else {
            addBytes(-header.getBodyLength());
        }
    }

    boolean isOverCapacity() {
        return getUsedBytes() > capacityBytes;
    }

    private void addBytes(int delta) {
        usedBytes += delta;
        largeBytes += Math.abs(delta) > LARGE_BYTES ? delta : 0;
    }

    synchronized long getUsedBytes() {
        return usedBytes + expiringBytes;
    }

    void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }
}
