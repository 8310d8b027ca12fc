package org.hopproof.lab.bench.relays;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.hopproof.core.verdict.Reason;

/**
 * The result of a {@link RelayBench}. CPU times are user and system time.
 *
 * @param connectedHostCount the simulated hosts that had both their links after the idle interval
 * @param askedHostCount the simulated hosts that the real host asked for {@code table}
 * @param tableUnknownCounts its unknown verdicts by reason. The origin of a route that the host refused is not asked
 */
public record RelayBenchReport(
        int hostCount,
        int relayCount,
        long seed,
        long connectedHostCount,
        long askedHostCount,
        HostCost host,
        RelayCost relays,
        Outcomes table,
        Map<Reason, Long> tableUnknownCounts,
        List<Load> loads) {
    private static final long DEADLINE_MICROS = TimeUnit.MILLISECONDS.toMicros(200);

    /**
     * @param reachSeconds from the start of the process until every host has replied to its probe
     * @param aloneHeapBytes the live heap before the simulated networks were admitted
     */
    public record HostCost(
            int socketCount, double idleCpuMillisPerSecond, long aloneHeapBytes, long heapBytes, double reachSeconds) {}

    /** @param directoryBytesPerHost what the admission of one network and its host adds to one relay's live heap */
    public record RelayCost(
            long directoryBytesPerHost,
            long heapBytesPerConnection,
            long residentBytesPerConnection,
            double idleCpuMicrosPerHostSecond) {}

    /** Verdicts or answers. {@code inTimeCount} were correct within 200 ms; the percentiles are of the correct ones. */
    public record Outcomes(
            long totalCount, long inTimeCount, long wrongCount, double p50Millis, double p99Millis, double p999Millis) {
        static Outcomes of(StepResult stepResult) {
            Histogram latencies = stepResult.decodeLatencies();
            return new Outcomes(
                    stepResult.totalCount(),
                    latencies.getCountBetweenValues(0, latencies.lowestEquivalentValue(DEADLINE_MICROS) - 1),
                    stepResult.wrongCount(),
                    latencies.getValueAtPercentile(50) / 1e3,
                    latencies.getValueAtPercentile(99) / 1e3,
                    latencies.getValueAtPercentile(99.9) / 1e3);
        }

        String toText() {
            return String.format(
                    Locale.ROOT,
                    "%.3f%% of %d in 200 ms, %d wrong; p50 %.1f, p99 %.1f, p99.9 %.1f ms",
                    100.0 * inTimeCount / totalCount,
                    totalCount,
                    wrongCount,
                    p50Millis,
                    p99Millis,
                    p999Millis);
        }
    }

    /** {@code relayCores} is the CPU time of all relays per second, and {@code relayMicrosPerQuestion} omits the idle part. */
    public record Load(int rate, double relayCores, double relayMicrosPerQuestion, Outcomes answers) {}

    /** Returns whether a result was wrong or a simulated host had lost a link. */
    public boolean hasFailed() {
        return connectedHostCount < hostCount
                || table.wrongCount > 0
                || loads.stream().anyMatch(load -> load.answers.wrongCount > 0);
    }

    public String toText() {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                """
                %d of %d simulated hosts connected to %d relays, seed %d
                host: %d sockets, idle %.1f ms/s, live heap %.1f MB (%.1f MB alone), reached all in %.1f s
                table: asked %d hosts; %s; unknown %s
                relays: idle %.0f us/s a host; %d B heap and %d B resident a connection; directory %d B a host""",
                connectedHostCount,
                hostCount,
                relayCount,
                seed,
                host.socketCount,
                host.idleCpuMillisPerSecond,
                host.heapBytes / 1e6,
                host.aloneHeapBytes / 1e6,
                host.reachSeconds,
                askedHostCount,
                table.toText(),
                tableUnknownCounts,
                relays.idleCpuMicrosPerHostSecond,
                relays.heapBytesPerConnection,
                relays.residentBytesPerConnection,
                relays.directoryBytesPerHost));
        loads.forEach(load -> lines.add(String.format(
                Locale.ROOT,
                "%d questions/s: relays use %.2f cores, %.1f us a question above idle; %s",
                load.rate,
                load.relayCores,
                load.relayMicrosPerQuestion,
                load.answers.toText())));
        return String.join("\n", lines);
    }
}
