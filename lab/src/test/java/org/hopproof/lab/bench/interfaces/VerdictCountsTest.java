package org.hopproof.lab.bench.interfaces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.router.session.RouteVerdict.LEAK;
import static org.hopproof.router.session.RouteVerdict.UNKNOWN;
import static org.hopproof.router.session.RouteVerdict.VALID;

import org.junit.jupiter.api.Test;

class VerdictCountsTest {
    @Test
    void countsADecidedDisagreementAsWrongAndAnUndecidedOneAsMissed() {
        byte[] actual = {VALID, LEAK, UNKNOWN, LEAK, VALID, VALID, UNKNOWN, UNKNOWN};
        byte[] expected = {VALID, LEAK, UNKNOWN, VALID, LEAK, UNKNOWN, VALID, LEAK};
        assertThat(VerdictCounts.compareVerdicts(actual, expected)).isEqualTo(new VerdictCounts(2, 2, 3));
    }
}
