package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.hopproof.gateway.client.HostLoad;
import org.junit.jupiter.api.Test;

/** Rates are per millisecond. */
class LoadMeterTest {
    private long nowNanos = Long.MAX_VALUE - TimeUnit.MILLISECONDS.toNanos(50);
    private final LoadMeter meter = new LoadMeter(nowNanos);
    private int riseCount;

    private HostLoad runFor(int millis, int requestRate, int verdictRate, int refusalRate) {
        for (int step = 0; step < millis; step++) {
            for (int count = 0; count < requestRate; count++) {
                meter.recordRequest();
            }
            for (int count = 0; count < verdictRate + refusalRate; count++) {
                meter.recordResult(count >= verdictRate);
            }
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            riseCount += meter.updateLoad(nowNanos) ? 1 : 0;
        }
        return meter.getLoad(nowNanos);
    }

    @Test
    void steadyLatencyOf25MillisecondsIsNormal() {
        runFor(25, 100, 0, 0);
        runFor(1_000, 100, 99, 1);

        assertThat(riseCount).isZero();
    }

    @Test
    void twiceTheCapacityIsReportedBeforeTheFirstRequestIsOverdue() {
        assertThat(runFor(90, 200, 100, 0)).isEqualTo(HostLoad.BACKLOGGED);
        assertThat(runFor(60, 200, 100, 100)).isEqualTo(HostLoad.REFUSING);
        assertThat(riseCount).isEqualTo(2);

        runFor(90, 0, 100, 0);
        assertThat(runFor(1_000, 50, 50, 0)).isEqualTo(HostLoad.NORMAL);
    }

    @Test
    void oldRefusalsDoNotCountAtTheNextRequest() {
        runFor(20, 100, 0, 100);
        nowNanos += TimeUnit.SECONDS.toNanos(2);

        assertThat(runFor(1, 1, 1, 0)).isEqualTo(HostLoad.NORMAL);
    }
}
