package org.hopproof.leaks.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkFilterTest {
    @ParameterizedTest
    @CsvSource({"1, 500", "500, 2000", "60000, 4000"})
    void aStopOfTheProcessDoesNotLengthenThePauseBetweenInspections(long durationMillis, long expectedPauseMillis) {
        assertThat(NetworkFilter.computeInspectionPause(TimeUnit.MILLISECONDS.toNanos(durationMillis)))
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(expectedPauseMillis));
    }
}
