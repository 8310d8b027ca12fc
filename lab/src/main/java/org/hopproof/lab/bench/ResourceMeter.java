package org.hopproof.lab.bench;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.bench.MachineUsage.ProcessUsage;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MachineTimes;
import org.hopproof.lab.cluster.ProcessCounters;
import org.hopproof.lab.cluster.ProcessFigures;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.jspecify.annotations.Nullable;

/** Measures the processes of this machine over an interval. Not thread-safe. */
public final class ResourceMeter {

    private record OwnCounters(
            long nanos, long cpuMillis, long gcMillis, long compilationMillis, MachineTimes machine) {
        static OwnCounters read() throws IOException {
            return new OwnCounters(
                    System.nanoTime(),
                    ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toMillis(),
                    ProcessCounters.readGcMillis(),
                    ProcessCounters.readCompilationMillis(),
                    MachineTimes.read());
        }
    }

    private final Lab lab;
    private final Map<Long, ProcessFigures> startValuesByPid;
    private final Map<Long, Long> cpuMillisByPid = new HashMap<>();
    private final Map<String, Long> cpuMillisByKind = new TreeMap<>();
    private final Map<String, Long> residentBytesByKind = new TreeMap<>();
    private OwnCounters startCounters;
    private @Nullable MachineUsage machineUsage;
    private long hostStartBytes;
    private int unmeteredProcessCount;

    /** Reads the counters of the processes of {@code lab}, which must stay idle until {@link #start}. */
    public ResourceMeter(Lab lab) throws IOException {
        this.lab = lab;
        startValuesByPid = lab.readFigures();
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
        Map<Long, ProcessFigures> endValuesByPid = lab.readFigures();
        Map<Counter, Long> increases = new EnumMap<>(Counter.class);
        Map<Counter, Long> endValues = new EnumMap<>(Counter.class);
        endValuesByPid.forEach((pid, values) -> values.counters().forEach((counter, value) -> {
            long startValue =
                    startValuesByPid.getOrDefault(pid, ProcessFigures.NONE).getValue(counter);
            increases.merge(counter, value - startValue, Long::sum);
            endValues.merge(counter, value, Long::sum);
        }));
        unmeteredProcessCount = (int) startValuesByPid.keySet().stream()
                .filter(pid -> !endValuesByPid.containsKey(pid))
                .count();
        MachineTimes machineTimes = counters.machine.subtract(startCounters.machine);
        machineUsage = new MachineUsage(
                Runtime.getRuntime().availableProcessors(),
                machineTimes,
                lab.getProcesses().stream()
                        .map(process -> measureProcess(process, endValuesByPid))
                        .toList());
        return new ResourceUsage(
                TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                increases,
                endValues,
                new TreeMap<>(cpuMillisByKind),
                new TreeMap<>(residentBytesByKind),
                hostStartBytes,
                TimeUnit.NANOSECONDS.toMillis(counters.nanos - startCounters.nanos)
                        * Runtime.getRuntime().availableProcessors(),
                machineTimes.userMillis() + machineTimes.kernelMillis(),
                machineTimes.stolenMillis(),
                counters.cpuMillis - startCounters.cpuMillis,
                counters.gcMillis - startCounters.gcMillis,
                counters.compilationMillis - startCounters.compilationMillis,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }

    private ProcessUsage measureProcess(ProcessStatus process, Map<Long, ProcessFigures> endValuesByPid) {
        ProcessFigures start = startValuesByPid.getOrDefault(process.pid(), ProcessFigures.NONE);
        ProcessFigures end = endValuesByPid.getOrDefault(process.pid(), ProcessFigures.NONE);
        Counter gcCounter = process.kind() == ProcessKind.HOST ? Counter.HOST_GC_MILLIS : Counter.RELAY_GC_MILLIS;
        return new ProcessUsage(
                process.name(),
                process.kind(),
                end.loops().subtract(start.loops()),
                Math.max(0, end.getValue(gcCounter) - start.getValue(gcCounter)));
    }

    /** Returns the parts of the interval that {@link #stop} has ended. */
    MachineUsage getMachineUsage() {
        return Objects.requireNonNull(machineUsage);
    }

    /** Returns the number of processes whose counters {@link #stop} lacked, because they were killed or paused. */
    int getUnmeteredProcessCount() {
        return unmeteredProcessCount;
    }
}
