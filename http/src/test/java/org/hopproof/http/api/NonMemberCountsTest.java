package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.hopproof.http.api.UndecidedRoutes.NonMember;
import org.junit.jupiter.api.Test;

class NonMemberCountsTest {
    @Test
    void scanThatFindsNoPermitLeavesItsPermitsToTheOthers() {
        Semaphore permits = new Semaphore(4);
        NonMemberCounts first = new NonMemberCounts(permits);
        NonMemberCounts second = new NonMemberCounts(permits);
        for (int asn = 1; asn <= 3; asn++) {
            first.addRoutes(asn, 0, 1);
            second.addRoutes(asn, 0, asn);
        }
        second.addRoutes(-1, 1, 1);
        second.addRoutes(-1, 1, 1);

        assertThat(first.isReleased()).isTrue();
        assertThat(second.isReleased()).isFalse();
        assertThat(second.listHighest(3))
                .containsExactly(new NonMember(0xFFFF_FFFFL, 2, 2), new NonMember(3, 0, 3), new NonMember(2, 0, 2));
        second.releaseCounts();
        assertThat(permits.availablePermits()).isEqualTo(4);
    }
}
