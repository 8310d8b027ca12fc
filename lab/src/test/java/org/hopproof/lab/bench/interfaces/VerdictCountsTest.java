package org.hopproof.lab.bench.interfaces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.core.verdict.Verdict.INVALID;
import static org.hopproof.core.verdict.Verdict.REFUSED;
import static org.hopproof.core.verdict.Verdict.UNKNOWN;
import static org.hopproof.core.verdict.Verdict.VALID;

import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class VerdictCountsTest {
    @Test
    void countsADecidedDisagreementAsWrongAndAnUndecidedOneAsMissed() {
        Verdict[] actual = {VALID, INVALID, UNKNOWN, INVALID, VALID, VALID, UNKNOWN, REFUSED};
        Verdict[] expected = {VALID, INVALID, UNKNOWN, VALID, INVALID, UNKNOWN, VALID, INVALID};
        byte[] ordinals = new byte[expected.length];
        for (int index = 0; index < expected.length; index++) {
            ordinals[index] = (byte) expected[index].ordinal();
        }
        assertThat(VerdictCounts.compareVerdicts(actual, ordinals)).isEqualTo(new VerdictCounts(2, 2, 3));
    }
}
