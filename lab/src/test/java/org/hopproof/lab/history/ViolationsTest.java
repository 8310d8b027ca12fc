package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ViolationsTest {
    @Test
    void frequentKindHidesNoOtherKindOfItsPromise() {
        Violations violations = new Violations();
        for (int index = 0; index < 20; index++) {
            violations.addViolation(Promise.P2, index, () -> "frequent");
        }
        violations.addViolation(Promise.P2, 20, () -> "rare");

        assertThat(violations.getCounts()).containsEntry(Promise.P2, 21L);
        assertThat(violations.getExamples()).hasSize(9).last().asString().endsWith("rare");
    }
}
