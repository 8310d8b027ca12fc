package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.hopproof.lab.cluster.CpuThrottle;
import org.hopproof.lab.cluster.Lab;

/** A process that fails after a fifth of a phase. The load generator on its machine causes the fault and undoes it. */
public record PlannedFault(Type type, String processName) {
    /** Stands for the replica that leads the log just before the phase. */
    public static final String LOG_LEADER = "log-leader";

    public enum Type {
        KILL,
        PAUSE,
        ISOLATE,
        /** The process keeps a third of its CPU time. */
        THROTTLE,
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
        // The process that opens a connection blocks it, so every machine takes part in an isolation.
        return isLocal(lab) || type == Type.ISOLATE ? Optional.of(this) : Optional.empty();
    }

    boolean isLocal(Lab lab) {
        return lab.hasProcess(processName);
    }

    /** The caller must close what this adds to {@code throttles}. */
    static void injectAll(List<PlannedFault> faults, Lab lab, List<CpuThrottle> throttles) throws IOException {
        for (String name : selectNames(faults, Type.THROTTLE)) {
            throttles.add(new CpuThrottle(lab, name));
        }
        for (String name : selectNames(faults, Type.KILL)) {
            lab.kill(name);
        }
        for (String name : selectNames(faults, Type.PAUSE)) {
            lab.pause(name);
        }
        if (selectNames(faults, Type.ISOLATE).length > 0) {
            lab.isolate(selectNames(faults, Type.ISOLATE));
        }
    }

    /** Does not wait until the processes are ready. */
    static void undoAll(List<PlannedFault> faults, Lab lab) throws IOException {
        for (String name : selectNames(faults, Type.KILL)) {
            lab.startProcess(name);
        }
        for (String name : selectNames(faults, Type.PAUSE)) {
            lab.resume(name);
        }
        lab.heal(selectNames(faults, Type.ISOLATE));
    }

    private static String[] selectNames(List<PlannedFault> faults, Type selectedType) {
        return faults.stream()
                .filter(fault -> fault.type == selectedType)
                .map(PlannedFault::processName)
                .toArray(String[]::new);
    }
}
