package org.hopproof.gateway.client;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.verdict.Result;
import org.jspecify.annotations.Nullable;

/**
 * A session's requests without a result, with their updates. The objects are reused, the latest first, so that they stay in
 * the processor's cache. Not thread-safe.
 */
final class RetainedRequests {
    enum Kind {
        VERIFY,
        ANNOUNCE,
        /** The client's own announcement of a watched route at another host. */
        MOVE
    }

    /** A mask has one bit for each host. */
    static final class Request {
        /** What the hosts get as a tag: the index in the lower half, and above it the number of earlier uses. */
        long id;

        Kind kind = Kind.VERIFY;
        long tag;
        long routeId;
        int slot;
        int sentTick;
        int firstHost;
        int sentMask;
        int pendingMask;
        int watchingMask;
        byte[] update = {};
        int length;

        /** The best inconclusive result so far, from {@link #heldHost}. */
        @Nullable
        Result heldResult;

        int heldHost;

        /** The leak of this request's path that {@link #leakHost} has proven or holds. */
        @Nullable
        KnownLeak leak;

        int leakHost;

        /** The neighbors in a {@link Timeline}, or the request itself. */
        private Request previous = this;

        private Request next = this;

        private void unlink() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }
    }

    /** Requests in the order in which they were sent. A request is in at most one. */
    static final class Timeline {
        private final Request sentinel = new Request();

        void addRequest(Request request) {
            request.previous = sentinel.previous;
            request.next = sentinel;
            sentinel.previous.next = request;
            sentinel.previous = request;
        }

        boolean isEmpty() {
            return sentinel.next.equals(sentinel);
        }

        /** Removes and returns the first request if it was sent during {@code tick} or earlier. */
        @Nullable
        Request pollRequest(int tick) {
            Request first = sentinel.next;
            if (isEmpty() || first.sentTick - tick > 0) {
                return null;
            }
            first.unlink();
            return first;
        }
    }

    private final List<Request> requests = new ArrayList<>();
    private final List<Request> freeRequests = new ArrayList<>();

    /** Copies the update from {@code start} to {@code end}. */
    Request addRequest(Kind kind, long routeId, byte[] bytes, int start, int end) {
        Request request;
        if (freeRequests.isEmpty()) {
            request = new Request();
            request.id = requests.size();
            requests.add(request);
        } else {
            request = freeRequests.remove(freeRequests.size() - 1);
        }
        request.kind = kind;
        request.routeId = routeId;
        request.length = end - start;
        if (request.update.length < request.length) {
            request.update = new byte[request.length + request.length / 2];
        }
        System.arraycopy(bytes, start, request.update, 0, request.length);
        return request;
    }

    int getIndexLimit() {
        return requests.size();
    }

    /** An unused request has an empty {@link Request#sentMask}. */
    Request getRequest(int index) {
        return requests.get(index);
    }

    /** Returns null once the request has been removed. */
    @Nullable
    Request findRequest(long id) {
        Request request = requests.get((int) id);
        return request.id == id ? request : null;
    }

    void removeRequest(Request request) {
        request.unlink();
        request.id += 1L << Integer.SIZE;
        request.sentMask = 0;
        request.pendingMask = 0;
        request.watchingMask = 0;
        request.heldResult = null;
        request.leak = null;
        freeRequests.add(request);
    }
}
