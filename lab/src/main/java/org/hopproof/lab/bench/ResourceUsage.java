package org.hopproof.lab.bench;

import java.util.Map;
import org.hopproof.lab.cluster.ProcessKind;

/**
 * What the processes did and used from the start of a phase until its last result.
 *
 * @param questionCount the hop questions that verifiers sent, by the hosts' own counters
 * @param answerCount the answers whose proofs they verified
 * @param cpuMillis user and system time by kind of process: {@code host}, {@code relay} and {@code log}
 * @param residentBytes resident memory at the end, by kind of process
 * @param hostStartBytes the resident memory of all hosts at the start
 * @param availableCpuMillis the metered time multiplied by the cores
 * @param machineCpuMillis the busy time of the whole machines, their kernels and other programs included
 * @param loadGcMillis the time that the load generator spent in garbage collection
 * @param loadCompilationMillis the time that it spent in JIT compilation
 */
public record ResourceUsage(
        long elapsedMillis,
        long questionCount,
        long answerCount,
        Map<String, Long> cpuMillis,
        Map<String, Long> residentBytes,
        long hostStartBytes,
        long availableCpuMillis,
        long machineCpuMillis,
        long loadCpuMillis,
        long loadGcMillis,
        long loadCompilationMillis,
        long loadHeapBytes) {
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
                questionCount + other.questionCount,
                answerCount + other.answerCount,
                Merges.mergeMaps(cpuMillis, other.cpuMillis, Long::sum),
                Merges.mergeMaps(residentBytes, other.residentBytes, Long::sum),
                hostStartBytes + other.hostStartBytes,
                availableCpuMillis + other.availableCpuMillis,
                machineCpuMillis + other.machineCpuMillis,
                loadCpuMillis + other.loadCpuMillis,
                loadGcMillis + other.loadGcMillis,
                loadCompilationMillis + other.loadCompilationMillis,
                loadHeapBytes + other.loadHeapBytes);
    }
}
