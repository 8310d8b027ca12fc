package org.hopproof.promises.check;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.hopproof.promises.history.Event.Exchange;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.VersionRead;

/** The release that each host ran over time. */
final class HostVersions {
    private final Map<Host, List<VersionRead>> readsByHost;

    HostVersions(List<VersionRead> reads) {
        readsByHost = reads.stream().collect(Collectors.groupingBy(VersionRead::host));
    }

    /** Names each release that was read from the last read before the exchange to the first one after it. */
    String getVersion(Exchange exchange) {
        Set<String> versions = new TreeSet<>();
        for (VersionRead read : readsByHost.getOrDefault(exchange.host(), List.of())) {
            if (read.receivedMs() < exchange.sentMs()) {
                versions.clear();
            }
            versions.add(read.version());
            if (read.sentMs() > exchange.receivedMs()) {
                break;
            }
        }
        return versions.isEmpty() ? "an unknown release" : String.join(" or ", versions);
    }
}
