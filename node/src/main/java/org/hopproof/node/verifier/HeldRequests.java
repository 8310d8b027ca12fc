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

        void releaseHeld(long handle, HostLink link);
    }

    private final Map<HostLink, LongArrayFIFOQueue> queues = new LinkedHashMap<>();

    boolean isEmpty() {
        return queues.isEmpty();
    }

    /** Returns whether a new request must wait for {@code link}. */
    boolean mustHold(HostLink link, int nowMillis) {
        return link.isCongested(nowMillis) || (!queues.isEmpty() && queues.containsKey(link));
    }

    void addRequest(HostLink link, long handle) {
        queues.computeIfAbsent(link, unused -> new LongArrayFIFOQueue()).enqueue(handle);
    }

    /** Releases the oldest requests of each link until its window is full. */
    void releaseRequests(int nowMillis, Listener listener) {
        // A copy of the keys, because a result's listener may submit a request that is held.
        for (HostLink link : queues.keySet().toArray(HostLink[]::new)) {
            LongArrayFIFOQueue queue = Objects.requireNonNull(queues.get(link));
            while (!queue.isEmpty() && !link.isCongested(nowMillis)) {
                listener.releaseHeld(queue.dequeueLong(), link);
            }
            if (queue.isEmpty()) {
                queues.remove(link);
            }
        }
    }
}
