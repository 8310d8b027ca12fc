package org.hopproof.gateway.client;

import static org.hopproof.gateway.client.RouteOwners.NONE;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.RetainedRequests.Kind;
import org.hopproof.gateway.client.RetainedRequests.Request;
import org.hopproof.gateway.client.RetainedRequests.Timeline;
import org.jspecify.annotations.Nullable;

/*
 *            overdue, or an inconclusive result; within the budget
 *   SENT  ----------------------------------------------------------->  REPEATED
 *     | a conclusive result, or any that cannot be repeated               | a conclusive result, both results,
 *     v                                                                   v or the deadline with one
 *   COMPLETED: the host of that result owns the route, and the other gets a withdrawal
 *
 * A route has at most one owner and one pending request. Only the owner's changes reach the listener. A host keeps the frames
 * of a route in order, so whatever it sends between an announcement and its result is about an earlier route, and is dropped.
 * A route whose owner is lost, or does not serve while another host does, is moved: it is announced again, and the result is a
 * change.
 *
 * A leak stays at a connected host until that host ends it, or another host proves or refutes it. Any other result of another
 * host only lacks information, and is ignored. So is a timeout or an overload of the first host, whose refusal holds the leak.
 *
 * The listener may call the session, so each call to it comes after the change of state. No host answers during a call to it.
 */
/** The state machine of a session on several hosts. It reads no clock and does no I/O. Not thread-safe. */
final class Repeater {
    /** In ascending order of preference. */
    enum HostState {
        DOWN,
        OPEN,
        SERVING
    }

    /** A session on one host, with the contract of {@link StreamSession}. */
    interface Host {
        HostState getState();

        HostLoad getLoad();

        void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int start, int end);

