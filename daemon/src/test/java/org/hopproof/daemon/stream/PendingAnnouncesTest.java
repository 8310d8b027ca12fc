package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.daemon.stream.PendingAnnounces.NO_REQUEST;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingAnnouncesTest {
    @ParameterizedTest
    @CsvSource({"0, 2", "0, 200", "-5000, 20", "9223372036854770000, 20"})
    void behavesLikeAMapForMostlyAscendingIds(long firstId, int runLength) {
        SplittableRandom random = new SplittableRandom(runLength);
        PendingAnnounces pending = new PendingAnnounces();
        Map<Long, Long> expected = new HashMap<>();
        long nextId = firstId;
        for (long requestId = 0; requestId < 40_000; requestId++) {
            boolean isInRun = random.nextInt(runLength) > 0;
            long routeId = isInRun ? nextId++ : nextId - random.nextInt(2 * runLength);
            if (isInRun || random.nextBoolean()) {
                assertThat(pending.addRequest(routeId, requestId))
                        .isEqualTo(Objects.requireNonNullElse(expected.put(routeId, requestId), NO_REQUEST));
                assertThat(pending.mayHaveSeen(routeId)).isTrue();
            } else {
                assertThat(pending.removeRequest(routeId))
                        .isEqualTo(Objects.requireNonNullElse(expected.remove(routeId), NO_REQUEST));
            }
        }

        expected.forEach((routeId, requestId) ->
                assertThat(pending.removeRequest(routeId)).isEqualTo(requestId));
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "1, 3000", "100, 300", "1000000000000, 300"})
    void findsAscendingIdsWhoseResultsComeInAnyOrder(long maxStep, int pendingCount) {
        SplittableRandom random = new SplittableRandom(pendingCount);
        PendingAnnounces pending = new PendingAnnounces();
        List<long[]> expected = new ArrayList<>();
        long routeId = Long.MIN_VALUE;
        for (long requestId = 0; requestId < 40_000; requestId++) {
            routeId += 1 + random.nextLong(maxStep) + (requestId == 20_000 ? Long.MAX_VALUE : 0);
            assertThat(pending.addRequest(routeId, requestId)).isEqualTo(NO_REQUEST);
            expected.add(new long[] {routeId, requestId});
            if (expected.size() > pendingCount) {
                // The oldest stays pending, so the list cannot simply advance.
                long[] entry = expected.remove(1 + random.nextInt(pendingCount));
                assertThat(pending.removeRequest(entry[0])).isEqualTo(entry[1]);
                assertThat(pending.removeRequest(entry[0])).isEqualTo(NO_REQUEST);
            }
        }

        expected.forEach(entry -> assertThat(pending.removeRequest(entry[0])).isEqualTo(entry[1]));
    }
}
