package org.hopproof.lab.bench.federation;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hopproof.core.Labels;

/** What one process or many have measured in one phase. Keys are lower-case names. Thread-safe. */
public final class Figures {
    /** A number of which merged figures have the sum. */
    enum Sum {
        STALE_HOSTS,
        UNREADY_HOSTS,
        FAILED_CHANGES,
        BYTES_FROM_RELAYS,
        BYTES_FROM_REPLICAS,
        RELAY_CONNECTIONS,
        REPLICA_CONNECTIONS,
        BLOCKS,
        TABLE_HOSTS,
        LOOKUPS,
        TIMELY_LOOKUPS,
        UPDATES,
        TIMELY_UPDATES,
        WRONG_RESULTS,
        KILLED_PROCESSES,
        REPLICA_CPU_MILLIS,
        RELAY_CPU_MILLIS,
        NODE_CPU_MILLIS,
        LIGHT_CPU_MILLIS
    }

    /** A number of which merged figures have the maximum. */
    enum Maximum {
        PHASE_MILLIS,

        /** From the sending of a host's successful sync to the end of its next. */
        SYNC_AGE_MILLIS,

        /** From the first sight of a block in a process to its arrival at one of that process's hosts. */
        PROPAGATION_MILLIS,
        REPLICA_CPU_MILLIS,
        RELAY_CPU_MILLIS,
        REPLICA_RESIDENT_MIB,
        RELAY_RESIDENT_MIB,
        LIGHT_RESIDENT_MIB
    }

    /** Durations in milliseconds. Those of a start count from the start of the phase. */
    enum Sample {
        FIRST_SYNC,
        COMMITTED,
        READY,
        NODE_READY,
        RELAY_FULL,
        CHANGE
    }

    @JsonProperty
    private final Map<String, Long> sums;

    @JsonProperty
    private final Map<String, Long> maxima;

    @JsonProperty
    private final Map<String, List<Long>> samples;

    /** The number of times that each warning was logged, or each kind of miss was seen. */
    @JsonProperty
    private final Map<String, Long> warnings;

    Figures() {
        this(Map.of(), Map.of(), Map.of(), Map.of());
    }

    @JsonCreator
    private Figures(
            @JsonProperty("sums") Map<String, Long> sums,
            @JsonProperty("maxima") Map<String, Long> maxima,
            @JsonProperty("samples") Map<String, List<Long>> samples,
            @JsonProperty("warnings") Map<String, Long> warnings) {
        this.sums = new TreeMap<>(sums);
        this.maxima = new TreeMap<>(maxima);
        this.samples = new TreeMap<>(samples);
        this.warnings = new TreeMap<>(warnings);
    }

    synchronized void addCount(Sum sum, long count) {
        addCount(Labels.format(sum), count);
    }

    synchronized void addCount(String name, long count) {
        sums.merge(name, count, Long::sum);
    }

    synchronized void raiseMaximum(Maximum maximum, long value) {
        maxima.merge(Labels.format(maximum), value, Math::max);
    }

    synchronized void addSample(Sample sample, long millis) {
        samples.computeIfAbsent(Labels.format(sample), unused -> new ArrayList<>())
                .add(millis);
    }

    synchronized void addWarning(String text, long count) {
        warnings.merge(text, count, Long::sum);
    }

    /** No other thread may change {@code other}. */
    synchronized void addFigures(Figures other) {
        other.sums.forEach(this::addCount);
        other.maxima.forEach((name, value) -> maxima.merge(name, value, Math::max));
        other.samples.forEach((name, values) ->
                samples.computeIfAbsent(name, unused -> new ArrayList<>()).addAll(values));
        other.warnings.forEach(this::addWarning);
    }

    /** Returns the figures so far, and starts again from none. */
    synchronized Figures takeFigures() {
        Figures taken = new Figures(sums, maxima, samples, warnings);
        List.of(sums, maxima, samples, warnings).forEach(Map::clear);
        return taken;
    }

    synchronized long getSum(Sum sum) {
        return getSum(Labels.format(sum));
    }

    synchronized long getSum(String name) {
        return sums.getOrDefault(name, 0L);
    }

    synchronized long getMaximum(Maximum maximum) {
        return maxima.getOrDefault(Labels.format(maximum), 0L);
    }

    synchronized List<Long> sortSamples(Sample sample) {
        return samples.getOrDefault(Labels.format(sample), List.of()).stream()
                .sorted()
                .toList();
    }

    /** Returns the most frequent first. */
    synchronized List<Map.Entry<String, Long>> sortWarnings() {
        return warnings.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .toList();
    }
}
