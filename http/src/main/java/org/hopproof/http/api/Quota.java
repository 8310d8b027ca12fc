package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.Semaphore;
import org.hopproof.core.Labels;
import org.hopproof.prover.store.Access;

/**
 * The requests and the memory that all clients with one kind of credential may hold on a host. Routers, operators
 * and scrapers have a quota each, so that none can exhaust another's. Thread-safe.
 */
final class Quota {
    /** All quotas together stay below {@link ConnectionTable#MAX_CONNECTION_COUNT}. */
    static final int MAX_REQUEST_COUNT = 448;

    /** The part of a reservation that is not charged, so that a small request succeeds when the quota is exhausted. */
    static final int UNCHARGED_BYTES = 64 << 10;

    private static final int MAX_BYTES =
            (int) Math.max(32 << 20, Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8));

    private final String credentialName;
    private final int maxRequestCount;
    private final int maxBytes;
    private final Semaphore requestPermits;
    private final Semaphore bytePermits;

    /** The memory of one buffer. It starts empty. Thread-safe. */
    final class Reservation {
        private int chargedBytes;

        /** Returns false, and keeps the present size, if the quota does not have {@code byteCount} bytes. */
        synchronized boolean tryResize(long byteCount) {
            int deltaBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(0, byteCount - UNCHARGED_BYTES)) - chargedBytes;
            if (deltaBytes > 0 && !bytePermits.tryAcquire(deltaBytes)) {
                return false;
            }
            bytePermits.release(Math.max(0, -deltaBytes));
            chargedBytes += deltaBytes;
            return true;
        }

        void resize(long byteCount) throws ApiException {
            if (!tryResize(byteCount)) {
                throw new ApiException(
                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                        "requests with the " + credentialName + " credential hold the limit of " + (maxBytes >> 20)
                                + " MiB on this host; retry later");
            }
        }

        void release() {
            tryResize(0);
        }
    }

    Quota(Access access) {
        this(Labels.format(access), MAX_REQUEST_COUNT, MAX_BYTES);
    }

    private Quota(String credentialName, int maxRequestCount, int maxBytes) {
        this.credentialName = credentialName;
        this.maxRequestCount = maxRequestCount;
        this.maxBytes = maxBytes;
        requestPermits = new Semaphore(maxRequestCount);
        bytePermits = new Semaphore(maxBytes);
    }

    static Quota createForMetrics() {
        return new Quota("metrics", 16, 8 << 20);
    }

    Reservation createReservation() {
        return new Reservation();
    }

    void acquireRequest() throws ApiException {
        if (!requestPermits.tryAcquire()) {
            throw new ApiException(
                    HttpResponseStatus.TOO_MANY_REQUESTS,
                    "this host is serving its limit of " + maxRequestCount + " requests with the " + credentialName
                            + " credential; retry later");
        }
    }

    void releaseRequest() {
        requestPermits.release();
    }
}
