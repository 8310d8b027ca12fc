package org.hopproof.node.verifier;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.hopproof.node.transport.HostLink;

/**
 * The handles of requests that wait for room in a link's window, in arrival order for each link. Waiting here, and not
 * in the prover's socket, keeps the second round of questions fast and lets a request be refused before it costs the
 * prover anything. A slow host holds only the requests that need it. Confined to one event loop.
 */
final class HeldRequests {
    interface Listener {

        /** The request should ask its questions only if it has more than {@code requiredMillis} left. */
        void releaseHeld(long handle, int requiredMillis);
    }

    /** A queue that has not been empty for this long is an overload and no burst. */
    private static final int OVERLOAD_MILLIS = 1_000;

    /** In a burst, a request asks if one answer can arrive in time. In an overload, a second round must fit too. */
    private static final int OVERLOAD_MARGIN_MILLIS = 70;

    private record LinkQueue(LongArrayFIFOQueue handles, int startMillis) {}

    private final Map<HostLink, LinkQueue> queues = new LinkedHashMap<>();

    boolean isEmpty() {
        return queues.isEmpty();
    }

    /** Returns whether a new request must wait for {@code link}. */
    boolean mustHold(HostLink link, int nowMillis) {
        return link.isCongested(nowMillis) || (!queues.isEmpty() && queues.containsKey(link));
    }

    void addRequest(HostLink link, long handle, int nowMillis) {
        queues.computeIfAbsent(link, unused -> new LinkQueue(new LongArrayFIFOQueue(), nowMillis))
                .handles()
                .enqueue(handle);
    }

    /** Releases the oldest requests of each link until its window is full. */
    void releaseRequests(int nowMillis, Listener listener) {
        // A copy of the keys, because a result's listener may submit a request that is held.
        for (HostLink link : queues.keySet().toArray(HostLink[]::new)) {
            LinkQueue queue = Objects.requireNonNull(queues.get(link));
            int requiredMillis = link.getDelayMillis(nowMillis)
                    + (nowMillis - queue.startMillis() > OVERLOAD_MILLIS ? OVERLOAD_MARGIN_MILLIS : 0);
            while (!queue.handles().isEmpty() && !link.isCongested(nowMillis)) {
                listener.releaseHeld(queue.handles().dequeueLong(), requiredMillis);
            }
            if (queue.handles().isEmpty()) {
                queues.remove(link);
            }
        }
    }
}
