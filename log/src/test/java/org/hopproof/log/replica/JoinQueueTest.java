package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinQueueTest {
    private static final int RELAY_COUNT = 100;
    private static final int SLOT_COUNT = JoinQueue.MAX_SLOT_COUNT;

    private final JoinQueue queue = new JoinQueue();

    private record Request(int asn, long millis) {}

    private static Fingerprint createKey(int asn) {
        return Fingerprint.fromBytes(ByteBuffer.allocate(32).putInt(asn).array());
    }

    private long requestSlot(int asn, long nowMillis) {
        return queue.requestSlot(asn, createKey(asn), RELAY_COUNT, host -> false, nowMillis);
    }

    /** A third of 100,000 hosts ask within 10 s, and each join takes about {@code joinMillis}. */
    @ParameterizedTest
    @ValueSource(ints = {3_000, 8_000, 15_000})
    void generalStartKeepsTheSlotsBusyAtABoundedRateOfRequests(int joinMillis) {
        int hostCount = 33_000;
        Random random = new Random(joinMillis);
        Queue<Request> requests = new PriorityQueue<>(Comparator.comparingLong(Request::millis));
        for (int asn = 1; asn <= hostCount; asn++) {
            requests.add(new Request(asn, random.nextInt(10_000)));
        }
        Map<Fingerprint, Long> routeMillisByHost = new HashMap<>();
        Queue<Long> pendingRouteMillis = new PriorityQueue<>();
        long lastMillis = 0;
        int repeatCount = 0;
        while (!requests.isEmpty()) {
            Request request = requests.remove();
            lastMillis = request.millis;
            long waitMillis = queue.requestSlot(
                    request.asn,
                    createKey(request.asn),
                    RELAY_COUNT,
                    host -> routeMillisByHost.get(host) <= request.millis,
                    request.millis);
            if (waitMillis > 0) {
                repeatCount++;
                requests.add(new Request(request.asn, request.millis + waitMillis + random.nextInt(100)));
                continue;
            }
            long routeMillis = request.millis + joinMillis / 2 + random.nextInt(joinMillis);
            routeMillisByHost.put(createKey(request.asn), routeMillis);
            pendingRouteMillis.add(routeMillis);
            while (pendingRouteMillis.element() <= request.millis) {
                pendingRouteMillis.remove();
            }
            assertThat(pendingRouteMillis.size()).isLessThanOrEqualTo(SLOT_COUNT);
        }

        assertThat(lastMillis).isLessThan(11L * hostCount * joinMillis / SLOT_COUNT / 10);
        assertThat((long) repeatCount).isLessThanOrEqualTo(lastMillis * SLOT_COUNT / JoinQueue.ROUND_MILLIS);
    }

    @Test
    void repeatedRequestsOfOneMemberDelayNoOther() {
        for (int asn = 1; asn <= SLOT_COUNT; asn++) {
            assertThat(requestSlot(asn, 0)).isZero();
            assertThat(requestSlot(asn, 0)).isZero();
        }
        long waitMillis = requestSlot(SLOT_COUNT + 1, 0);
        for (int count = 0; count < 10_000; count++) {
            assertThat(requestSlot(SLOT_COUNT + 1, 0)).isEqualTo(waitMillis);
        }

        assertThat(requestSlot(SLOT_COUNT + 2, 0)).isBetween(waitMillis, waitMillis + 10);
    }

    @Test
    void slotOfAHostThatPublishesNoRouteExpires() {
        for (int asn = 1; asn <= SLOT_COUNT; asn++) {
            requestSlot(asn, 0);
        }

        assertThat(requestSlot(SLOT_COUNT + 1, JoinQueue.SLOT_TIMEOUT_MILLIS - 100))
                .isPositive();
        assertThat(requestSlot(SLOT_COUNT + 1, JoinQueue.SLOT_TIMEOUT_MILLIS)).isZero();
    }
}
