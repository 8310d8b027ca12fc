package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.Repeater.HostState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A router on {@link SimulatedHost}s. Each request has a new ASN, which is also its tag. */
class RepeaterTest implements FailoverListener {
    private static final long NO_ROUTE = -1;

    private record Request(long routeId, long sentMillis) {}

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final FailoverScheduler scheduler = new FailoverScheduler(tasks::add);
    private final List<SimulatedHost> hosts = new ArrayList<>();
    private final Map<Long, Request> pendingRequests = new HashMap<>();

    /** By route id, the ASN of its latest announcement. */
    private final Map<Long, Integer> table = new HashMap<>();

    private final Map<Long, Result> verdicts = new HashMap<>();
    private Runnable resultAction = () -> {};
    private Repeater repeater;
    private boolean isInCall;
    private long nowMillis;
    private int lastAsn;
    private int epoch;
    private int missCount;
    private long maxLatencyMillis;

    private void startHosts(int hostCount) {
        for (int index = 0; index < hostCount; index++) {
            hosts.add(new SimulatedHost(index, () -> repeater, () -> nowMillis));
        }
        repeater = new Repeater(hosts, this, scheduler);
    }

    private void sendRequest(long routeId) {
        int asn = ++lastAsn;
        pendingRequests.put((long) asn, new Request(routeId, nowMillis));
        if (routeId != NO_ROUTE) {
            table.put(routeId, asn);
            verdicts.remove(routeId);
        }
        byte[] bytes = UpdateCodec.encodeUpdate(Update.of(Role.PROVIDER, asn), false);
        isInCall = true;
        repeater.sendEncoded(routeId != NO_ROUTE, asn, routeId, bytes, 0, bytes.length);
        isInCall = false;
    }

    private void withdrawRoute(long routeId) {
        table.remove(routeId);
        verdicts.remove(routeId);
        isInCall = true;
        repeater.withdraw(routeId);
        isInCall = false;
    }

