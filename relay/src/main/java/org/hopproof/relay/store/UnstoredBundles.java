package org.hopproof.relay.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.BundleHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current bundles that a relay has refused for lack of memory. One thread changes it, and any may read it. */
final class UnstoredBundles {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnstoredBundles.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<Integer, BundleHeader> headersByAsn = new ConcurrentHashMap<>();
    private long lastWarningNanos;
    private boolean hasWarned;

    /** Follows each attempt to reserve memory for a network's current main bundle. */
    void recordReservation(BundleHeader header, boolean isReserved) {
        if (isReserved) {
            headersByAsn.remove(header.getProver());
        } else {
            headersByAsn.put(header.getProver(), header);
        }
    }

    /** Follows a change of the network's epoch or key. */
    void removeIfOutdated(int asn, Directory directory) {
        headersByAsn.computeIfPresent(asn, (unused, header) -> header.isCurrent(directory) ? header : null);
    }

    int getCount() {
        return headersByAsn.size();
    }

    long sumBytes() {
        return headersByAsn.values().stream()
                .mapToLong(BundleHeader::getBodyLength)
                .sum();
    }

    void warnIfDue(BundleCapacity capacity, long capacityBytes, long nowNanos) {
        if (!headersByAsn.isEmpty() && (!hasWarned || nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS)) {
            hasWarned = true;
            lastWarningNanos = nowNanos;
            LOGGER.warn(
                    "{} current bundles of {} MiB do not fit into {} MiB, so verifiers must ask their networks; {}",
                    getCount(),
                    (sumBytes() + (1 << 20) - 1) >> 20,
                    capacityBytes >> 20,
                    capacity.describeRemedy(capacityBytes));
        }
    }
}
