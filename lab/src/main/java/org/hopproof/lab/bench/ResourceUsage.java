package org.hopproof.lab.bench;

import java.util.Map;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.ProcessKind;

/**
 * What the processes did and used from the start of a phase until its last result.
 *
 * @param increases how much the processes' counters rose
 * @param endValues the sums of those counters at the end
 * @param cpuMillis user and system time by kind of process: {@code host}, {@code relay} and {@code log}
 * @param residentBytes resident memory at the end, by kind of process
 * @param hostStartBytes the resident memory of all hosts at the start
 * @param availableCpuMillis the metered time multiplied by the cores
 * @param machineCpuMillis the busy time of the whole machines, their kernels and other programs included
 * @param stolenCpuMillis the time that a hypervisor withheld the cores
 * @param loadGcMillis the time that the load generator spent in garbage collection
 * @param loadCompilationMillis the time that it spent in JIT compilation
 */
public record ResourceUsage(
        long elapsedMillis,
        Map<Counter, Long> increases,
        Map<Counter, Long> endValues,
        Map<String, Long> cpuMillis,
        Map<String, Long> residentBytes,
        long hostStartBytes,
        long availableCpuMillis,
        long machineCpuMillis,
        long stolenCpuMillis,
        long loadCpuMillis,
        long loadGcMillis,
        long loadCompilationMillis,
        long loadHeapBytes) {
    public long getIncrease(Counter counter) {
        return increases.getOrDefault(counter, 0L);
    }

    public long getEndValue(Counter counter) {
        return endValues.getOrDefault(counter, 0L);
    }

    /** Returns the answers that verifiers requested, sealed or live. */
    public long questionCount() {
        return getIncrease(Counter.SENT_QUESTIONS);
    }

    public long hostCpuMillis() {
        return cpuMillis.getOrDefault(ProcessKind.HOST.toString(), 0L);
    }

    /** Returns the CPU time of all hosts, relays and log replicas divided by {@code count}, or 0 if that is 0. */
    public double computeCpuMicrosPer(long count) {
        return count == 0
                ? 0
                : 1e3 * cpuMillis.values().stream().mapToLong(millis -> millis).sum() / count;
    }

    /** Returns the share of all cores that {@code usedCpuMillis} is. */
    public double computeCpuShare(long usedCpuMillis) {
        return (double) usedCpuMillis / Math.max(1, availableCpuMillis);
    }

    ResourceUsage merge(ResourceUsage other) {
        return new ResourceUsage(
                Math.max(elapsedMillis, other.elapsedMillis),
                Merges.mergeMaps(increases, other.increases, Long::sum),
                Merges.mergeMaps(endValues, other.endValues, Long::sum),
                Merges.mergeMaps(cpuMillis, other.cpuMillis, Long::sum),
                Merges.mergeMaps(residentBytes, other.residentBytes, Long::sum),
                hostStartBytes + other.hostStartBytes,
                availableCpuMillis + other.availableCpuMillis,
                machineCpuMillis + other.machineCpuMillis,
                stolenCpuMillis + other.stolenCpuMillis,
                loadCpuMillis + other.loadCpuMillis,
                loadGcMillis + other.loadGcMillis,
                loadCompilationMillis + other.loadCompilationMillis,
                loadHeapBytes + other.loadHeapBytes);
    }
}
