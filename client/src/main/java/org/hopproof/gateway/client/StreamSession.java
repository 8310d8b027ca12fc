package org.hopproof.gateway.client;

import java.util.concurrent.CompletableFuture;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/**
 * One network's requests and watched routes on a {@link StreamClient}. Every method but {@link #whenOpen} must be
 * called on the client's event loop. Requests may be sent before the session is open. The update is not retained.
 */
public final class StreamSession {
    final int id;
    final StreamListener listener;
    final @Nullable RouteSource routeSource;
    final SendWindow window;
    final CompletableFuture<Void> opened = new CompletableFuture<>();
    final OutdatedRoutes outdatedRoutes = new OutdatedRoutes();

    /** Null if the listener applies the stale mark itself, or never gets one. */
    final @Nullable MarkedRoutes markedRoutes;

    /** The first request after the stale mark was last cleared. */
    int firstUnmarkedRequestId;

    /** The result of every request once the session is closed or denied. */
    @Nullable
    Result refusal;

    /** Null while the client has deferred no route. */
    @Nullable
    DeferredRoutes deferredRoutes;

    /** The highest that has been announced or withdrawn. */
    long maxRouteId = Long.MIN_VALUE;

    boolean isAccepted;
    boolean isWarm;
    private final StreamClient client;

    /** Each of the node's threads sets and clears a mark of its own. */
    private int staleMarkCount;

    StreamSession(StreamClient client, int id, StreamListener listener, boolean appliesStaleMark) {
        this.client = client;
        this.id = id;
        this.listener = listener;
        routeSource = listener instanceof RouteSource source ? source : null;
        window = new SendWindow(client.floodDetector);
        markedRoutes = appliesStaleMark ? new MarkedRoutes(listener) : null;
    }

    /** Precedes each announcement or withdrawal of {@code routeId} that is sent at once. */
    void recordReplacement(long routeId, boolean isAnnounce) {
        if (deferredRoutes != null) {
            deferredRoutes.removeRoute(routeId);
        }
        recordRoute(routeId, isAnnounce);
    }

    /** Follows each announcement or withdrawal of {@code routeId} that is sent or deferred. */
    void recordRoute(long routeId, boolean isAnnounce) {
        maxRouteId = Math.max(maxRouteId, routeId);
        if (markedRoutes != null) {
            markedRoutes.setWatched(routeId, isAnnounce);
        }
    }

    void recordTimeout(long routeId, int requestId) {
        outdatedRoutes.recordTimeout(routeId, requestId);
        if (markedRoutes != null) {
            markedRoutes.forgetVerdict(routeId);
        }
    }

    /** Returns what the listener gets for the node's {@code result} of {@code routeId}. */
    Result applyStaleMark(long routeId, Result result) {
        return markedRoutes == null ? result : markedRoutes.applyMark(routeId, result);
    }

    void countStaleMark(boolean isSet) {
        staleMarkCount += isSet ? 1 : -1;
        if (staleMarkCount != (isSet ? 1 : 0)) {
            return;
        }
        if (markedRoutes == null) {
            listener.onStaleMark(isSet);
        } else {
            markedRoutes.setMark(isSet);
        }
    }

    /** Completes when the node accepts the credential; fails with an IOException if it is denied or unreachable. */
    public CompletableFuture<Void> whenOpen() {
        return opened;
    }

    /** Returns whether the node has accepted the session, and neither it nor its connection has ended. */
    public boolean isOpen() {
        return isAccepted && refusal == null && !client.isClosed();
    }

    /** Returns whether the network's verifier had asked any question when the node accepted the session. */
    public boolean isWarm() {
        return isWarm;
    }

    /** Verifies one path. With {@code withEvidence} the result carries its proofs. */
    public void verify(long tag, Update update, boolean withEvidence) {
        client.sendRequest(this, Frames.VERIFY, tag, 0, update, withEvidence);
    }

    /** Verifies a route and watches it, replacing any route with the same {@code routeId}. */
    public void announce(long tag, long routeId, Update update) {
        client.sendRequest(this, Frames.ANNOUNCE, tag, routeId, update, false);
    }

    /**
     * Like {@link #verify} or {@link #announce}, for an update that {@link UpdateCodec} has written to {@code bytes},
     * from {@code startOffset} to {@code endOffset}.
     */
    public void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int startOffset, int endOffset) {
        client.sendEncoded(
                this, isAnnounce ? Frames.ANNOUNCE : Frames.VERIFY, tag, routeId, bytes, startOffset, endOffset);
    }

    public void withdraw(long routeId) {
        client.sendWithdraw(this, routeId);
    }

    /** Drops the watched routes. Requests without a result are refused, during this call. */
    public void close() {
        client.closeSession(this);
    }
}
