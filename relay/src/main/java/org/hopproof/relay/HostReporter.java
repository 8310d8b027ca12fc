package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.RelayReport;

/** Sends each host of a relay the current {@link RelayReport}: when it connects, and after each change. Thread-safe. */
final class HostReporter {
    private static final int FLOW_ID = -3;

    private final Forwarder forwarder;
    private RelayReport report = new RelayReport(new int[0], false);
    private ByteBuf frame = report.createFrame();

    HostReporter(Forwarder forwarder) {
        this.forwarder = forwarder;
    }

    synchronized void updateReport(EventExecutor currentLoop, RelayReport next) {
        if (!next.isSimilarTo(report)) {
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
