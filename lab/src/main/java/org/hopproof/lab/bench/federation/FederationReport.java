package org.hopproof.lab.bench.federation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.Labels;
import org.hopproof.lab.bench.federation.Figures.Maximum;
import org.hopproof.lab.bench.federation.Figures.Sample;
import org.hopproof.lab.bench.federation.Figures.Sum;

/** The figures of the finished phases of a {@link FederationRun}, on {@code machineCount} machines. */
public record FederationReport(
        FederationPlan.Size size, int relayCount, int machineCount, Map<String, Figures> phases) {
    static final long MAX_START_MILLIS = 120_000;
    static final long MAX_PROPAGATION_MILLIS = 30_000;
    static final double MIN_TIMELY_SHARE = 0.999;

    /** A host, the log's leader and a relay. */
    private static final int KILLED_COUNT = 3;

    private static final int MAX_WARNING_COUNT = 6;

    /** The machine's states, as they are named in the keys of its times. */
    static final List<String> MACHINE_STATES = List.of("user", "kernel", "disk", "idle", "stolen");

    enum Phase {
        FIRST_START,
        RESTART,
        IDLE,
        CHANGES,
        TABLES,
        FAILURES;

        boolean isStart() {
            return this == FIRST_START || this == RESTART;
        }
    }

    /** Keeps only the phases that both have finished. */
    public FederationReport merge(FederationReport other) {
        Map<String, Figures> merged = new LinkedHashMap<>();
        phases.forEach((name, figures) -> {
            Figures otherFigures = other.phases.get(name);
            if (otherFigures != null) {
                Figures sum = new Figures();
                sum.addFigures(figures);
                sum.addFigures(otherFigures);
                merged.put(name, sum);
            }
        });
        return new FederationReport(size, relayCount, machineCount + other.machineCount, merged);
    }

    /** Returns each pass condition that the run has missed. */
    public List<String> listFailures() {
        List<String> failures = new ArrayList<>();
        for (Phase phase : Phase.values()) {
            Figures figures = phases.get(Labels.format(phase));
            (figures == null ? List.of("it did not finish") : listFailures(phase, figures))
                    .forEach(failure -> failures.add(Labels.format(phase) + ": " + failure));
        }
        return failures;
    }

    private List<String> listFailures(Phase phase, Figures figures) {
        List<String> failures = new ArrayList<>();
        if (figures.getSum(Sum.WRONG_RESULTS) > 0) {
            failures.add(figures.getSum(Sum.WRONG_RESULTS) + " results were wrong");
        }
        if (phase.isStart()) {
            long lateCount = size.hostCount()
                    - Stream.of(Sample.READY, Sample.NODE_READY)
                            .flatMap(sample -> figures.sortSamples(sample).stream())
                            .filter(millis -> millis <= MAX_START_MILLIS)
                            .count();
            if (lateCount > 0) {
                failures.add(lateCount + " hosts were not ready in " + MAX_START_MILLIS / 1000 + " s");
            }
            return failures;
        }
        long staleCount = figures.getSum(Sum.STALE_HOSTS) + figures.getSum(Sum.UNREADY_HOSTS);
        if (staleCount > 0) {
            failures.add(staleCount + " hosts were stale or not ready");
        }
        if (figures.getMaximum(Maximum.PROPAGATION_MILLIS) > MAX_PROPAGATION_MILLIS) {
            failures.add("a block took over " + MAX_PROPAGATION_MILLIS / 1000 + " s to reach a host");
        }
        long updateCount = figures.getSum(Sum.UPDATES);
        if (phase != Phase.IDLE && figures.getSum(Sum.TIMELY_UPDATES) < MIN_TIMELY_SHARE * Math.max(1, updateCount)) {
            failures.add(figures.getSum(Sum.TIMELY_UPDATES) + " of " + updateCount + " updates were decided in 200 ms");
        }
        if (phase == Phase.FAILURES && figures.getSum(Sum.KILLED_PROCESSES) != KILLED_COUNT) {
            failures.add(figures.getSum(Sum.KILLED_PROCESSES) + " processes were killed, not " + KILLED_COUNT);
        }
        return failures;
    }

    public String toText() {
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "%d hosts, of which %d are complete nodes; %d relays; %d machines; seed %d",
                size.hostCount(), size.nodeCount(), relayCount, machineCount, size.seed()));
        lines.add(format("%-34s", "")
                + phases.keySet().stream().map(name -> format("%18s", name)).collect(Collectors.joining()));
        addRow(lines, "seconds", figures -> formatSeconds(figures.getMaximum(Maximum.PHASE_MILLIS)));
        addTimeRows(lines);
        addCostRows(lines);
        addMachineRows(lines);
        phases.forEach((name, figures) -> listWarnings(figures).stream()
                .forEach(warning -> lines.add(format("%s, %d times: %s", name, warning.getValue(), warning.getKey()))));
        List<String> failures = listFailures();
        failures.forEach(failure -> lines.add("FAILED " + failure));
        if (failures.isEmpty()) {
            lines.add("All phases passed");
        }
        return String.join("\n", lines);
    }

    /** Returns the most frequent warnings, and as many errors. */
    private static List<Map.Entry<String, Long>> listWarnings(Figures figures) {
        return Stream.concat(
                        figures.sortWarnings().stream().limit(MAX_WARNING_COUNT),
                        figures.sortWarnings().stream()
                                .filter(warning -> warning.getKey().contains(" ERROR ")
                                        || warning.getKey().startsWith("wrong"))
                                .limit(MAX_WARNING_COUNT))
                .distinct()
                .toList();
    }

    private void addTimeRows(List<String> lines) {
        addRow(
                lines,
                "first sync, s: half/90%/last",
                figures -> formatSamples(figures, Sample.FIRST_SYNC, 0.9, size.getLightCount()));
        addRow(lines, "committed", figures -> formatSamples(figures, Sample.COMMITTED, 0.9, size.getLightCount()));
        addRow(lines, "ready", figures -> formatSamples(figures, Sample.READY, 0.9, size.getLightCount()));
        addRow(lines, "complete nodes ready", figures -> formatSamples(figures, Sample.NODE_READY, 0.9));
        addRow(lines, "relays full", figures -> formatSamples(figures, Sample.RELAY_FULL, 0.9));
        addRow(lines, "change, s: half/99%/last", figures -> formatSamples(figures, Sample.CHANGE, 0.99));
        addRow(
                lines,
                "changes acknowledged/failed",
                figures -> figures.sortSamples(Sample.CHANGE).size() + "/" + figures.getSum(Sum.FAILED_CHANGES));
        addRow(lines, "blocks", figures -> "" + figures.getSum(Sum.BLOCKS));
        addRow(lines, "oldest sync, s", figures -> formatSeconds(figures.getMaximum(Maximum.SYNC_AGE_MILLIS)));
        addRow(lines, "slowest block, s", figures -> formatSeconds(figures.getMaximum(Maximum.PROPAGATION_MILLIS)));
        addRow(
                lines,
                "hosts stale/not ready",
                figures -> figures.getSum(Sum.STALE_HOSTS) + "/" + figures.getSum(Sum.UNREADY_HOSTS));
        addRow(lines, "updates: % in 200 ms", figures -> formatShare(figures, Sum.TIMELY_UPDATES, Sum.UPDATES));
        addRow(lines, "lookups: % in 200 ms", figures -> formatShare(figures, Sum.TIMELY_LOOKUPS, Sum.LOOKUPS));
    }

    private void addCostRows(List<String> lines) {
        addRow(
                lines,
                "cores: busiest replica/relay",
                figures -> format(
                        "%.2f/%.2f",
                        divideByMillis(figures, figures.getMaximum(Maximum.REPLICA_CPU_MILLIS)),
                        divideByMillis(figures, figures.getMaximum(Maximum.RELAY_CPU_MILLIS))));
        addRow(
                lines,
                "us/host/s: replicas/relays/light",
                figures -> Stream.of(Sum.REPLICA_CPU_MILLIS, Sum.RELAY_CPU_MILLIS, Sum.LIGHT_CPU_MILLIS)
                        .map(sum ->
                                format("%.0f", 1e6 * divideByMillis(figures, figures.getSum(sum)) / size.hostCount()))
                        .collect(Collectors.joining("/")));
        addRow(
                lines,
                "kB/host: from relays/replicas",
                figures -> format(
                        "%.1f/%.1f",
                        figures.getSum(Sum.BYTES_FROM_RELAYS) / 1e3 / size.getLightCount(),
                        figures.getSum(Sum.BYTES_FROM_REPLICAS) / 1e3 / size.getLightCount()));
        addRow(
                lines,
                "connections: to relays/replicas",
                figures -> figures.getSum(Sum.RELAY_CONNECTIONS) + "/" + figures.getSum(Sum.REPLICA_CONNECTIONS));
        addRow(
                lines,
                "MiB: replica/relay/light process",
                figures -> Stream.of(
                                Maximum.REPLICA_RESIDENT_MIB, Maximum.RELAY_RESIDENT_MIB, Maximum.LIGHT_RESIDENT_MIB)
                        .map(maximum -> "" + figures.getMaximum(maximum))
                        .collect(Collectors.joining("/")));
    }

    private void addMachineRows(List<String> lines) {
        lines.add("machines, %: " + String.join("/", MACHINE_STATES));
        for (String role : List.of("log", "relay", "host", "light", "shared")) {
            addRow(lines, "  " + role, figures -> {
                long totalMillis = MACHINE_STATES.stream()
                        .mapToLong(state -> figures.getSum(getMachineKey(role, state)))
                        .sum();
                return totalMillis == 0
                        ? ""
                        : MACHINE_STATES.stream()
                                .map(state -> format(
                                        "%.0f", 100.0 * figures.getSum(getMachineKey(role, state)) / totalMillis))
                                .collect(Collectors.joining("/"));
            });
        }
    }

    static String getMachineKey(String role, String state) {
        return role + "_machine_" + state + "_millis";
    }

    private void addRow(List<String> lines, String title, Function<Figures, String> cell) {
        String cells = phases.values().stream()
                .map(figures -> format(" %17s", cell.apply(figures)))
                .collect(Collectors.joining());
        if (!cells.isBlank()) {
            lines.add(format("%-34s", title) + cells.stripTrailing());
        }
    }

    private static double divideByMillis(Figures figures, long value) {
        return (double) value / Math.max(1, figures.getMaximum(Maximum.PHASE_MILLIS));
    }

    private static String formatShare(Figures figures, Sum part, Sum total) {
        long totalCount = figures.getSum(total);
        return totalCount == 0 ? "" : format("%.3f of %d", 100.0 * figures.getSum(part) / totalCount, totalCount);
    }

    private static String formatSamples(Figures figures, Sample sample, double tailShare) {
        return formatSamples(figures, sample, tailShare, 0);
    }

    /** The shares are of at least {@code expectedCount} samples, so that hosts which never finished count as the slowest. */
    private static String formatSamples(Figures figures, Sample sample, double tailShare, int expectedCount) {
        List<Long> millis = figures.sortSamples(sample);
        return Stream.of(0.5, tailShare, 1.0)
                .filter(share -> !millis.isEmpty())
                .map(share -> (int) Math.ceil(share * Math.max(expectedCount, millis.size())) - 1)
                .map(index -> index < millis.size() ? formatSeconds(millis.get(index)) : "-")
                .collect(Collectors.joining("/"));
    }

    private static String formatSeconds(long millis) {
        return format(millis < 10_000 ? "%.2f" : "%.0f", millis / 1e3);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
