package org.hopproof.relay;

import java.util.Arrays;
import java.util.stream.Stream;
import org.hopproof.relay.link.ConnectBackoff;
import org.hopproof.relay.link.Link;
import org.jspecify.annotations.Nullable;

/** The links to one other relay. Either end may have opened each, and each carries both directions. Thread-safe. */
final class PeerRelay {
    static final int MAX_LINK_COUNT = 64;

    private volatile Link[] links = new Link[0];
    private boolean isConnecting;
    private final ConnectBackoff backoff = new ConnectBackoff();

    /** Returns the same link for the same {@code selector} while the links do not change, or null if there is none. */
    @Nullable
    Link selectLink(int selector) {
        Link[] current = links;
        return current.length == 0 ? null : current[Math.floorMod(selector, current.length)];
    }

    /** Returns whether the caller must open a link now, and then call {@link #endConnect}. */
    synchronized boolean beginConnect(int expectedCount, long nowNanos) {
        if (isConnecting || links.length >= expectedCount || !backoff.isDue(nowNanos)) {
            return false;
        }
        isConnecting = true;
        return true;
    }

    synchronized void endConnect(long nowNanos, int relayCount) {
        isConnecting = false;
        backoff.recordAttempt(nowNanos, relayCount);
    }

    /** Returns false if there are {@link #MAX_LINK_COUNT} links already. */
    synchronized boolean addLink(Link link) {
        if (links.length == MAX_LINK_COUNT) {
            return false;
        }
        links = Stream.concat(Arrays.stream(links), Stream.of(link)).toArray(Link[]::new);
        return true;
    }

    synchronized void removeLink(Link link) {
        links = Arrays.stream(links).filter(other -> !other.equals(link)).toArray(Link[]::new);
    }
}
