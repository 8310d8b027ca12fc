package org.hopproof.lab.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.workload.LoadReport;

/**
 * The outcome of one kind of traffic in a phase.
 *
 * @param passingShare the share that must be decided in time; 0 where the scenario itself causes misses
 * @param answeredInTimeCount results within the deadline, Unknown and refused included
 * @param newHopCount the distinct pairs of a verifier and a link on its paths
 * @param stalledMissCount the misses whose load generator was itself behind its schedule for half of their deadline
 * @param misses counts by reason, with {@code late} for a decided verdict after the deadline
 * @param missesByTime the same counts for each 100 ms of their scheduled time, by its start in milliseconds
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
        DistinctLinks distinctLinks,
        long stalledMissCount,
        Map<String, Long> misses,
        Map<Integer, Map<String, Long>> missesByTime,
        byte[] latencyMicros) {

    static TrafficReport of(Traffic traffic, LoadReport load) {
        Map<String, Long> misses = new TreeMap<>();
        Map<Integer, Map<String, Long>> missesByTime = load.getTimeline().countMissesByTime();
        missesByTime
                .values()
                .forEach(counts -> counts.forEach((cause, count) -> misses.merge(cause, count, Long::sum)));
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
                DistinctLinks.of(traffic.plan().collectLinks()),
                load.getTimeline().countMissesInStalls(),
                misses,
                missesByTime,
                encodeHistogram(load.getLatencyMicros()));
    }

    static byte[] encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    static byte[] mergeHistograms(byte[] first, byte[] second) {
        Histogram sum = decodeHistogram(first);
        sum.add(decodeHistogram(second));
        return encodeHistogram(sum);
    }

    public Histogram decodeLatencyMicros() {
        return decodeHistogram(latencyMicros);
    }

    static Histogram decodeHistogram(byte[] bytes) {
        try {
            Histogram histogram = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
            histogram.setAutoResize(true);
            return histogram;
        } catch (DataFormatException | RuntimeException e) {
            throw new BadInputException("a report has times that are no compressed HdrHistogram", e);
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

        return new TrafficReport(
                name,
                passingShare,
                Math.max(durationSeconds, other.durationSeconds),
                offeredCount + other.offeredCount,
                decidedInTimeCount + other.decidedInTimeCount,
                answeredInTimeCount + other.answeredInTimeCount,
                newHopCount + other.newHopCount,
                distinctLinks.merge(other.distinctLinks),
                stalledMissCount + other.stalledMissCount,
                Merges.mergeMaps(misses, other.misses, Long::sum),
                new TreeMap<>(Merges.mergeMaps(
                        missesByTime,
                        other.missesByTime,
                        (first, second) -> Merges.mergeMaps(first, second, Long::sum))),
                mergeHistograms(latencyMicros, other.latencyMicros));
    }
}
