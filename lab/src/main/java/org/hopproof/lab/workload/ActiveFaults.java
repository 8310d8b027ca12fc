package org.hopproof.lab.workload;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hopproof.core.Labels;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.workload.ReplayEvent.Fault;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that a replay has injected and not yet undone. Overlapping faults of one kind on one process end with the
 * last of them. If the program is interrupted, a shutdown hook undoes them. Thread-safe.
 */
final class ActiveFaults implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveFaults.class);

    record Key(ReplayEvent.Type type, String processName) {}

    private final ReplayTarget target;
    private final Map<Key, Integer> counts = new HashMap<>();
    private final Set<String> restartedNames = new LinkedHashSet<>();
    private final Thread shutdownHook = new Thread(this::undoAll, "undo-faults");
    private boolean isClosed;

    ActiveFaults(ReplayTarget target) {
        this.target = target;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    private Lab getLab() {
        return target.requireLab("a fault");
    }

    Key injectFault(Fault fault) throws IOException {
        Lab lab = getLab();
        String name = switch (fault.target()) {
            case HOST_OF_ASN -> lab.getHostName(fault.asn());
            case RELAY -> ProcessKind.RELAY.formatName(fault.relayIndex());
            case LOG_LEADER -> lab.awaitLogLeader();
            case LOG_FOLLOWER -> lab.findLogFollower().orElseThrow(() -> new IOException("no log follower is running"));
        };
        Key key = new Key(fault.type(), name);
        applyFault(key);
        return key;
    }

    private synchronized void applyFault(Key key) throws IOException {
        if (isClosed || counts.merge(key, 1, Integer::sum) > 1) {
            return;
        }
        LOG.info("{} {}", Labels.format(key.type()), key.processName());
        switch (key.type()) {
            case KILL -> getLab().kill(key.processName());
            case PAUSE -> getLab().pause(key.processName());
            default -> getLab().isolate(key.processName());
        }
    }

    synchronized void undoFault(Key key) throws IOException {
        if (!counts.containsKey(key) || counts.merge(key, -1, Integer::sum) > 0) {
            return;
        }
        counts.remove(key);
        LOG.info("undo {} {}", Labels.format(key.type()), key.processName());
        switch (key.type()) {
            case KILL -> {
                getLab().startProcess(key.processName());
                restartedNames.add(key.processName());
            }
            case PAUSE -> getLab().resume(key.processName());
            default -> getLab().heal(key.processName());
        }
    }

    private synchronized void undoAll() {
        isClosed = true;
        for (Key key : List.copyOf(counts.keySet())) {
            counts.put(key, 1);
            try {
                undoFault(key);
            } catch (IOException | RuntimeException e) {
                LOG.warn("cannot undo {} {}: {}", Labels.format(key.type()), key.processName(), e.getMessage());
            }
        }
    }

    @Override
    public void close() throws IOException {
        undoAll();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        for (String name : restartedNames) {
            getLab().awaitReady(name);
        }
    }
}
