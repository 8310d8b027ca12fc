package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.verifier.VerifierSession;
import org.hopproof.verifier.evaluation.WaitLimit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One event loop in virtual time, under open-loop load. The clock starts shortly before its milliseconds wrap. */
class SessionSchedulerTest {
    private static final long MILLI = 1_000_000;
    private static final int COLD_NANOS = 16_000;
    private static final int CACHED_NANOS = 2_000;
    private static final int REFUSAL_NANOS = 300;

    /** Cold updates in a second. */
    private static final int CAPACITY = 1_000_000_000 / COLD_NANOS;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Router> routers = new ArrayList<>();
    private long nowNanos = (Integer.MAX_VALUE - 700L) * MILLI;
    private final SessionScheduler scheduler = new SessionScheduler(() -> nowNanos);
    private boolean hasSpareCapacity = true;

    /** Otherwise no request can be refused on arrival. */
    private boolean hasAscendingIds = true;

    private final class Router extends SessionScheduler.Client {
        final LongArrayFIFOQueue arrivals = new LongArrayFIFOQueue();
        final int costNanos;
        int maxWaitingCount = Integer.MAX_VALUE;
        int rate;
        long nextNanos;
        int inTimeCount;
        int refusedCount;
        int unverifiedCount;
        long maxWaitNanos;

        Router(int rate, int costNanos) {
            this.costNanos = costNanos;
            setRate(rate);
            routers.add(this);
        }

        void setRate(int newRate) {
            rate = newRate;
            nextNanos = rate == 0 ? Long.MAX_VALUE : nowNanos + random.nextLong(1_000 * MILLI / rate);
        }

        void sendDueRequests() {
            for (; nextNanos <= nowNanos; nextNanos += random.nextLong(2_000 * MILLI / rate + 1)) {
                sendRequest(nextNanos);
            }
        }

        void sendRequest(long arrivalNanos) {
            if (hasAscendingIds && scheduler.isQueueFull(this, arrivals.size() > maxWaitingCount)) {
                refuseRequest();
                scheduler.recordRefusal(this);
            } else {
                arrivals.enqueue(arrivalNanos);
                scheduler.addRequest(this);
            }
        }

        @Override
        int getWaitingCount() {
            return arrivals.size();
        }

        @Override
        int getFirstArrivalMillis() {
            return SessionScheduler.toMillis(arrivals.firstLong());
        }

        @Override
        int getRoundMillis() {
            return 2;
        }

        @Override
        void beginFirstRequest() {
            long waitNanos = nowNanos - arrivals.dequeueLong();
            maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
            inTimeCount += waitNanos / MILLI <= VerifierSession.TIME_LIMIT_MILLIS - WaitLimit.MIN_ROUND_MILLIS ? 1 : 0;
            nowNanos += costNanos;
            if (costNanos == CACHED_NANOS) {
                refundCredit();
            }
        }

        @Override
        void refuseFirstRequest() {
            arrivals.dequeueLong();
            refuseRequest();
        }

        private void refuseRequest() {
            refusedCount++;
            unverifiedCount++;
            nowNanos += REFUSAL_NANOS;
        }

        @Override
        boolean hasRefusedRoutes() {
            return unverifiedCount > 0;
        }

        @Override
        boolean acceptsRetry(boolean isForced) {
            return isForced || hasSpareCapacity;
        }

        @Override
        void retryFirstRoute() {
            unverifiedCount--;
            nowNanos += costNanos;
        }
    }

    /** Runs the load, and counts only what happens in this time. */
    private void runFor(int millis) {
        for (Router router : routers) {
            router.inTimeCount = router.refusedCount = 0;
            router.maxWaitNanos = 0;
        }
        for (long endNanos = nowNanos + millis * MILLI; nowNanos < endNanos; ) {
            routers.forEach(Router::sendDueRequests);
            long sliceEndNanos = nowNanos + MILLI;
            scheduler.runTurns(sliceEndNanos);
            nowNanos = Math.max(nowNanos, sliceEndNanos);
        }
    }

