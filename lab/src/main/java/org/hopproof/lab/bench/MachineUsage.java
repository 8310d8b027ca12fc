package org.hopproof.lab.bench;

import java.util.List;
import org.hopproof.lab.cluster.LoopTimes;
import org.hopproof.lab.cluster.MachineTimes;
import org.hopproof.lab.cluster.ProcessKind;

/** What one machine and each of its processes used in a phase. {@code coreCount} counts the cores that they may use. */
public record MachineUsage(int coreCount, MachineTimes times, List<ProcessUsage> processes) {
    /** {@code loops} is empty for a log replica, and for a process that was killed or paused. */
    public record ProcessUsage(String name, ProcessKind kind, LoopTimes loops, long gcMillis) {}

    boolean hasProcess(ProcessKind kind) {
        return processes.stream().anyMatch(process -> process.kind() == kind);
    }
}
