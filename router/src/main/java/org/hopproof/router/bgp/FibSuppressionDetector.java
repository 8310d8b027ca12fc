package org.hopproof.router.bgp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * Detects FRR's "bgp suppress-fib-pending". With it FRR sends no update for a prefix once it has selected its rejection,
 * so the rejection would outlast its leak. The node probes by changing one such rejection, which FRR otherwise sends
 * back; FRR 8 also sends back the first version. A missing echo only causes a route refresh, since a slow router looks
 * the same. The proof is that the refresh omits the leak without withdrawing it.
 *
 * <p>Time is counted in the router's KEEPALIVE messages. Not thread-safe.
 */
final class FibSuppressionDetector {
    static final int PROBE_DELAY_KEEPALIVES = 3;
    static final int FIRST_TIMEOUT_KEEPALIVES = 10;

    /** Each refresh multiplies the timeout by this, which spares a slow router and one that echoes no rejection. */
    static final int BACKOFF_FACTOR = 16;

    /** The {@link #keepaliveCount} at which each route's rejection left its prefix without a route, oldest first. */
    private final Int2LongLinkedOpenHashMap startCountsByIndex = new Int2LongLinkedOpenHashMap();

    /** Whether the first route has been probed. */
    private boolean isProbing;

    private long keepaliveCount;
    private long probeStartCount;
    private long timeoutKeepalives = FIRST_TIMEOUT_KEEPALIVES;
    private boolean isDetected;

    boolean isDetected() {
        return isDetected;
    }

    void addRoute(int index) {
        startCountsByIndex.putIfAbsent(index, keepaliveCount);
    }

    void removeRoute(int index) {
        if (!startCountsByIndex.isEmpty()) {
            isProbing &= index != startCountsByIndex.firstIntKey();
            startCountsByIndex.remove(index);
        }
    }

    void clearRoutes() {
        startCountsByIndex.clear();
        isProbing = false;
    }

    /** Handles a relayed rejection of the prefix of {@code index}. A probe's echo clears every earlier rejection too. */
    void onEcho(int index) {
        if (isProbing && index == startCountsByIndex.firstIntKey()) {
            isProbing = false;
            startCountsByIndex.values().removeIf((long startCount) -> startCount < probeStartCount);
        }
    }

    void countKeepalive() {
        keepaliveCount++;
    }

    /** Returns the index of a route whose rejection the caller must now change, or {@code ABSENT}. */
    int startProbe() {
        if (isProbing
                || startCountsByIndex.isEmpty()
                || keepaliveCount - startCountsByIndex.get(startCountsByIndex.firstIntKey()) < PROBE_DELAY_KEEPALIVES) {
            return ABSENT;
        }
        isProbing = true;
        probeStartCount = keepaliveCount;
        return startCountsByIndex.firstIntKey();
    }

    /** Returns the index of a probed route whose family now needs a route refresh, or {@code ABSENT}. */
    int pollOverdueProbe() {
        if (!isProbing || keepaliveCount - probeStartCount < timeoutKeepalives) {
            return ABSENT;
        }
        timeoutKeepalives *= BACKOFF_FACTOR;
        return startCountsByIndex.firstIntKey();
    }

    /** Returns whether the omission of the route at {@code index} from a refresh is the first proof. */
    boolean detectOmission(int index) {
        boolean isFirstProof = !isDetected && startCountsByIndex.containsKey(index);
        isDetected |= isFirstProof;
        return isFirstProof;
    }
}