    @Override
    public void onResult(long tag, Result result) {
        assertThat(isInCall).as("a result during a call").isFalse();
        Request request = pendingRequests.remove(tag);
        assertThat(request).as("a single result for tag %d", tag).isNotNull();
        maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - request.sentMillis);
        missCount += result.verdict.isDecided() && nowMillis - request.sentMillis <= 200 ? 0 : 1;
        if (result.hopCount > 0) {
            assertThat(result.asns[0]).isEqualTo(tag);
        }
        boolean isSuperseded = result.verdict == Verdict.REFUSED && result.reason == Reason.NONE;
        if (request.routeId != NO_ROUTE) {
            assertThat(table.getOrDefault(request.routeId, 0) != tag).isEqualTo(isSuperseded);
        }
        if (request.routeId != NO_ROUTE && !isSuperseded) {
            verdicts.put(request.routeId, result.copy());
            if (result.reason == Reason.OVERLOADED && result.detail != null) {
                table.remove(request.routeId);
                verdicts.remove(request.routeId);
            }
        }
        resultAction.run();
    }

    @Override
    public void onVerdictChange(long routeId, Result result) {
        assertThat(verdicts.put(routeId, result.copy()))
                .as("the result before a change of route %d", routeId)
                .isNotNull();
        if (result.hopCount > 0) {
            assertThat(result.asns[0]).isEqualTo(table.get(routeId));
        }
    }

    @Override
    public void readRoute(long routeId, Update update) {
        update.addAsn(table.get(routeId));
    }

    /** Announces {@code routesPerMilli} new routes in each millisecond. */
    private void runFor(int millis, int routesPerMilli) {
        for (int step = 0; step < millis; step++) {
            for (int count = 0; count < routesPerMilli; count++) {
                sendRequest(lastAsn);
            }
            nowMillis++;
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            hosts.forEach(SimulatedHost::runDueEvents);
            if (nowMillis % FailoverScheduler.TICK_MILLIS == 0) {
                scheduler.advanceTick();
            }
            if (nowMillis % 250 == 0) {
                hosts.forEach(host -> host.refreshRoutes(epoch));
            }
        }
    }

    /** Changes the policies once the routes have settled, and expects each route's one host to report that. */
    private void assertRoutesAreWatched() {
        runFor(5_000, 0);
        epoch++;
        runFor(1_000, 0);
        assertThat(pendingRequests).isEmpty();
        assertThat(verdicts.keySet().equals(table.keySet())).isTrue();
        assertThat(verdicts.values()).allMatch(result -> result.verdict == Verdict.VALID && result.epochs[0] == epoch);
        Map<Long, Integer> watchedRoutes = new HashMap<>();
        hosts.stream()
                .filter(host -> !host.isPaused)
                .forEach(host -> host.watchedRoutes.forEach((routeId, asn) ->
                        assertThat(watchedRoutes.put(routeId, asn)).isNull()));
        assertThat(watchedRoutes.equals(table)).isTrue();
        assertThat(scheduler.pendingMoveCount).isZero();
        assertThat(repeater.hasWork()).isFalse();
    }

    @Test
    void healthyHostGetsEveryRequest() {
        startHosts(2);
        runFor(1_000, 10);
        assertRoutesAreWatched();
        assertThat(hosts.get(1).requestCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "paused", "paused from the start", "cut off", "slow", "overloaded"})
    void failedHostCostsNoDeadline(String failure) {
        startHosts(2);
        runFor(failure.endsWith("start") ? 0 : 500, 10);
        SimulatedHost failed = hosts.get(0);
        switch (failure) {
            case "killed" -> failed.setState(HostState.DOWN);
            case "cut off" -> failed.reason = Reason.UNREACHABLE;
            case "slow" -> failed.delayMillis = 150;
            case "overloaded" -> {
                failed.reason = Reason.OVERLOADED;
                failed.load = HostLoad.REFUSING;
            }
            default -> failed.isPaused = true;
        }
        runFor(600, 10);
        failed.setState(failure.equals("killed") ? HostState.DOWN : HostState.OPEN);
        runFor(500, 10);

        assertRoutesAreWatched();
        assertThat(missCount).isZero();
        assertThat(hosts.get(1).watchedRoutes).hasSameSizeAs(table);
        assertThat(scheduler.repetitionCount).isLessThan(100 * 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overloadOfBothHostsIsRepeatedWithinTheBudget(boolean isRefusing) {
        startHosts(2);
        for (SimulatedHost host : hosts) {
            host.delayMillis = isRefusing ? 1 : 70;
            host.reason = isRefusing ? Reason.OVERLOADED : Reason.NONE;
        }
        // A host reports its backlog 60 to 90 ms after it has begun.
        runFor(90, 10);
        hosts.forEach(host -> host.load = isRefusing ? HostLoad.REFUSING : HostLoad.BACKLOGGED);
        runFor(4_910, 10);

        assertThat(scheduler.repetitionCount).isBetween(1L, lastAsn / 40L);
        assertThat(scheduler.switchCount).isZero();
        hosts.forEach(host -> host.reason = Reason.NONE);
        assertRoutesAreWatched();
    }

    /** The standby is overloaded by other sessions, and would still answer this one's repetitions at once. */
    @ParameterizedTest
    @CsvSource({"BACKLOGGED, false", "BACKLOGGED, true", "REFUSING, false", "REFUSING, true"})
    void overloadedStandbyGetsNothingFromAHostThatAnswers(HostLoad load, boolean isRefusing) {
        startHosts(2);
        hosts.get(1).load = load;
        for (int step = 0; step < 3_000; step++) {
            hosts.get(0).delayMillis = Math.min(60, step / 4);
            hosts.get(0).reason = isRefusing && step > 100 && step % 3 > 0 ? Reason.OVERLOADED : Reason.NONE;
            runFor(1, 10);
        }

        assertThat(hosts.get(1).requestCount).isZero();
        hosts.get(0).reason = Reason.NONE;
        assertRoutesAreWatched();
    }

    /** As when the client defers a run of routes. */
    @Test
    void refusalsAreNoStall() {
        startHosts(2);
        hosts.get(1).load = HostLoad.BACKLOGGED;
        runFor(500, 10);
        hosts.get(0).reason = Reason.OVERLOADED;
        runFor(100, 10);

        assertThat(hosts.get(1).requestCount).isZero();
    }

    @Test
    void refusingStandbyGetsNothingUntilTheFirstHostStopsServing() {
        startHosts(2);
        hosts.get(1).load = HostLoad.REFUSING;
        hosts.get(0).isPaused = true;
        runFor(600, 10);
        assertThat(hosts.get(1).requestCount).isZero();

        hosts.get(0).setState(HostState.OPEN);
        assertRoutesAreWatched();
    }

    /** A host shares its time among sessions, so it answers the few repetitions at once until the session switches to it. */
    @Test
    void overloadThatFollowsTheSessionCausesFewSwitches() {
        startHosts(2);
        for (int step = 0; step < 500; step++) {
            int[] earlierCounts =
                    hosts.stream().mapToInt(host -> host.requestCount).toArray();
            runFor(10, 10);
            for (int index = 0; index < 2; index++) {
                SimulatedHost host = hosts.get(index);
                boolean isFlooded = host.requestCount - earlierCounts[index] > 50;
                host.delayMillis = isFlooded ? Math.min(80, host.delayMillis + 10) : 5;
                host.load = host.delayMillis == 80 ? HostLoad.REFUSING : HostLoad.NORMAL;
            }
        }

        assertThat(scheduler.switchCount).isBetween(1L, 4L);
    }

    @Test
    void slowStandbyStillReplacesAPausedHost() {
        startHosts(2);
        hosts.get(1).delayMillis = 40;
        hosts.get(1).load = HostLoad.BACKLOGGED;
        runFor(500, 10);
        hosts.get(0).isPaused = true;
        runFor(600, 10);
        runFor(3_000, 0);

        assertThat(missCount).isZero();
    }

    @Test
    void backloggedStandbyReplacesACutOffHostThatStillAnswersFromItsCache() {
        startHosts(2);
        hosts.get(1).load = HostLoad.BACKLOGGED;
        runFor(500, 10);
        hosts.get(0).delayMillis = 90;
        for (int step = 0; step < 600; step++) {
            hosts.get(0).reason = step % 20 == 0 ? Reason.NONE : Reason.TIMEOUT;
            runFor(1, 10);
        }

        assertThat(scheduler.switchCount).isEqualTo(1);
        assertThat(missCount).isLessThan(lastAsn / 20);
    }

    @Test
    void pausedStandbyDelaysNoResultPastTheDeadline() {
        startHosts(2);
        hosts.get(0).reason = Reason.TIMEOUT;
        hosts.get(1).isPaused = true;
        runFor(1_000, 1);
        runFor(200, 0);
        assertThat(pendingRequests).isEmpty();
        assertThat(maxLatencyMillis).isBetween(100L, 190L);
    }

    @Test
    void verdictsEndSoonAfterTheLastHostAndReturnWithIt() {
        startHosts(2);
        runFor(100, 10);
        runFor(100, 0);
        hosts.forEach(host -> host.setState(HostState.DOWN));
        runFor(1_000, 0);
        assertThat(verdicts.values()).hasSize(1_000).allMatch(result -> result.reason == Reason.UNREACHABLE);

        hosts.get(0).setState(HostState.SERVING);
        assertRoutesAreWatched();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRouteEndsOnItsCurrentVerdictAfterRandomFaults(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        startHosts(2 + random.nextInt(2));
        int routeCount = 1 + random.nextInt(300);
        Runnable request = () -> {
            switch (random.nextInt(5)) {
                case 0 -> sendRequest(NO_ROUTE);
                case 1 -> withdrawRoute(random.nextInt(routeCount));
                default -> sendRequest(random.nextInt(routeCount));
            }
        };
        resultAction = () -> {
            if (random.nextInt(10) == 0) {
                request.run();
            }
        };
        for (int round = 0; round < 60; round++) {
            injectFault(hosts.get(random.nextInt(hosts.size())), random);
            int intervalMillis = 1 + random.nextInt(20);
            for (int count = random.nextInt(60); count > 0; count--) {
                request.run();
                runFor(intervalMillis, 0);
            }
        }
        resultAction = () -> {};
        hosts.forEach(RepeaterTest::repairHost);
        assertRoutesAreWatched();
    }

    private void injectFault(SimulatedHost host, SplittableRandom random) {
        switch (random.nextInt(12)) {
            case 0 -> host.setState(HostState.DOWN);
            case 1 -> host.setState(HostState.OPEN);
            case 2 -> host.isPaused = true;
            case 3 -> host.delayMillis = random.nextInt(200);
            case 4 -> host.reason = Reason.OVERLOADED;
            case 5 -> host.reason = Reason.TIMEOUT;
            case 6 -> host.isSendQueueFull = true;
            case 7 -> epoch++;
            case 8 -> host.load = HostLoad.values()[random.nextInt(HostLoad.values().length)];
            default -> repairHost(host);
        }
    }

    private static void repairHost(SimulatedHost host) {
        host.isPaused = false;
        host.isSendQueueFull = false;
        host.reason = Reason.NONE;
        host.delayMillis = 5;
        host.load = HostLoad.NORMAL;
        host.setState(HostState.SERVING);
    }
}
