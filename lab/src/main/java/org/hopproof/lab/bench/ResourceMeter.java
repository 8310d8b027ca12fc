package org.hopproof.lab.bench;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessCounters;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;

/** Measures the processes of this machine over an interval. Not thread-safe. */
public final class ResourceMeter {

    private static final int MILLIS_PER_TICK = 10;

    /** The columns user, nice, system, irq and softirq of /proc/stat. */
    private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

    private static final int STEAL_COLUMN = 8;

    private record OwnCounters(
            long nanos, long cpuMillis, long gcMillis, long compilationMillis, long machineMillis, long stolenMillis) {
        static OwnCounters read() throws IOException {
            String[] columns = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
            return new OwnCounters(
                    System.nanoTime(),
                    ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toMillis(),
                    ProcessCounters.readGcMillis(),
                    ProcessCounters.readCompilationMillis(),
                    BUSY_COLUMNS.stream()
                            .mapToLong(column -> MILLIS_PER_TICK * Long.parseLong(columns[column]))
                            .sum(),
                    MILLIS_PER_TICK * Long.parseLong(columns[STEAL_COLUMN]));
        }
    }

    private final Lab lab;
    private final Map<Long, Map<Counter, Long>> startValuesByPid;
    private final Map<Long, Long> cpuMillisByPid = new HashMap<>();
    private final Map<String, Long> cpuMillisByKind = new TreeMap<>();
    private final Map<String, Long> residentBytesByKind = new TreeMap<>();
    private OwnCounters startCounters;
    private long hostStartBytes;
    private int unmeteredProcessCount;

    /** Reads the counters of the processes of {@code lab}, which must stay idle until {@link #start}. */
    public ResourceMeter(Lab lab) throws IOException {
        this.lab = lab;
        startValuesByPid = lab.readCounters();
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
        for (ProcessStatus process : lab.getProcesses()) {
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
        Map<Long, Map<Counter, Long>> endValuesByPid = lab.readCounters();
        Map<Counter, Long> increases = new EnumMap<>(Counter.class);
        Map<Counter, Long> endValues = new EnumMap<>(Counter.class);
        endValuesByPid.forEach((pid, values) -> values.forEach((counter, value) -> {
            long startValue = startValuesByPid.getOrDefault(pid, Map.of()).getOrDefault(counter, 0L);
            increases.merge(counter, value - startValue, Long::sum);
            endValues.merge(counter, value, Long::sum);
        }));
        unmeteredProcessCount = (int) startValuesByPid.keySet().stream()
                .filter(pid -> !endValuesByPid.containsKey(pid))
                .count();
        return new ResourceUsage(
                TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                increases,
                endValues,
                new TreeMap<>(cpuMillisByKind),
                new TreeMap<>(residentBytesByKind),
                hostStartBytes,
                TimeUnit.NANOSECONDS.toMillis(counters.nanos - startCounters.nanos)
                        * Runtime.getRuntime().availableProcessors(),
                counters.machineMillis - startCounters.machineMillis,
                counters.stolenMillis - startCounters.stolenMillis,
                counters.cpuMillis - startCounters.cpuMillis,
                counters.gcMillis - startCounters.gcMillis,
                counters.compilationMillis - startCounters.compilationMillis,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    /** Returns the number of processes whose counters {@link #stop} lacked, because they were killed or paused. */
    int getUnmeteredProcessCount() {
        return unmeteredProcessCount;
    }
}
