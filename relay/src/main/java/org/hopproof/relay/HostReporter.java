package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.RelayReport;

/** Sends each host of a relay the current {@link RelayReport}: when it connects, and after a change. Thread-safe. */
final class HostReporter {
    private static final int FLOW_ID = -3;

    /**
     * Between two reports that differ only in round trips, for each link. Under load some round trip changes in every tick, and the
     * reports would add to that load. So a relay sends at most 200 of them a second.
     */
    private static final long INTERVAL_NANOS_PER_LINK = TimeUnit.MILLISECONDS.toNanos(5);

    private final Forwarder forwarder;
    private long lastReportNanos;
    private RelayReport report = new RelayReport(new int[0], false);
    private ByteBuf frame = report.createFrame();

    HostReporter(Forwarder forwarder) {
        this.forwarder = forwarder;
    }

    synchronized void updateReport(EventExecutor currentLoop, RelayReport next) {
        long nowNanos = currentLoop.ticker().nanoTime();
        if (!next.hasSameStates(report)
                || (!next.isSimilarTo(report)
                        && nowNanos - lastReportNanos >= INTERVAL_NANOS_PER_LINK * forwarder.countHostLinks())) {
            lastReportNanos = nowNanos;
            report = next;
            frame = next.createFrame();
            forwarder.forEachHost(link -> sendReport(currentLoop, link));
        }
    }

    /** The forwarder must already have {@code link}, so that it misses no change. */
    synchronized void sendReport(EventExecutor currentLoop, Link link) {
        link.sendReliably(currentLoop, FLOW_ID, frame);
    }
}
