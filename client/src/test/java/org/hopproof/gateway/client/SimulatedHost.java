package org.hopproof.gateway.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.Repeater.HostState;
import org.jspecify.annotations.Nullable;

/**
 * A host and the {@link StreamClient} before it, on a clock of milliseconds. An update is a path of one ASN. A decided result
 * names that ASN, and cites as its epoch the number of policy changes that the host has seen.
 */
final class SimulatedHost implements Repeater.Host {
    static final int TIMEOUT_MILLIS = 2_000;

    private record Event(long dueMillis, Runnable action) {}

    private record Request(long tag, long sentMillis) {}

    /** By route id, the ASN. */
    final Map<Long, Integer> watchedRoutes = new HashMap<>();

    HostState state = HostState.SERVING;
    HostLoad load = HostLoad.NORMAL;
    boolean isPaused;
    int delayMillis = 5;

    /** The cause of each new result; NONE for a decided one. */
    Reason reason = Reason.NONE;

    /** Whether the client refuses new requests for its unsent bytes. */
    boolean isSendQueueFull;

    int requestCount;
    private final int index;
    private final Supplier<Repeater> repeater;
    private final LongSupplier clock;
    private final Queue<Runnable> ownResults = new ArrayDeque<>();
    private final Queue<Event> inbound = new ArrayDeque<>();
    private final Queue<Event> outbound = new ArrayDeque<>();
    private final Map<Integer, Request> pendingRequests = new LinkedHashMap<>();
    private final Map<Long, Result> sentResults = new HashMap<>();
    private int epoch;

    SimulatedHost(int index, Supplier<Repeater> repeater, LongSupplier clock) {
        this.index = index;
        this.repeater = repeater;
        this.clock = clock;
    }

    @Override
    public HostState getState() {
        return state;
    }

    @Override
    public HostLoad getLoad() {
        return load;
    }

    @Override
    public void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int start, int end) {
        if (state == HostState.DOWN || isSendQueueFull) {
            if (isAnnounce) {
                withdraw(routeId);
            }
            Reason cause = state == HostState.DOWN ? Reason.UNREACHABLE : Reason.OVERLOADED;
            ownResults.add(
                    () -> repeater.get().handleResult(index, tag, Result.refuse(cause, "refused by the client")));
            return;
        }
        Update update = new Update();
        UpdateCodec.readUpdate(bytes, start, end, update);
        int requestId = requestCount++;
        pendingRequests.put(requestId, new Request(tag, clock.getAsLong()));
        addEvent(inbound, () -> {
            Result result = createResult(update.path[0]);
            if (isAnnounce) {
                watchedRoutes.put(routeId, update.path[0]);
                sentResults.put(routeId, result);
            }
            addEvent(outbound, () -> receiveResult(requestId, isAnnounce ? routeId : null, result));
        });
    }

    private void receiveResult(int requestId, @Nullable Long routeId, Result result) {
        Request request = pendingRequests.remove(requestId);
        if (request != null) {
            repeater.get().handleResult(index, request.tag, result);
        } else if (routeId != null) {
            repeater.get().handleChange(index, routeId, result);
        }
    }

    @Override
    public void withdraw(long routeId) {
        if (state != HostState.DOWN) {
            addEvent(inbound, () -> watchedRoutes.remove(routeId));
        }
    }

    private void addEvent(Queue<Event> queue, Runnable action) {
        queue.add(new Event(clock.getAsLong() + delayMillis, action));
    }

    private Result createResult(int asn) {
        if (reason == Reason.OVERLOADED) {
            return Result.refuse(reason, null);
        }
        Result result = new Result();
        result.reset(1);
        result.verdict = reason == Reason.NONE ? Verdict.VALID : Verdict.UNKNOWN;
        result.reason = reason;
        result.asns[0] = asn;
        result.epochs[0] = epoch;
        return result;
    }

    /** Pushes each watched route whose result is outdated. */
    void refreshRoutes(int currentEpoch) {
        if (isPaused || reason != Reason.NONE) {
            return;
        }
        epoch = currentEpoch;
        watchedRoutes.forEach((routeId, asn) -> {
            Result sent = requireNonNull(sentResults.get(routeId));
            if (sent.verdict != Verdict.VALID || sent.epochs[0] != epoch) {
                Result result = createResult(asn);
                sentResults.put(routeId, result);
                addEvent(outbound, () -> repeater.get().handleChange(index, routeId, result));
            }
        });
    }

    private void deliverOwnResults() {
        for (int count = ownResults.size(); count > 0; count--) {
            ownResults.remove().run();
        }
    }

    void runDueEvents() {
        deliverOwnResults();
        long nowMillis = clock.getAsLong();
        for (Queue<Event> queue : List.of(inbound, outbound)) {
            while (!isPaused && !queue.isEmpty() && queue.element().dueMillis <= nowMillis) {
                queue.remove().action.run();
            }
        }
        refuseRequests(nowMillis - TIMEOUT_MILLIS, Reason.TIMEOUT);
    }

    private void refuseRequests(long lastSentMillis, Reason cause) {
        while (!pendingRequests.isEmpty()) {
            Map.Entry<Integer, Request> oldest =
                    pendingRequests.entrySet().iterator().next();
            if (oldest.getValue().sentMillis > lastSentMillis) {
                return;
            }
            receiveResult(oldest.getKey(), null, Result.refuse(cause, "no result"));
        }
    }

    void setState(HostState newState) {
        boolean isLost = newState == HostState.DOWN && state != HostState.DOWN;
        state = newState;
        if (isLost) {
            deliverOwnResults();
            inbound.clear();
            outbound.clear();
            watchedRoutes.clear();
            refuseRequests(Long.MAX_VALUE, Reason.UNREACHABLE);
            repeater.get().handleLoss(index);
        }
        repeater.get().startScan();
    }
}
