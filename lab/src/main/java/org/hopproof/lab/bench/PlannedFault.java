package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.Optional;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessStatus;

/** A process that fails after a fifth of a phase. The load generator on its machine causes the fault and undoes it. */
public record PlannedFault(Type type, String processName) {
    /** Stands for the replica that leads the log just before the phase. */
    public static final String LOG_LEADER = "log-leader";

    public enum Type {
        KILL,
        PAUSE,
        ISOLATE,
        /** The user causes the fault, for example by cutting the machine's power. */
        EXTERNAL
    }

    /** Returns this fault with the name of its process on {@code lab}, or nothing if it is not injected there. */
    Optional<PlannedFault> resolveLocally(Lab lab) throws IOException {
        if (type == Type.EXTERNAL) {
            return Optional.empty();
        }
        if (processName.equals(LOG_LEADER)) {
            return lab.findLogLeader().map(leader -> new PlannedFault(type, leader));
        }
        boolean isLocal = lab.getProcesses().stream().map(ProcessStatus::name).anyMatch(processName::equals);
        return isLocal ? Optional.of(this) : Optional.empty();
    }

    void inject(Lab lab) throws IOException {
        switch (type) {
            case KILL -> lab.kill(processName);
            case PAUSE -> lab.pause(processName);
            case ISOLATE -> lab.isolate(processName);
            case EXTERNAL -> {}
        }
    }

    /** Does not wait until the process is ready. */
    void undo(Lab lab) throws IOException {
        switch (type) {
            case KILL -> lab.startProcess(processName);
            case PAUSE -> lab.resume(processName);
            case ISOLATE -> lab.heal(processName);
            case EXTERNAL -> {}
        }
    }
}
