package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowRelaysTest {
    private static final int[] LOCAL_RELAYS = {0, 1};
    private static final int[] REMOTE_RELAYS = {2, 3};
    private static final int LATE_MILLIS = SlowRelays.MAX_DELAY_MILLIS + 1;

    private final SlowRelays relays = new SlowRelays();

    private void recordLateReplies(int nowMillis, int... remoteRelays) {
        for (int remoteRelay : remoteRelays) {
            relays.recordReply(0, remoteRelay, 80, LATE_MILLIS, nowMillis);
        }
    }

    @Test
    void lateRepliesOfOneRemoteRelayCountOnlyAgainstItAndExpire() {
        recordLateReplies(0, 2, 2, 2, 2, 2);

        assertThat(relays.findSlowest(REMOTE_RELAYS, 1)).isEqualTo(2);
        assertThat(relays.findSlowest(LOCAL_RELAYS, 1)).isEqualTo(-1);
        assertThat(relays.findSlowest(REMOTE_RELAYS, SlowRelays.AVOID_MILLIS)).isEqualTo(-1);
    }

    @Test
    void lateRepliesOfSeveralRemoteRelaysCountAgainstTheLocalOne() {
        recordLateReplies(0, 2, 4, 6);

        assertThat(relays.findSlowest(LOCAL_RELAYS, 1)).isZero();
        assertThat(relays.findSlowest(REMOTE_RELAYS, 1)).isEqualTo(-1);
    }

    @Test
    void timelyReplyRestartsTheCount() {
        recordLateReplies(0, 2, 2);
        relays.recordReply(0, 2, 80, SlowRelays.MAX_DELAY_MILLIS, 0);
        recordLateReplies(0, 2, 2);

        assertThat(relays.findSlowest(REMOTE_RELAYS, 1)).isEqualTo(-1);
    }

    @Test
    void avoidsTheRelayThatWasLateMoreRecently() {
        recordLateReplies(0, 2, 2, 2);
        recordLateReplies(100, 3, 3, 3);
        assertThat(relays.findSlowest(REMOTE_RELAYS, 200)).isEqualTo(3);

        recordLateReplies(300, 2);
        assertThat(relays.findSlowest(REMOTE_RELAYS, 400)).isEqualTo(2);
    }

    @Test
    void ignoresNearHosts() {
        for (int count = 0; count < 10; count++) {
            relays.recordReply(0, 2, SlowRelays.MIN_ROUND_TRIP_MILLIS - 1, LATE_MILLIS, 0);
        }

        assertThat(relays.findSlowest(REMOTE_RELAYS, 1)).isEqualTo(-1);
    }
}
