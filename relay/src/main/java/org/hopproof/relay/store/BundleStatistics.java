package org.hopproof.relay.store;

import java.util.Map;
import org.hopproof.net.MetricSet;

/**
 * A relay's bundles, and its totals since the start. The relay holds every bundle when {@code logHeight} includes the
 * last commit and {@code currentBundles} is the number of networks that seal.
 *
 * @param logHeight of the directory to which the next two refer
 * @param currentBundles networks whose current epoch has a bundle with entries here
 * @param awaitedBundles networks that are known to seal their current epoch, or are awaited, and have no bundle here
 * @param unsavedBundles those whose file could not be written
 * @param unstoredBundles current ones that do not fit into the memory, of {@code unstoredBytes} together
 * @param storedBytes includes predecessors, bundles ahead of their root, and the memory reserved for transfers
 * @param refusedBundles offers that exceeded a network's rate or the capacity
 * @param sourceFaults transfers that stalled or did not match their hash, and malformed or forged frames
 */
public record BundleStatistics(
        long logHeight,
        int currentBundles,
        int awaitedBundles,
        int unsavedBundles,
        int unstoredBundles,
        long unstoredBytes,
        long storedBytes,
        long capacityBytes,
        long hits,
        long misses,
        long awaitedLookups,
        long bytesFromHosts,
        long bytesFromRelays,
        long sentBytes,
        long refusedBundles,
        long sourceFaults) {
    public void addMetrics(MetricSet metrics) {
        metrics.addGauge("relay_log_height", "The log height to which the counts of bundles refer", logHeight);
        metrics.addGauge("relay_bundles", "Networks whose current bundle is stored", currentBundles);
        metrics.addGauge("relay_awaited_bundles", "Networks whose current bundle has yet to arrive", awaitedBundles);
        metrics.addGauge("relay_unsaved_bundles", "Bundles whose file could not be written", unsavedBundles);
        metrics.addGauge("relay_unstored_bundles", "Current bundles that do not fit into the memory", unstoredBundles);
        metrics.addGauge("relay_unstored_bundle_bytes", "The size of those bundles", unstoredBytes);
        metrics.addGauge("relay_bundle_bytes", "Memory that bundles use or have reserved", storedBytes);
        metrics.addGauge("relay_bundle_capacity_bytes", "The limit on that memory", capacityBytes);
        metrics.addCounter(
                "relay_lookups",
                "Lookups of sealed answers",
                "result",
                Map.of("hit", hits, "miss", misses, "awaited", awaitedLookups));
        metrics.addCounter(
                "relay_bundle_received_bytes",
                "Bytes of bundles received",
                "source",
                Map.of("host", bytesFromHosts, "relay", bytesFromRelays));
        metrics.addCounter("relay_bundle_sent_bytes", "Bytes of bundles sent to other relays", sentBytes);
        metrics.addCounter("relay_refused_bundles", "Offers above a network's rate or the capacity", refusedBundles);
        metrics.addCounter(
                "relay_bundle_source_faults", "Interrupted or altered transfers, and malformed frames", sourceFaults);
    }
}
