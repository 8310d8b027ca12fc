package org.hopproof.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.lab.cluster.LabFiles.Report;
import org.hopproof.lab.cluster.ProcessStatus.State;

/** The processes of a lab together: who leads, and when they are ready. Thread-safe. */
final class ProcessGroup {
    static final Duration READY_TIMEOUT = Duration.ofMinutes(15);
    static final Duration FAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

    private final LabFiles files;
    private final FederationLayout layout;
    private final Map<String, ProcessControl> controls = new LinkedHashMap<>();

    ProcessGroup(LabFiles files, Manifest manifest) {
        this.files = files;
        layout = manifest.layout();
        manifest.launches().forEach(launch -> controls.put(launch.name(), new ProcessControl(files, launch)));
    }

    Collection<ProcessControl> getControls() {
        return controls.values();
    }

    ProcessControl getControl(String name) {
        ProcessControl control = controls.get(name);
        if (control == null) {
            throw new BadInputException(
                    "the lab has no process '" + name + "'; it has " + String.join(", ", controls.keySet()));
        }
        return control;
    }

    List<ProcessControl> findProcesses(ProcessKind kind, State... states) throws IOException {
        Faults faults = files.readFaults();
        List<ProcessControl> found = new ArrayList<>();
        for (ProcessControl control : controls.values()) {
            if (control.getKind() == kind && List.of(states).contains(control.readState(faults))) {
                found.add(control);
            }
        }
        return found;
    }

    Optional<String> findLogLeader() throws IOException {
        String leader = null;
        long highestTerm = 0;
        for (ProcessControl replica : findProcesses(ProcessKind.LOG, State.RUNNING)) {
            long term = replica.findReport().map(Report::leaderTerm).orElse(0L);
            if (term > highestTerm) {
                highestTerm = term;
                leader = replica.getName();
            }
        }
        return Optional.ofNullable(leader);
    }

    /** Waits until every process is ready and connected to its relays, and each host reaches every host of the layout. */
    void awaitAllReady(Consumer<String> progress) throws IOException {
        waitWithProgress("the lab to be ready", progress, () -> {
            List<ProcessControl> pending = new ArrayList<>();
            for (ProcessControl control : controls.values()) {
                if (!control.checkReady()
                        || !checkRelaysConnected(control)
                        || !control.checkConnected(layout.hosts().size())) {
                    pending.add(control);
                }
            }
            return pending.isEmpty() ? Optional.empty() : Optional.of(describeProgress(pending));
        });
    }

    /** See {@link Lab#awaitBundles}. */
    void awaitBundles(int expectedCount, Consumer<String> progress) throws IOException {
        for (ProcessControl relay : findProcesses(ProcessKind.RELAY, State.values())) {
            waitWithProgress(relay.getName() + " to hold " + expectedCount + " bundles", progress, () -> {
                int count = relay.checkReady()
                        ? relay.findReport().map(Report::bundleCount).orElse(0)
                        : 0;
                if (relay.findReport().map(Report::unstoredBundleCount).orElse(0) > 0) {
                    throw new IOException("%s lacks the memory for %d bundles; its output is in %s"
                            .formatted(relay.getName(), expectedCount, files.getControlDirectory()));
                }
                return count >= expectedCount
                        ? Optional.empty()
                        : Optional.of("%s holds %d of %d bundles".formatted(relay.getName(), count, expectedCount));
            });
            relay.findReport()
                    .filter(report -> expectedCount > 0)
                    .ifPresent(report -> progress.accept("%s had %d bundles %d ms after its warm-up"
                            .formatted(relay.getName(), report.bundleCount(), report.fillMillis())));
        }
    }

    /** Waits until {@code pendingWork} describes nothing. */
    private void waitWithProgress(String subject, Consumer<String> progress, Polling.Query<String> pendingWork)
            throws IOException {
        long startNanos = System.nanoTime();
        long[] progressCount = {0};
        Polling.waitUntil(
                subject + "; the processes' output is in " + files.getControlDirectory(), READY_TIMEOUT, () -> {
                    Optional<String> description = pendingWork.find();
                    long elapsedNanos = System.nanoTime() - startNanos;
                    if (description.isPresent() && elapsedNanos / PROGRESS_INTERVAL_NANOS > progressCount[0]) {
                        progressCount[0] = elapsedNanos / PROGRESS_INTERVAL_NANOS;
                        progress.accept(
                                "%3d s: %s".formatted(TimeUnit.NANOSECONDS.toSeconds(elapsedNanos), description.get()));
                    }
                    return description.isEmpty();
                });
    }

    private boolean checkRelaysConnected(ProcessControl control) throws IOException {
        int relayCount = layout.relays().size();
        int expectedCount = switch (control.getKind()) {
            case HOST ->
                NodeConfig.load(files.getProcessDirectory(control.getName()).getConfigFile(ProcessKind.HOST))
                        .relays
                        .size();
            case RELAY -> relayCount - 1;
            case LOG -> 0;
        };
        return control.findReport().map(Report::connectedRelayCount).orElse(0) >= expectedCount;
    }

