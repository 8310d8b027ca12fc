package org.hopproof.lab.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.workload.LoadReport;

/**
 * The outcome of one kind of traffic in a phase.
 *
 * @param passingShare the share that must be decided in time; 0 where the scenario itself causes misses
 * @param answeredInTimeCount results within the deadline, Unknown and refused included
 * @param newHopCount the distinct pairs of a verifier and a link on its paths
 * @param misses counts by reason, with {@code late} for a decided verdict after the deadline
 * @param missesBySecond the same misses by the second of their scheduled time
 * @param latencyMicros a compressed HdrHistogram of all results, from their scheduled times, accurate to 1%
 */
public record TrafficReport(
        String name,
        double passingShare,
        double durationSeconds,
        long offeredCount,
        long decidedInTimeCount,
        long answeredInTimeCount,
        long newHopCount,
        Map<String, Long> misses,
        Map<String, Long> missesBySecond,
        byte[] latencyMicros) {

    static TrafficReport of(Traffic traffic, LoadReport load) {
        Map<String, Long> misses = new TreeMap<>();
        for (Reason reason : Reason.values()) {
            if (reason != Reason.NONE && reason != Reason.ROUTE_LEAK) {
                misses.put(Labels.format(reason), load.getCount(reason));
            }
        }
        long decidedCount = load.getCount(Verdict.VALID) + load.getCount(Verdict.INVALID);
        misses.put("late", decidedCount - load.getDecidedInTimeCount());
        misses.put("no_result", traffic.getSize() - load.getResultCount());
        misses.values().removeIf(count -> count == 0);
        return new TrafficReport(
                traffic.name(),
                traffic.passingShare(),
                traffic.durationSeconds(),
                traffic.getSize(),
                load.getDecidedInTimeCount(),
                load.getAnsweredInTimeCount(),
                traffic.plan().countDistinctHops(),
                misses,
                load.getTimeline().countMissesBySecond(),
                encodeHistogram(load.getLatencyMicros()));
    }

    static byte[] encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    public Histogram decodeLatencyMicros() {
        try {
            Histogram histogram = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(latencyMicros), 0);
            histogram.setAutoResize(true);
            return histogram;
        } catch (DataFormatException | RuntimeException e) {
            throw new BadInputException("latency_micros of '" + name + "' is not a compressed HdrHistogram", e);
        }
    }

    public double computeOfferedRate() {
        return offeredCount / durationSeconds;
    }

    /** Returns 0 when nothing was offered. */
    public double computeDecidedShare() {
        return (double) decidedInTimeCount / Math.max(1, offeredCount);
    }

    TrafficReport merge(TrafficReport other) {
        Histogram latencies = decodeLatencyMicros();
        latencies.add(other.decodeLatencyMicros());
        return new TrafficReport(
                name,
                passingShare,
                Math.max(durationSeconds, other.durationSeconds),
                offeredCount + other.offeredCount,
                decidedInTimeCount + other.decidedInTimeCount,
                answeredInTimeCount + other.answeredInTimeCount,
                newHopCount + other.newHopCount,
                Merges.mergeMaps(misses, other.misses, Long::sum),
                Merges.mergeMaps(missesBySecond, other.missesBySecond, Long::sum),
                encodeHistogram(latencies));
    }
}
