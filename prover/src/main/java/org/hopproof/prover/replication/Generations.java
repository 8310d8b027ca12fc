package org.hopproof.prover.replication;

import java.time.Instant;
import java.util.Map;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.replication.SharedSettings.Entry;

/**
 * The version vector of one network's {@link SharedSettings}. A <b>generation</b> is the time of a host's latest own change
 * in seconds. A host's <b>marker</b> says that the entries include all that the host had at a generation. Markers are
 * entries themselves, so backups carry them, and version 0.3.0 stores and forwards them without reading them.
 */
public final class Generations {
    private static final String MARKER_KEY_PREFIX = "host-generation/";

    /** The time of generation 0. */
    private static final long START_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    private Generations() {}

    static long computeStartMillis(long generation) {
        return START_MILLIS + generation * 1000;
    }

    public static long computeGeneration(long wallMillis) {
        return Math.min(Integer.MAX_VALUE, (wallMillis - START_MILLIS) / 1000);
    }

    /** Returns the generation of the latest of {@code entries} that is not a marker, or 0. */
    static long computeLatestGeneration(Map<String, Entry> entries) {
        return entries.entrySet().stream()
                .filter(entry -> !isMarker(entry.getKey()))
                .mapToLong(entry -> computeGeneration(entry.getValue().changedMillis()))
                .reduce(0, Math::max);
    }

    static boolean isMarker(String key) {
        return key.startsWith(MARKER_KEY_PREFIX);
    }

    static Map<String, Entry> createMarker(Fingerprint host, long generation) {
        return Map.of(MARKER_KEY_PREFIX + host, new Entry(computeStartMillis(generation), ""));
    }

    /** Returns 0 if {@code entries} have no marker of {@code host}. */
    static long readMarker(Map<String, Entry> entries, Fingerprint host) {
        Entry marker = entries.get(MARKER_KEY_PREFIX + host);
        return marker == null ? 0 : computeGeneration(marker.changedMillis());
    }
}
