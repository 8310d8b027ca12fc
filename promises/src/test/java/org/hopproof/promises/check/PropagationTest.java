package org.hopproof.promises.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Revocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PropagationTest {
    @ParameterizedTest
    @CsvSource({"1, 5000, 5000", "2, 5000, 6000", "2, 20000, 45000"})
    void onlyAnotherHostOrAFaultDelaysAChange(int asn, long receivedMs, long expectedMs) {
        Propagation propagation = new Propagation(
                List.of(new Host(1, 0), new Host(2, 0), new Host(2, 1)),
                Fault.parseFaults(List.of("15 50 outage 1 partition")));

        assertThat(propagation.getDeadlineMs(new Revocation(new Host(asn, 0), 3, receivedMs - 1, receivedMs, 90_000)))
                .isEqualTo(expectedMs);
    }
}