        void withdraw(long routeId);
    }

    /** 50 to 60 ms. A healthy host is rarely slower, and the other one has time for several rounds of questions. */
    static final int OVERDUE_TICKS = 6;

    /** The second chance of a repetition, for a request whose host stalled only after it was sent. */
    private static final int LATE_TICKS = 2 * OVERDUE_TICKS - 1;

    /** From this age on a request is not repeated, and its inconclusive result waits for no better one. */
    static final int DEADLINE_TICKS = 18;

    /** A node may close a connection 28 s after a change to end its verdicts, which leaves them 2 s. */
    static final int GRACE_TICKS = 100;

    /** The other host becomes the preferred one if it wins a larger share of the requests than the budget can repeat. */
    private static final int WIN_SCORE = RepeatBudget.REQUESTS_PER_REPETITION;

    private static final int SWITCH_SCORE = 4 * WIN_SCORE;

    private static final int MAX_SCANNED_SLOTS = 16_384;

    /** The moves in a tick after a request of this session was overdue or refused. */
    private static final int CONGESTED_MOVE_COUNT = 4;

    /** The wait before a leak that another host has neither proven nor refuted is moved again. */
    private static final int LEAK_MOVE_RETRY_TICKS = 100;

    private static final Result LOST =
            Result.refuse(Reason.UNREACHABLE, "the connection to the host that had the route has ended");

    /** Belongs to the {@link FailoverScheduler}. */
    boolean isActive;

    private final Host[] hosts;
    private final FailoverListener listener;
    private final FailoverScheduler scheduler;
    private final RepeatBudget budget = new RepeatBudget();

    /** Of the preferred host. */
    private final StallDetector stall = new StallDetector();

    private final RetainedRequests requests = new RetainedRequests();
    private final Timeline recentRequests = new Timeline();
    private final Timeline overdueRequests = new Timeline();
    private final Timeline lateRequests = new Timeline();
    private final RouteOwners routes = new RouteOwners();

    /** By host, the owner that stands for its present connection: the host's index, plus the number of hosts for each loss. */
    private final int[] currentOwners;

    private int preferredHost;
    private int switchScore;

    private int scanSlot;
    private int scanLimit;
    private int remainingScanCount;
    private int remainingGraceTicks;
    private int remainingRetryTicks;
    private boolean isCongested;

    Repeater(List<? extends Host> hosts, FailoverListener listener, FailoverScheduler scheduler) {
        this.hosts = hosts.toArray(Host[]::new);
        this.listener = listener;
        this.scheduler = scheduler;
        currentOwners = IntStream.range(0, hosts.size()).toArray();
    }

    void sendEncoded(boolean isAnnounce, long tag, long routeId, byte[] bytes, int start, int end) {
        budget.recordRequest(scheduler.tick);
        int slot = isAnnounce ? routes.findOrAddSlot(routeId) : NONE;
        Request request = requests.addRequest(isAnnounce ? Kind.ANNOUNCE : Kind.VERIFY, routeId, bytes, start, end);
        if (isAnnounce) {
            inheritLeak(request, slot);
        }
        int host = request.leak == null ? selectHost() : request.leakHost;
        request.tag = tag;
        request.sentTick = scheduler.tick;
        request.firstHost = host;
        recentRequests.addRequest(request);
        scheduler.activateRepeater(this);
        if (isAnnounce) {
            request.slot = slot;
            supersedeRequest(slot);
            releaseRoute(slot, host);
            routes.requestIndices[slot] = (int) request.id;
        }
        sendRequest(request, host);
    }

    /** Moves the leak of {@code slot} to {@code request} if that repeats it. Only the host that has a leak can keep it. */
    private void inheritLeak(Request request, int slot) {
        Request previous = findRequest(slot);
        boolean isPending = previous != null && previous.kind == Kind.ANNOUNCE;
        KnownLeak leak = previous != null && isPending ? previous.leak : routes.findLeak(slot);
        if (leak == null) {
            return;
        }
        routes.setLeak(slot, null);
        int host = previous != null && isPending ? previous.leakHost : findOwnerHost(slot);
        if (host != NONE && hosts[host].getState() != HostState.DOWN && leak.isRepeatedBy(decodeUpdate(request))) {
            request.leak = leak;
            request.leakHost = host;
        }
    }

    private static Update decodeUpdate(Request request) {
        Update update = new Update();
        return UpdateCodec.readUpdate(request.update, 0, request.length, update) == null ? update : new Update();
    }

    void withdraw(long routeId) {
        int slot = routes.findSlot(routeId);
        if (slot != NONE) {
            supersedeRequest(slot);
            releaseRoute(slot, NONE);
            routes.removeSlot(slot);
        }
    }

    private @Nullable Request findRequest(int slot) {
        return routes.requestIndices[slot] == NONE ? null : requests.getRequest(routes.requestIndices[slot]);
    }

    private void supersedeRequest(int slot) {
        Request request = findRequest(slot);
        if (request != null && request.kind != Kind.MOVE) {
            scheduler.ownResults.addResult(listener, request.tag, StreamClient.SUPERSEDED);
        }
    }

    /** Removes the route's owner and request, and withdraws it from each host but {@code keptHost}. */
    private void releaseRoute(int slot, int keptHost) {
        int ownerHost = findOwnerHost(slot);
        int hostMask = ownerHost == NONE ? 0 : 1 << ownerHost;
        Request request = findRequest(slot);
        if (request != null) {
            hostMask |= request.sentMask;
            removeRequest(request);
        }
        routes.owners[slot] = NONE;
        for (int host = 0; hostMask >> host != 0; host++) {
            if (host != keptHost && hasBit(hostMask, host)) {
                hosts[host].withdraw(routes.routeIds[slot]);
            }
        }
    }

    private void removeRequest(Request request) {
        scheduler.pendingMoveCount -= request.kind == Kind.MOVE ? 1 : 0;
        if (request.kind != Kind.VERIFY) {
            routes.requestIndices[request.slot] = NONE;
        }
        requests.removeRequest(request);
    }

    private int findOwnerHost(int slot) {
        int owner = routes.owners[slot];
        return owner >= 0 && currentOwners[owner % hosts.length] == owner ? owner % hosts.length : NONE;
    }

    private static boolean hasBit(int mask, int host) {
        return (mask >> host & 1) != 0;
    }

    private int selectHost() {
        HostState state = hosts[preferredHost].getState();
        if (state != HostState.SERVING) {
            int other = findOtherHost(1 << preferredHost);
            if (other != NONE && hosts[other].getState().compareTo(state) > 0) {
                switchHost(other);
            }
        }
        return preferredHost;
    }

    /** Returns the best host outside {@code excludedMask} that is not down, or NONE. */
    private int findOtherHost(int excludedMask) {
        int best = NONE;
        HostState bestState = HostState.DOWN;
        for (int step = 0; step < hosts.length; step++) {
            int host = (preferredHost + step) % hosts.length;
            HostState state = hasBit(excludedMask, host) ? HostState.DOWN : hosts[host].getState();
            if (state.compareTo(bestState) > 0) {
                best = host;
                bestState = state;
            }
        }
        return best;
    }

    private void switchHost(int host) {
        preferredHost = host;
        switchScore = 0;
        stall.clear();
        scheduler.switchCount++;
    }

    private void sendRequest(Request request, int host) {
        request.sentMask |= 1 << host;
        request.pendingMask |= 1 << host;
        hosts[host].sendEncoded(
                request.kind != Kind.VERIFY, request.id, request.routeId, request.update, 0, request.length);
    }

    /** Returns the host at which {@code request} may be repeated now, or NONE. */
    private int takeRepetition(Request request) {
        int host = Integer.bitCount(request.sentMask) == 1 && getAgeTicks(request) < DEADLINE_TICKS
                ? findOtherHost(request.sentMask)
                : NONE;
        // The requests at a host that the session has left get no further help from a switch.
        boolean acceptsBacklog = stall.isStalled() || host == preferredHost;
        if (host == NONE || !mayRelieve(host, acceptsBacklog) || !budget.takeRepetition(scheduler.tick)) {
            return NONE;
        }
        scheduler.repetitionCount++;
        return host;
    }

    /** Returns whether {@code host} may take work from another. That work meets a cold cache, and so costs up to three times as much. */
    private boolean mayRelieve(int host, boolean acceptsBacklog) {
        HostLoad maxLoad = acceptsBacklog ? HostLoad.BACKLOGGED : HostLoad.NORMAL;
        return hosts[host].getState() == HostState.SERVING
                && hosts[host].getLoad().compareTo(maxLoad) <= 0;
    }

    private int getAgeTicks(Request request) {
        return scheduler.tick - request.sentTick;
    }

    /** Takes the result of {@code host} for the tag that it was given. */
    void handleResult(int host, long id, Result result) {
        scheduler.ownResults.deliverResults();
        Request request = requests.findRequest(id);
        if (host == preferredHost && isConclusive(result)) {
            stall.recordConclusiveResult();
        } else if (host == preferredHost
                && result.reason != Reason.OVERLOADED
                && request != null
                && getAgeTicks(request) < OVERDUE_TICKS) {
            stall.recordFailure();
        }
        if (request != null) {
            Result kept = request.leak != null && host == request.leakHost ? holdLeak(result) : result;
            request.pendingMask &= ~(1 << host);
            request.watchingMask |= isWatched(kept) ? 1 << host : 0;
            advanceRequest(request, host, kept);
        }
    }

    /** Adds {@link Result#leakHeld} to a refusal from the host that has the leak, if its verdict still follows as a change. */
    private static Result holdLeak(Result result) {
        if (result.verdict != Verdict.REFUSED || !(isWatched(result) || result.reason == Reason.TIMEOUT)) {
            return result;
        }
        Result held = result.copy();
        held.leakHeld = true;
        return held;
    }

    void handleChange(int host, long routeId, Result result) {
        scheduler.ownResults.deliverResults();
        int slot = routes.findSlot(routeId);
        if (slot == NONE) {
            return;
        }
        if (routes.owners[slot] == currentOwners[host]) {
            routes.setLeak(slot, isLeak(result) ? updateLeak(slot, result) : null);
            listener.onVerdictChange(routeId, result);
        } else if (routes.requestIndices[slot] != NONE) {
            Request request = requests.getRequest(routes.requestIndices[slot]);
            if (hasBit(request.watchingMask, host)) {
                request.watchingMask &= isWatched(result) ? -1 : ~(1 << host);
                advanceRequest(request, host, result);
            }
        }
    }

    private KnownLeak updateLeak(int slot, Result result) {
        KnownLeak leak = routes.findLeak(slot);
        if (leak != null) {
            return leak.applyResult(result);
        }
        Update update = new Update();
        listener.readRoute(routes.routeIds[slot], update);
        return KnownLeak.create(update, result);
    }

    /** Returns whether a host that gives an announcement this result also sends its changes. */
    private static boolean isWatched(Result result) {
        return result.verdict != Verdict.REFUSED
                || result.leakHeld
                || (result.reason == Reason.OVERLOADED && result.detail == null);
    }

    /** Returns whether {@code result} is the client's own, for a host that has not answered. */
    private static boolean isUnanswered(Result result) {
        return result.verdict == Verdict.REFUSED
                && !result.leakHeld
                && (result.reason == Reason.UNREACHABLE || result.reason == Reason.TIMEOUT);
    }

    /** Returns whether another host would give the same result. */
    private static boolean isConclusive(Result result) {
        return switch (result.reason) {
            case UNREACHABLE, TIMEOUT, STALE_LOG, OVERLOADED -> false;
            default -> true;
        };
    }

    private static boolean isLeak(Result result) {
        return result.leakProven || result.leakHeld;
    }

    /** Orders inconclusive results by their use to a router. */
    private static int rankResult(Result result) {
        if (isLeak(result)) {
            return 3;
        }
        return isWatched(result) ? 2 : isUnanswered(result) ? 0 : 1;
    }

    private void advanceRequest(Request request, int host, Result result) {
        if (request.kind == Kind.MOVE) {
            completeMove(request, host, result);
            return;
        }
        KnownLeak otherLeak = host == request.leakHost ? null : request.leak;
        boolean isRefuted = otherLeak != null && otherLeak.isRefutedBy(result);
        if (otherLeak != null && !isRefuted && !(isConclusive(result) && isLeak(result))) {
            if (request.pendingMask == 0 && request.heldResult != null) {
                completeRequest(request, request.heldHost, request.heldResult);
            }
            return;
        }
        recordLeak(request, host, result);
        if (isConclusive(result) || isRefuted) {
            scoreResult(request, host);
            completeRequest(request, host, result);
            return;
        }
        isCongested |= result.reason == Reason.OVERLOADED;
        Result held = request.heldResult;
        boolean isBest = held == null || request.heldHost == host || rankResult(result) > rankResult(held);
        Result best = isBest || held == null ? result : held;
        request.heldHost = isBest ? host : request.heldHost;
        int nextHost = NONE;
        if (request.pendingMask == 0) {
            // What a failed host has not answered is no repetition, since it costs nothing twice.
            nextHost = isUnanswered(best) && hosts[host].getState() != HostState.SERVING
                    ? findOtherHost(request.sentMask)
                    : takeRepetition(request);
        }
        boolean mayWait = request.pendingMask != 0 && (getAgeTicks(request) < DEADLINE_TICKS || isUnanswered(best));
        if (nextHost == NONE && !mayWait) {
            completeRequest(request, request.heldHost, best);
            return;
        }
        request.heldResult = isBest ? result.copy() : held;
        if (nextHost != NONE) {
            sendRequest(request, nextHost);
        }
    }

    private static boolean replacesLeak(KnownLeak leak, Result result) {
        return isLeak(result) || leak.isRefutedBy(result);
    }

    /** A leak stays with its host until that host ends it, or the request is completed. */
    private static void recordLeak(Request request, int host, Result result) {
        KnownLeak leak = request.leak;
        if (isLeak(result) && (request.kind != Kind.VERIFY || !isConclusive(result))) {
            request.leakHost = host;
            request.leak = leak == null ? KnownLeak.create(decodeUpdate(request), result) : leak.applyResult(result);
        } else if (host == request.leakHost) {
            request.leak = null;
        }
    }

    private void scoreResult(Request request, int host) {
        if (request.firstHost != preferredHost) {
            return;
        }
        boolean isRepeated = request.sentMask != 1 << request.firstHost;
        boolean isPrompt = getAgeTicks(request) < OVERDUE_TICKS;
        int change = !isRepeated ? (isPrompt ? -1 : 0) : host != preferredHost ? WIN_SCORE : -WIN_SCORE;
        switchScore = Math.max(0, Math.min(SWITCH_SCORE, switchScore + change));
        if (change > 0 && switchScore == SWITCH_SCORE && isMuchBetter(host) && budget.takeSwitch(scheduler.tick)) {
            switchHost(host);
        }
    }

    /** A host that is only slow keeps its sessions, or those of equally loaded hosts would change places. */
    private boolean isMuchBetter(int host) {
        boolean hasStalled = stall.hasRecentStall();
        return (hasStalled || hosts[preferredHost].getLoad() == HostLoad.REFUSING) && mayRelieve(host, hasStalled);
    }

    private void completeRequest(Request request, int host, Result result) {
        long tag = request.tag;
        if (request.kind == Kind.VERIFY) {
            removeRequest(request);
        } else {
            settleRoute(request, host, result);
        }
        listener.onResult(tag, result);
    }

    /** A move that is refused, or tells less than the owner might, leaves the route as it is and is tried again. */
    private void completeMove(Request request, int host, Result result) {
        long routeId = request.routeId;
        KnownLeak leak = findOwnerHost(request.slot) == NONE ? null : routes.findLeak(request.slot);
        boolean mayReplace = result.verdict != Verdict.REFUSED
                && (isLeak(result)
                        || findOwnerHost(request.slot) == NONE
                        || (leak != null && leak.isRefutedBy(result)));
        if (!isConclusive(result) && !mayReplace) {
            removeRequest(request);
            hosts[host].withdraw(routeId);
            isCongested = true;
            startScan();
        } else if (leak != null && !replacesLeak(leak, result)) {
            removeRequest(request);
            hosts[host].withdraw(routeId);
            remainingRetryTicks = remainingRetryTicks == 0 ? LEAK_MOVE_RETRY_TICKS : remainingRetryTicks;
            scheduler.activateRepeater(this);
        } else {
            settleRoute(request, host, result);
            listener.onVerdictChange(routeId, result);
        }
    }

    private void settleRoute(Request request, int host, Result result) {
        int slot = request.slot;
        boolean isWatched = isWatched(result);
        KnownLeak leak = request.leak;
        routes.setLeak(
                slot,
                !isLeak(result)
                        ? null
                        : leak == null ? KnownLeak.create(decodeUpdate(request), result) : leak.applyResult(result));
        releaseRoute(slot, isWatched ? host : NONE);
        if (isWatched) {
            routes.owners[slot] = currentOwners[host];
        } else if (!isUnanswered(result)) {
            routes.removeSlot(slot);
            return;
        }
        if (!isWatched || hosts[host].getState() != HostState.SERVING) {
            startScan();
        }
    }

    /** Follows the results of all requests that were pending on the connection to {@code host}. */
    void handleLoss(int host) {
        scheduler.ownResults.deliverResults();
        currentOwners[host] += hosts.length;
        remainingGraceTicks = remainingGraceTicks == 0 ? GRACE_TICKS : remainingGraceTicks;
        for (int index = 0; index < requests.getIndexLimit(); index++) {
            Request request = requests.getRequest(index);
            request.watchingMask &= ~(1 << host);
            request.leak = request.leakHost == host ? null : request.leak;
            if (request.heldResult != null && request.heldHost == host) {
                request.heldResult = LOST;
            }
        }
        startScan();
    }

    /** Checks the owner of every route once more. Call it when the state of a host has changed. */
    void startScan() {
        scanLimit = routes.slotCount;
        remainingScanCount = scanLimit;
        scheduler.activateRepeater(this);
    }

    boolean hasWork() {
        return !recentRequests.isEmpty()
                || !overdueRequests.isEmpty()
                || !lateRequests.isEmpty()
                || remainingScanCount > 0
                || remainingRetryTicks > 0
                || remainingGraceTicks > 0;
    }

    void advanceTick() {
        scheduler.ownResults.deliverResults();
        stall.beginTick();
        for (Request request; (request = recentRequests.pollRequest(scheduler.tick - OVERDUE_TICKS)) != null; ) {
            overdueRequests.addRequest(request);
            if (request.firstHost == preferredHost) {
                stall.recordOverdueRequest();
            }
            isCongested = true;
            repeatRequest(request);
        }
        for (Request request; (request = overdueRequests.pollRequest(scheduler.tick - LATE_TICKS)) != null; ) {
            lateRequests.addRequest(request);
            repeatRequest(request);
        }
        for (Request request; (request = lateRequests.pollRequest(scheduler.tick - DEADLINE_TICKS)) != null; ) {
            if (request.heldResult != null && !isUnanswered(request.heldResult)) {
                completeRequest(request, request.heldHost, request.heldResult);
            }
        }
        stall.endTick();
        if (remainingGraceTicks > 0 && --remainingGraceTicks == 0) {
            endLostVerdicts();
        }
        if (remainingRetryTicks > 0 && --remainingRetryTicks == 0) {
            startScan();
        }
        int maxMoveCount = isCongested ? CONGESTED_MOVE_COUNT : FailoverScheduler.MAX_PENDING_MOVES;
        isCongested = false;
        if (remainingScanCount > 0) {
            moveRoutes(maxMoveCount);
        }
    }

    private void repeatRequest(Request request) {
        int host = takeRepetition(request);
        if (host != NONE) {
            sendRequest(request, host);
        }
    }

    private void endLostVerdicts() {
        for (int slot = 0; slot < routes.slotCount; slot++) {
            if (routes.owners[slot] >= 0 && findOwnerHost(slot) == NONE) {
                routes.owners[slot] = NONE;
                routes.setLeak(slot, null);
                listener.onVerdictChange(routes.routeIds[slot], LOST);
            }
        }
    }

    private void moveRoutes(int maxMoveCount) {
        int host = selectHost();
        HostState state = hosts[host].getState();
        int moveCount = 0;
        for (int count = state == HostState.DOWN ? 0 : MAX_SCANNED_SLOTS;
                count > 0
                        && remainingScanCount > 0
                        && moveCount < maxMoveCount
                        && scheduler.pendingMoveCount < FailoverScheduler.MAX_PENDING_MOVES;
                count--) {
            scanSlot = (scanSlot + 1) % scanLimit;
            remainingScanCount--;
            int ownerHost = findOwnerHost(scanSlot);
            if (routes.owners[scanSlot] != RouteOwners.FREE
                    && routes.requestIndices[scanSlot] == NONE
                    && (ownerHost == NONE || hosts[ownerHost].getState().compareTo(state) < 0)) {
                moveRoute(scanSlot, host);
                moveCount++;
            }
        }
    }

    private void moveRoute(int slot, int host) {
        Update update = new Update();
        listener.readRoute(routes.routeIds[slot], update);
        byte[] bytes = UpdateCodec.encodeUpdate(update, false);
        Request request = requests.addRequest(Kind.MOVE, routes.routeIds[slot], bytes, 0, bytes.length);
        request.slot = slot;
        request.firstHost = host;
        routes.requestIndices[slot] = (int) request.id;
        scheduler.pendingMoveCount++;
        sendRequest(request, host);
    }
}
