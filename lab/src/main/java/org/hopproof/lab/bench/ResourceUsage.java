package org.hopproof.lab.bench;

/**
 * What the processes did and used from the start of a phase until its last result.
 *
 * @param questionCount the hop questions that verifiers sent, by the hosts' own counters
 * @param answerCount the answers whose proofs they verified
 * @param loadGcMillis the time that the load generator spent in garbage collection
 * @param hostStartBytes the resident memory of all hosts at the start; the other sizes are taken at the end
 */
public record ResourceUsage(
        long elapsedMillis,
        long questionCount,
        long answerCount,
        long hostCpuMillis,
        long logCpuMillis,
        long loadCpuMillis,
        long loadGcMillis,
        long hostStartBytes,
        long hostBytes,
        long logBytes,
        long loadHeapBytes) {

    /** Returns the CPU time of all hosts and log replicas divided by {@code count}, or 0 if that is 0. */
    public double computeCpuMicrosPer(long count) {
        return count == 0 ? 0 : 1e3 * (hostCpuMillis + logCpuMillis) / count;
    }

    ResourceUsage merge(ResourceUsage other) {
        return new ResourceUsage(
                Math.max(elapsedMillis, other.elapsedMillis),
                questionCount + other.questionCount,
                answerCount + other.answerCount,
                hostCpuMillis + other.hostCpuMillis,
                logCpuMillis + other.logCpuMillis,
                loadCpuMillis + other.loadCpuMillis,
                loadGcMillis + other.loadGcMillis,
                hostStartBytes + other.hostStartBytes,
                hostBytes + other.hostBytes,
                logBytes + other.logBytes,
                loadHeapBytes + other.loadHeapBytes);
    }
}