    private List<Router> addFlood(int sessionCount, int loadFactor) {
        return IntStream.range(0, sessionCount)
                .mapToObj(index -> new Router(loadFactor * CAPACITY / sessionCount, COLD_NANOS))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({
        "1, 3, 90, true",
        "1, 10, 70, true",
        "100, 3, 90, true",
        "100, 10, 70, true",
        "3000, 3, 90, true",
        "3000, 10, 70, true",
        "1, 10, 70, false",
        "100, 3, 90, false"
    })
    void rateInTimeStaysNearCapacityAndEveryRefusedRouteIsVerifiedLater(
            int sessionCount, int loadFactor, int percent, boolean isAscending) {
        hasAscendingIds = isAscending;
        List<Router> flood = addFlood(sessionCount, loadFactor);
        runFor(500);
        runFor(1_000);

        assertThat(flood.stream().mapToInt(router -> router.inTimeCount).sum()).isGreaterThan(CAPACITY * percent / 100);
        assertThat(flood)
                .allMatch(router -> router.maxWaitNanos < (isAscending && sessionCount < 1_000 ? 60 : 100) * MILLI);
        flood.forEach(router -> router.setRate(0));
        runFor(1_500 * loadFactor);
        assertThat(flood).allMatch(router -> router.arrivals.isEmpty() && router.unverifiedCount == 0);
        assertThat(scheduler.hasRefusedRoutes()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 5000", "100, 200"})
    void sessionWithinItsShareDoesNotNoticeAFlood(int floodSessionCount, int rate) {
        addFlood(floodSessionCount, 10);
        Router small = new Router(rate, COLD_NANOS);

        runFor(2_000);

        assertThat(small.refusedCount).isZero();
        assertThat(small.maxWaitNanos).isLessThan(40 * MILLI);
    }

    @Test
    void hopelessBacklogIsRefusedOnArrivalExceptForASmallRouter() {
        Router flood = new Router(0, CACHED_NANOS);
        Router small = new Router(0, COLD_NANOS);

        for (int count = 1; count <= 2 * SessionScheduler.MAX_WAITING_COUNT; count++) {
            (count % 1_000 == 0 ? small : flood).sendRequest(nowNanos);
        }

        assertThat(flood.getWaitingCount()).isBetween(130_000, SessionScheduler.MAX_WAITING_COUNT);
        assertThat(small.refusedCount).isZero();
    }

    @Test
    void cachedUpdatesGetAShareOfTheTimeAndNotOfTheRequests() {
        addFlood(1, 3);
        Router cached = new Router(3 * CAPACITY, CACHED_NANOS);

        runFor(1_000);

        assertThat(cached.refusedCount).isZero();
        assertThat(cached.maxWaitNanos).isLessThan(20 * MILLI);
    }

    @Test
    void newUpdatesPrecedeRefusedRoutesAfterAFlood() {
        Router router = addFlood(1, 10).get(0);
        runFor(1_000);
        router.setRate(CAPACITY * 9 / 10);
        runFor(1_000);

        runFor(1_000);

        assertThat(router.unverifiedCount).isGreaterThan(CAPACITY);
        assertThat(router.refusedCount).isZero();
        assertThat(router.maxWaitNanos).isLessThan(10 * MILLI);
    }

    @Test
    void burstMayUseItsWholeDeadlineAlsoAfterAnOverload() {
        Router router = addFlood(1, 3).get(0);
        runFor(1_000);
        router.setRate(0);
        runFor(200);
        int burstSize = CAPACITY * 145 / 1_000;

        IntStream.range(0, burstSize).forEach(index -> router.sendRequest(nowNanos));
        runFor(200);

        assertThat(router.inTimeCount).isEqualTo(burstSize);
    }

    @Test
    void lastingFloodDoesNotStarveTheRefusedRoutesOfAnotherSession() {
        addFlood(1, 3);
        hasSpareCapacity = false;
        Router other = new Router(0, COLD_NANOS);
        runFor(500);
        IntStream.range(0, 300).forEach(index -> other.sendRequest(nowNanos - 200 * MILLI));

        runFor(1_000);

        assertThat(other.refusedCount).isEqualTo(300);
        assertThat(other.unverifiedCount).isZero();
    }

    @Test
    void smallBacklogGoesToTheVerifierAfterAPause() {
        Router router = new Router(0, CACHED_NANOS);
        IntStream.range(0, SessionScheduler.MIN_REFUSED_BACKLOG).forEach(index -> router.sendRequest(nowNanos));
        nowNanos += 1_000 * MILLI;

        runFor(100);

        assertThat(router.arrivals.isEmpty()).isTrue();
        assertThat(router.refusedCount).isZero();
    }

    @Test
    void queueThatIsShortOfMemoryIsRefusedEarly() {
        Router router = addFlood(1, 10).get(0);
        router.maxWaitingCount = 10_000;

        runFor(100);

        assertThat(router.arrivals.size()).isBetween(9_000, 10_001);
        assertThat(router.inTimeCount).isGreaterThan(CAPACITY * 7 / 100);
    }
}
