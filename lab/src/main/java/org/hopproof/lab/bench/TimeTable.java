package org.hopproof.lab.bench;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.lab.bench.MachineUsage.ProcessUsage;
import org.hopproof.lab.cluster.LoopTime;
import org.hopproof.lab.cluster.MachineTimes;
import org.hopproof.lab.cluster.ProcessKind;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of a phase went. Shares are in percent.
 *
 * @param processorLimitMs the least time in which the hosts' cores could check the phase's questions
 * @param bandwidthLimitMs the least time in which the relays could send what they sent; null if their rate is unknown
 * @param offeredMs the time over which the updates were offered, which no run can beat
 * @param finishedMs when half of the hosts had their last result, when 90% had, and when all had
 * @param lastHosts the hosts that finished after 90% had, or else the last one: how many for each cause
 * @param loops by kind of process, the shares of its event loops' time
 * @param machines by the kinds of process on a machine, the shares of its cores' time
 */
public record TimeTable(
        double processorLimitMs,
        @Nullable Double bandwidthLimitMs,
        long offeredMs,
        Map<String, Long> finishedMs,
        Map<String, Long> lastHosts,
        Map<String, Map<String, Double>> loops,
        Map<String, Map<String, Double>> machines) {

    /** The roofline of one question's cryptography, copies and table accesses. See journal/time-table.md. */
    private static final double ROOFLINE_MICROS = 2.0;

    /** A host differs from the median host if a figure is this many times as high. */
    private static final double OUTLIER_FACTOR = 1.25;

    /** A delay explains nothing below this share of the time. */
    private static final double MIN_DELAY_SHARE = 0.05;

    /** A host with its load. {@code withheldShare} is the time that its loops were runnable but had no core. */
    private record Host(HostLoad load, double withheldShare, double gcShare) {}

    /** @param relayMegabits what one relay's machine can send in a second, or 0 if that is unknown */
    public static TimeTable of(PhaseReport phase, double relayMegabits) {
        List<MachineUsage> machines = phase.machines();
        int hostCoreCount = selectMachines(machines, ProcessKind.HOST)
                .mapToInt(MachineUsage::coreCount)
                .sum();
        double meanRelayBytes = selectMachines(machines, ProcessKind.RELAY)
                .mapToLong(machine -> machine.times().sentBytes())
                .average()
                .orElse(0);
        List<Host> hosts = listHosts(phase);
        Map<String, Long> finishedMs = new LinkedHashMap<>();
        if (!hosts.isEmpty()) {
            finishedMs.put("half", getPercentile(hosts, 0.5).load().finishMillis());
            finishedMs.put("90%", getPercentile(hosts, 0.9).load().finishMillis());
            finishedMs.put("last", getPercentile(hosts, 1).load().finishMillis());
        }
        return new TimeTable(
                phase.usage().questionCount() * ROOFLINE_MICROS / 1e3 / Math.max(1, hostCoreCount),
                relayMegabits > 0 ? 8 * meanRelayBytes / (1e3 * relayMegabits) : null,
                phase.offeredMillis(),
                finishedMs,
                hosts.stream()
                        .skip(Math.min(Math.max(0, hosts.size() - 1), (int) Math.ceil(0.9 * hosts.size())))
                        .collect(Collectors.groupingBy(
                                host -> findCause(host, hosts), TreeMap::new, Collectors.counting())),
                computeLoopShares(phase),
                computeMachineShares(machines));
    }

    private static Stream<MachineUsage> selectMachines(List<MachineUsage> machines, ProcessKind kind) {
        return machines.stream().filter(machine -> machine.hasProcess(kind));
    }

    /** Returns the hosts that had load, in the order in which they finished. */
    private static List<Host> listHosts(PhaseReport phase) {
        double elapsedMillis = Math.max(1, phase.usage().elapsedMillis());
        Map<String, Host> hosts = new TreeMap<>();
        phase.hostLoads().forEach((name, load) -> hosts.put(name, new Host(load, 0, 0)));
        for (MachineUsage machine : phase.machines()) {
            double stolenShare = (double) machine.times().stolenMillis()
                    / Math.max(1, machine.times().sumMillis());
            for (ProcessUsage process : machine.processes()) {
                double queueShare = process.loops().getMillis(LoopTime.CORE_WAIT)
                        / (elapsedMillis * Math.max(1, process.loops().loopCount()));
                hosts.computeIfPresent(
                        process.name(),
                        (name, host) ->
                                new Host(host.load(), stolenShare + queueShare, process.gcMillis() / elapsedMillis));
            }
        }
        return hosts.values().stream()
                .sorted(Comparator.comparingLong(host -> host.load().finishMillis()))
                .toList();
    }

    private static <T> T getPercentile(List<T> sorted, double share) {
        return sorted.get((int) Math.ceil(share * sorted.size()) - 1);
    }

    private static String findCause(Host host, List<Host> hosts) {
        if (host.load().hasFailed()) {
            return "a fault";
        }
        if (host.withheldShare() > MIN_DELAY_SHARE && isOutlier(host, hosts, Host::withheldShare)) {
            return "less CPU time";
        }
        if (isOutlier(host, hosts, each -> each.load().updateCount())) {
            return "more updates";
        }
        return host.gcShare() > MIN_DELAY_SHARE && isOutlier(host, hosts, Host::gcShare)
                ? "garbage collection"
                : "no cause of its own";
    }

    private static boolean isOutlier(Host host, List<Host> hosts, ToDoubleFunction<Host> figure) {
        double median =
                getPercentile(hosts.stream().map(figure::applyAsDouble).sorted().toList(), 0.5);
        return figure.applyAsDouble(host) > OUTLIER_FACTOR * median;
    }

    private static Map<String, Map<String, Double>> computeLoopShares(PhaseReport phase) {
        Map<String, Map<String, Double>> sharesByKind = new TreeMap<>();
        phase.machines().stream()
                .flatMap(machine -> machine.processes().stream())
                .filter(process -> process.loops().loopCount() > 0)
                .collect(Collectors.groupingBy(ProcessUsage::kind))
                .forEach((kind, processes) -> {
                    Map<String, Long> millis = new LinkedHashMap<>();
                    long idleMillis = 0;
                    for (ProcessUsage process : processes) {
                        idleMillis +=
                                process.loops().loopCount() * phase.usage().elapsedMillis();
                        for (LoopTime use : LoopTime.values()) {
                            millis.merge(use.toString(), process.loops().getMillis(use), Long::sum);
                            idleMillis -= process.loops().getMillis(use);
                        }
                    }
                    millis.put("work_wait", Math.max(0, idleMillis));
                    sharesByKind.put(kind.toString(), toShares(millis));
                });
        return sharesByKind;
    }

    private static Map<String, Map<String, Double>> computeMachineShares(List<MachineUsage> machines) {
        Map<String, Map<String, Double>> sharesByKinds = new TreeMap<>();
        machines.stream()
                .collect(Collectors.toMap(TimeTable::describeKinds, MachineUsage::times, MachineTimes::add))
                .forEach((kinds, times) -> {
                    Map<String, Long> millis = new LinkedHashMap<>();
                    millis.put("user", times.userMillis());
                    millis.put("kernel", times.kernelMillis());
                    millis.put("disk", times.diskMillis());
                    millis.put("idle", times.idleMillis());
                    millis.put("stolen", times.stolenMillis());
                    sharesByKinds.put(kinds, toShares(millis));
                });
        return sharesByKinds;
    }

    private static String describeKinds(MachineUsage machine) {
        return machine.processes().stream()
                .map(process -> process.kind().toString())
                .distinct()
                .sorted()
                .collect(Collectors.joining("+"));
    }

    private static Map<String, Double> toShares(Map<String, Long> millis) {
        double total =
                Math.max(1, millis.values().stream().mapToLong(value -> value).sum());
        Map<String, Double> shares = new LinkedHashMap<>();
        millis.forEach((name, value) -> shares.put(name, Math.round(1e3 * value / total) / 10.0));
        return shares;
    }

    /** Returns the text for people. */
    List<String> toLines() {
        String limit = String.format(
                Locale.ROOT,
                "    limit ms: %,.0f on the hosts' cores at %.1f us a question%s; offered over %,d",
                processorLimitMs,
                ROOFLINE_MICROS,
                bandwidthLimitMs == null
                        ? ""
                        : String.format(Locale.ROOT, ", %,.0f on the relays' links", bandwidthLimitMs),
                offeredMs);
        return Stream.of(
                        Stream.of(
                                "  where the time went:",
                                limit,
                                "    hosts finished, ms: " + formatValues(finishedMs),
                                "    the last hosts had: " + formatValues(lastHosts)),
                        formatRows(loops, "loops"),
                        formatRows(machines, "machines"))
                .flatMap(lines -> lines)
                .toList();
    }

    private static Stream<String> formatRows(Map<String, Map<String, Double>> rows, String subject) {
        return rows.entrySet().stream()
                .map(row -> "    " + row.getKey() + " " + subject + ", %: " + formatValues(row.getValue()));
    }

    private static String formatValues(Map<String, ? extends Number> values) {
        return values.entrySet().stream()
                .map(entry -> entry.getKey().replace('_', ' ') + " " + entry.getValue())
                .collect(Collectors.joining(", "));
    }
}
