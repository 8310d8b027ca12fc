package org.hopproof.lab.bench;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.verifier.VerifierStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the processes of this machine over an interval. Not thread-safe. */
public final class ResourceMeter {
    private static final Logger LOG = LoggerFactory.getLogger(ResourceMeter.class);
    private static final int MILLIS_PER_TICK = 10;

    /** The columns user, nice, system, irq and softirq of /proc/stat. */
    private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

    /** Lists the hosts, relays and log replicas on this machine. */
    @FunctionalInterface
    public interface ProcessSource {
        List<ProcessStatus> getProcesses() throws IOException;
    }

    private record OwnCounters(long nanos, long cpuMillis, long gcMillis, long compilationMillis, long machineMillis) {
        static OwnCounters read() throws IOException {
            String[] columns = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
            return new OwnCounters(
                    System.nanoTime(),
                    ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toMillis(),
                    ManagementFactory.getGarbageCollectorMXBeans().stream()
                            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                            .sum(),
                    ManagementFactory.getCompilationMXBean().getTotalCompilationTime(),
                    BUSY_COLUMNS.stream()
                            .mapToLong(column -> MILLIS_PER_TICK * Long.parseLong(columns[column]))
                            .sum());
        }
    }

    private final List<ApiClient> hostClients;
    private final ProcessSource processSource;
    private final List<Optional<VerifierStatistics>> startStatistics;
    private final Map<Long, Long> cpuMillisByPid = new HashMap<>();
    private final Map<String, Long> cpuMillisByKind = new TreeMap<>();
    private final Map<String, Long> residentBytesByKind = new TreeMap<>();
    private OwnCounters startCounters;
    private long hostStartBytes;
    private int unmeteredHostCount;

    /** Reads the counters of {@code hostClients}, one for each host. They must stay idle until {@link #start}. */
    public ResourceMeter(List<ApiClient> hostClients, ProcessSource processSource) throws IOException {
        this.hostClients = hostClients;
        this.processSource = processSource;
        startStatistics = readStatistics();
        // A first sample loads the classes, so that the one just before the traffic is quick.
        sampleProcesses();
        startCounters = OwnCounters.read();
    }

    public void start() throws IOException {
        sampleProcesses();
        cpuMillisByKind.clear();
        hostStartBytes = residentBytesByKind.getOrDefault(ProcessKind.HOST.toString(), 0L);
        startCounters = OwnCounters.read();
    }

    /** Call this before a process is killed, or its CPU time since the last sample is lost. */
    void sampleProcesses() throws IOException {
        residentBytesByKind.clear();
        for (ProcessStatus process : processSource.getProcesses()) {
            if (process.pid() != null) {
                long previousMillis = cpuMillisByPid.getOrDefault(process.pid(), 0L);
                cpuMillisByPid.put(process.pid(), Math.max(previousMillis, process.cpuMillis()));
                String kind = process.kind().toString();
                cpuMillisByKind.merge(kind, Math.max(0, process.cpuMillis() - previousMillis), Long::sum);
                residentBytesByKind.merge(kind, process.residentBytes(), Long::sum);
            }
        }
    }

    public ResourceUsage stop(long elapsedNanos) throws IOException {
        OwnCounters counters = OwnCounters.read();
        sampleProcesses();
        List<Optional<VerifierStatistics>> statistics = readStatistics();
        long questionCount = 0;
        long answerCount = 0;
        for (int host = 0; host < statistics.size(); host++) {
            VerifierStatistics before = startStatistics.get(host).orElse(null);
            VerifierStatistics after = statistics.get(host).orElse(null);
            if (before == null || after == null) {
                unmeteredHostCount++;
            } else {
                questionCount += Math.max(0, after.sentQuestions() - before.sentQuestions());
                answerCount += Math.max(0, after.verifiedAnswers() - before.verifiedAnswers());
            }
        }
        return new ResourceUsage(
                TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                questionCount,
                answerCount,
                new TreeMap<>(cpuMillisByKind),
                new TreeMap<>(residentBytesByKind),
                hostStartBytes,
                TimeUnit.NANOSECONDS.toMillis(counters.nanos - startCounters.nanos)
                        * Runtime.getRuntime().availableProcessors(),
                counters.machineMillis - startCounters.machineMillis,
                counters.cpuMillis - startCounters.cpuMillis,
                counters.gcMillis - startCounters.gcMillis,
                counters.compilationMillis - startCounters.compilationMillis,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    /** Returns the number of hosts whose questions {@link #stop} could not count. */
    int getUnmeteredHostCount() {
        return unmeteredHostCount;
    }

    /** A host that does not answer costs one figure, and not the remaining phases of a long run. */
    private List<Optional<VerifierStatistics>> readStatistics() {
        List<Optional<VerifierStatistics>> statistics = new ArrayList<>();
        for (ApiClient client : hostClients) {
            try {
                statistics.add(Optional.of(client.getHostStatus().statistics().verifier()));
            } catch (IOException e) {
                LOG.warn(
                        "cannot read the counters of {}: {}",
                        client.getProfile().httpAddress(),
                        e.getMessage());
                statistics.add(Optional.empty());
            }
        }
        return statistics;
    }
}