    private String describeProgress(List<ProcessControl> pending) throws IOException {
        String text = "%d of %d processes ready".formatted(controls.size() - pending.size(), controls.size());
        ProcessControl first = pending.get(0);
        if (first.getKind() == ProcessKind.LOG) {
            return text;
        }
        Optional<Report> report = first.findReport().filter(found -> first.getKind() == ProcessKind.HOST);
        return report.map(found -> "%s; %s sees %d of %d networks committed and reaches %d of %d hosts"
                        .formatted(
                                text,
                                first.getName(),
                                found.committedCount(),
                                layout.memberCount(),
                                found.connectedHostCount(),
                                layout.hosts().size()))
                .orElse("%s; %s has links to %d relays"
                        .formatted(
                                text,
                                first.getName(),
                                first.findReport()
                                        .map(Report::connectedRelayCount)
                                        .orElse(0)));
    }

    /** See {@link Lab#awaitReady}. */
    boolean awaitReady(ProcessControl control) throws IOException {
        Polling.waitUntil(
                control.getName() + " to be ready; see " + files.getOutputFile(control.getName()),
                READY_TIMEOUT,
                () -> control.checkReady()
                        ? checkReconnected(control)
                        : control.findReport().isPresent() && !canReachQuorum(control));
        return control.checkReady();
    }

    /** Returns whether each running host reaches its relays and every running host that no fault keeps from it. */
    private boolean checkReconnected(ProcessControl restarted) throws IOException {
        if (restarted.getKind() == ProcessKind.LOG) {
            return true;
        }
        List<ProcessControl> relays = findProcesses(ProcessKind.RELAY, State.RUNNING);
        List<ProcessControl> hosts = findProcesses(ProcessKind.HOST, State.RUNNING);
        if (relays.size() < layout.relays().size()) {
            // Which hosts can reach each other then depends on their routes.
            return true;
        }
        for (ProcessControl host : hosts) {
            if (countReachable(host, relays) < relays.size()) {
                return true;
            }
            if (canReachQuorum(host) && !checkRelaysConnected(host)) {
                return false;
            }
        }
        for (ProcessControl host : hosts) {
            // A host that is cut off from the log may not know the others' addresses.
            if (canReachQuorum(host) && !host.checkConnected(countReachable(host, hosts))) {
                return false;
            }
        }
        return true;
    }

    /** A starting replica joins a majority that is already running, or else needs every replica. */
    private boolean canReachQuorum(ProcessControl control) throws IOException {
        int replicaCount = layout.replicas().size();
        boolean hasRemoteReplica =
                findProcesses(ProcessKind.LOG, State.values()).size() < replicaCount;
        return control.checkExecuting()
                && (hasRemoteReplica
                        || countReachable(control, findProcesses(ProcessKind.LOG, State.RUNNING)) > replicaCount / 2
                        || countReachable(control, findProcesses(ProcessKind.LOG, State.RUNNING, State.STARTING))
                                == replicaCount);
    }

    private int countReachable(ProcessControl origin, List<ProcessControl> targets) throws IOException {
        Faults faults = files.readFaults();
        return (int) targets.stream()
                .filter(target -> faults.isConnected(origin.getName(), target.getName()))
                .count();
    }

    /** Returns the present counters of each live process that the lab has not paused, by pid. */
    Map<Long, ProcessFigures> readFigures() throws IOException {
        long generation =
                files.updateFaults(faults -> faults.withRules(List.of())).generation();
        Map<Long, ProcessFigures> counters = new HashMap<>();
        for (ProcessControl control : controls.values()) {
            Polling.waitUntil(
                    control.getName() + " to report its counters",
                    FAULT_TIMEOUT,
                    () -> control.checkPausedByLab() || checkFaultsApplied(control, generation));
            Report report = control.findReport().orElse(null);
            if (report != null && !control.checkPausedByLab()) {
                counters.put(report.process().pid(), report.figures());
            }
        }
        return counters;
    }

    /** A process that has not reported yet, or is paused, reads the faults as soon as it runs. */
    void changeFaults(UnaryOperator<Faults> change) throws IOException {
        long generation = files.updateFaults(change).generation();
        for (ProcessControl control : controls.values()) {
            Polling.waitUntil(
                    control.getName() + " to apply the fault",
                    FAULT_TIMEOUT,
                    () -> !control.checkExecuting() || checkFaultsApplied(control, generation));
        }
    }

    private static boolean checkFaultsApplied(ProcessControl control, long generation) throws IOException {
        return control.findReport()
                .map(report -> report.faultGeneration() >= generation)
                .orElse(true);
    }
}
