package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.history.Event.Exchange;
import org.hopproof.promises.history.Event.Host;

/** How long a network's other hosts may act on the state before a change. They learn of it with their next sync. */
record Propagation(List<Host> hosts, List<Fault> faults) {
    /** Five sync intervals of a federation of this size. */
    static final long SYNC_DELAY_MS = 1000;

    int countHosts(int asn) {
        return (int) hosts.stream().filter(host -> host.asn() == asn).count();
    }

    /** Returns the time after which every host of the network acts on what {@code exchange} has changed or shown. */
    long getDeadlineMs(Exchange exchange) {
        if (isDuringFault(exchange)) {
            return exchange.receivedMs() + PolicyHistory.LOG_TIMEOUT_MS;
        }
        return exchange.receivedMs() + (countHosts(exchange.host().asn()) > 1 ? SYNC_DELAY_MS : 0);
    }

    boolean isDuringFault(Exchange exchange) {
        return faults.stream()
                .anyMatch(fault -> fault.startMs() <= exchange.receivedMs()
                        && exchange.sentMs() <= fault.endMs() + AvailabilityCheck.RECOVERY_MS);
    }
}
