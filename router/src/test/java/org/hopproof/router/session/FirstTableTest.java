package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableWithoutAMarkerIsCompleteOnceItHasNotGrownForTheTimeout(boolean expectsMarker) {
        long timeoutNanos = expectsMarker ? FirstTable.MARKER_TIMEOUT_NANOS : FirstTable.UNMARKED_TIMEOUT_NANOS;
        long nowNanos = Long.MAX_VALUE - timeoutNanos;
        FirstTable table = new FirstTable(expectsMarker, nowNanos);
        for (int routeCount = 1; routeCount <= 3; routeCount++) {
            nowNanos += timeoutNanos - 1;
            assertThat(table.isComplete(nowNanos)).isFalse();
            table.recordBurst(routeCount, false, expectsMarker, nowNanos);
        }
        table.recordBurst(3, true, expectsMarker, nowNanos + 1);
        assertThat(table.isComplete(nowNanos + timeoutNanos))
                .as("a replaced route is no growth")
                .isTrue();
        table.recordBurst(4, true, expectsMarker, nowNanos + timeoutNanos);
        assertThat(table.isComplete(nowNanos + timeoutNanos)).as("later growth").isTrue();
    }

    @Test
    void timeoutStartsAfterTheVerdicts() {
        long timeoutNanos = FirstTable.UNMARKED_TIMEOUT_NANOS;
        FirstTable table = new FirstTable(false, 0);
        table.recordBurst(1, true, false, 0);
        assertThat(table.isComplete(2 * timeoutNanos)).isFalse();
        table.recordBurst(1, false, false, 2 * timeoutNanos);
        assertThat(table.isComplete(3 * timeoutNanos - 1)).isFalse();
        assertThat(table.isComplete(3 * timeoutNanos)).isTrue();
    }
}
