package org.hopproof.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Fingerprint;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.RelayReport;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.Test;

class HostReporterTest {
    private static final int TICKS_PER_MINUTE = 60_000 / Timing.TICK_MILLIS;

    private final MockTicker ticker = Ticker.newMockTicker();
    private final EmbeddedChannel channel =
            EmbeddedChannel.builder().ticker(ticker).build();
    private final Forwarder forwarder = new Forwarder(relayIndex -> {});
    private final HostReporter reporter = new HostReporter(forwarder);

    /** All links write to one channel. */
    private void addHosts(int hostCount) {
        QueueBudget budget = QueueBudget.createDefault();
        for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
            forwarder.addHostLink(hostIndex, 0, 1, new Link(channel, false, budget) {
                @Override
                protected void handleHello(Fingerprint peerKey, ByteBuf hello) {}

                @Override
                protected void handleMessage(ByteBuf frame) {}

                @Override
                protected void handleClose() {}

                @Override
                protected boolean isAuthorized() {
                    return true;
                }
            });
        }
    }

    /** Returns whether the hosts got a report. */
    private boolean runTick(int roundTripMillis) {
        ticker.advance(Timing.TICK_MILLIS, TimeUnit.MILLISECONDS);
        reporter.updateReport(channel.eventLoop(), new RelayReport(new int[] {0, roundTripMillis}, false));
        channel.runPendingTasks();
        return channel.releaseOutbound();
    }

    private int countReportsInAMinute() {
        int reportCount = 0;
        for (int tick = 0; tick < TICKS_PER_MINUTE; tick++) {
            reportCount += runTick(10 * tick) ? 1 : 0;
        }
        return reportCount;
    }

    @Test
    void manyHostsGetChangedRoundTripsRarelyAndALostLinkAtOnce() {
        addHosts(2_000);

        assertThat(countReportsInAMinute()).isEqualTo(6);
        assertThat(runTick(RelayReport.UNREACHABLE)).isTrue();
        assertThat(runTick(5)).isTrue();
        assertThat(runTick(50)).isFalse();
    }

    @Test
    void fewHostsGetEachChange() {
        addHosts(40);

        assertThat(countReportsInAMinute()).isEqualTo(TICKS_PER_MINUTE);
    }
}
