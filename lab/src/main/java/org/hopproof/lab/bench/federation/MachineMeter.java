package org.hopproof.lab.bench.federation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hopproof.lab.bench.federation.Figures.Maximum;
import org.hopproof.lab.bench.federation.Figures.Sum;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MachineTimes;
import org.hopproof.lab.cluster.ProcessId;
import org.hopproof.lab.cluster.ProcessStatus;

/** Measures one machine's daemons and workers from outside, a phase at a time. Not thread-safe. */
final class MachineMeter {
    private static final String LIGHT_ROLE = "light";

    private record Usage(String role, long pid, long cpuMillis, long residentBytes, Path outputFile) {}

    private final Lab lab;
    private final Map<Long, Path> outputFilesByWorker;
    private final WarningReader warnings = new WarningReader();
    private final Map<Long, Long> startCpuMillisByPid = new HashMap<>();
    private MachineTimes startTimes = MachineTimes.read();
    private long startNanos;

    /** {@code outputFilesByWorker} has the workers' process ids as keys. */
    MachineMeter(Lab lab, Map<Long, Path> outputFilesByWorker) throws IOException {
        this.lab = lab;
        this.outputFilesByWorker = outputFilesByWorker;
    }

    private List<Usage> readUsages() throws IOException {
        List<Usage> usages = new ArrayList<>();
        for (ProcessStatus process : lab.getProcesses()) {
            Long pid = process.pid();
            if (pid != null) {
                usages.add(new Usage(
                        process.kind().toString(),
                        pid,
                        process.cpuMillis(),
                        process.residentBytes(),
                        lab.getOutputFile(process.name())));
            }
        }
        outputFilesByWorker.forEach((pid, file) -> ProcessId.find(pid)
                .ifPresent(worker -> usages.add(
                        new Usage(LIGHT_ROLE, pid, worker.readCpuMillis(), worker.readResidentBytes(), file))));
        return usages;
    }

    void beginPhase() throws IOException {
        readUsages().forEach(usage -> startCpuMillisByPid.put(usage.pid, usage.cpuMillis));
        startTimes = MachineTimes.read();
        startNanos = System.nanoTime();
    }

    long getPhaseMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** A process that has started during the phase counts with all its time, and one that has ended with none. */
    void endPhase(Figures figures) throws IOException {
        figures.raiseMaximum(Maximum.PHASE_MILLIS, getPhaseMillis());
        MachineTimes times = MachineTimes.read().subtract(startTimes);
        List<Usage> usages = readUsages();
        for (Usage usage : usages) {
            addUsage(usage, usage.cpuMillis - startCpuMillisByPid.getOrDefault(usage.pid, 0L), figures);
            warnings.readWarnings(usage.role, usage.outputFile, figures);
        }
        List<String> roles = usages.stream().map(Usage::role).distinct().toList();
        List<Long> millis = List.of(
                times.userMillis(), times.kernelMillis(), times.diskMillis(), times.idleMillis(), times.stolenMillis());
        for (int index = 0; index < millis.size() && !roles.isEmpty(); index++) {
            figures.addCount(
                    FederationReport.getMachineKey(
                            roles.size() == 1 ? roles.get(0) : "shared", FederationReport.MACHINE_STATES.get(index)),
                    millis.get(index));
        }
    }

    private static void addUsage(Usage usage, long cpuMillis, Figures figures) {
        long residentMib = usage.residentBytes >> 20;
        switch (usage.role) {
            case "log" -> {
                figures.addCount(Sum.REPLICA_CPU_MILLIS, cpuMillis);
                figures.raiseMaximum(Maximum.REPLICA_CPU_MILLIS, cpuMillis);
                figures.raiseMaximum(Maximum.REPLICA_RESIDENT_MIB, residentMib);
            }
            case "relay" -> {
                figures.addCount(Sum.RELAY_CPU_MILLIS, cpuMillis);
                figures.raiseMaximum(Maximum.RELAY_CPU_MILLIS, cpuMillis);
                figures.raiseMaximum(Maximum.RELAY_RESIDENT_MIB, residentMib);
            }
            case LIGHT_ROLE -> {
                figures.addCount(Sum.LIGHT_CPU_MILLIS, cpuMillis);
                figures.raiseMaximum(Maximum.LIGHT_RESIDENT_MIB, residentMib);
            }
            default -> figures.addCount(Sum.NODE_CPU_MILLIS, cpuMillis);
        }
    }
}
