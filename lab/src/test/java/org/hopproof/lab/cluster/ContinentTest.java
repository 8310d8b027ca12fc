package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContinentTest {
    @Test
    void coversEveryContinentFirstAndThenFollowsTheShares() {
        assertThat(Continent.distribute(5)).containsExactly(Continent.values());
        assertThat(Stream.of(Continent.values())
                        .map(continent -> Collections.frequency(Continent.distribute(100), continent)))
                .containsExactly(40, 25, 20, 10, 5);
    }

    @Test
    void roundTripsAreSymmetric() {
        for (Continent first : Continent.values()) {
            assertThat(Continent.values())
                    .allMatch(second -> first.getRoundTripMillis(second) == second.getRoundTripMillis(first));
        }
    }
}
