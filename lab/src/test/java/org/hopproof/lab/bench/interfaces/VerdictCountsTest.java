package org.hopproof.lab.bench.interfaces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.gateway.router.RouteVerdict.LEAK;
import static org.hopproof.gateway.router.RouteVerdict.UNKNOWN;
import static org.hopproof.gateway.router.RouteVerdict.VALID;

import org.junit.jupiter.api.Test;

class VerdictCountsTest {
    @Test
    void countsADecidedDisagreementAsWrongAndAnUndecidedOneAsMissed() {
        byte[] actual = {VALID, LEAK, UNKNOWN, LEAK, VALID, VALID, UNKNOWN, UNKNOWN};
        byte[] expected = {VALID, LEAK, UNKNOWN, VALID, LEAK, UNKNOWN, VALID, LEAK};
        assertThat(VerdictCounts.compareVerdicts(actual, expected)).isEqualTo(new VerdictCounts(2, 2, 3));
    }
}
