package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hopproof.router.enforcement.Mode;
import org.hopproof.router.enforcement.RouterEnforcement;
import org.junit.jupiter.api.Test;

class EnforcementHealthTest {
    private static String describeHolds(Mode mode, int exemptCount, int unfilteredCount, boolean isOverLimit) {
        RouterEnforcement router = RouterEnforcement.createForFilter(
                "192.0.2.1", mode, 3 - exemptCount, 0, exemptCount, 0, isOverLimit, 0, unfilteredCount, 0);
        return new EnforcementHealth(List.of(router)).describeHolds(3);
    }

    @Test
    void aHeldLeakThatStaysInUseIsNotCountedAsRejected() {
        assertThat(describeHolds(Mode.ENFORCE, 0, 0, false)).contains("3 leaks are held", "reject 3 routes");
        assertThat(describeHolds(Mode.REPORT_ONLY, 0, 0, false)).contains("3 leaks are held", "reject 0 routes");
        assertThat(describeHolds(Mode.ENFORCE, 1, 0, false)).contains("reject 2 routes");
        assertThat(describeHolds(Mode.ENFORCE, 0, 2, false)).contains("reject 1 routes");
        assertThat(describeHolds(Mode.ENFORCE, 0, 0, true)).contains("reject at most 3 routes");
    }
}
