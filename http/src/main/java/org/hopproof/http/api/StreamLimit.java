package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.hopproof.core.path.Asn;

/** Limits how many streams of one kind each network has open. Thread-safe. */
final class StreamLimit {
    private final int maxCount;
    private final String pluralName;
    private final Map<Integer, Semaphore> permitsByAsn = new ConcurrentHashMap<>();

    StreamLimit(int maxCount, String pluralName) {
        this.maxCount = maxCount;
        this.pluralName = pluralName;
    }

    /** Returns the action that releases the permit. */
    Runnable acquirePermit(int asn) throws ApiException {
        Semaphore permits = permitsByAsn.computeIfAbsent(asn, ignored -> new Semaphore(maxCount));
        if (!permits.tryAcquire()) {
            throw new ApiException(
                    HttpResponseStatus.TOO_MANY_REQUESTS,
                    Asn.format(asn) + " has reached the limit of " + maxCount + " " + pluralName + " at a time");
        }
        return permits::release;
    }
}
