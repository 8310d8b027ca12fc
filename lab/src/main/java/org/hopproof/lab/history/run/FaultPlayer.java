package org.hopproof.lab.history.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.FaultKind;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.run.FaultSchedule.Fault;
import org.hopproof.lab.history.run.FaultSchedule.Step;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.FileTrees;

/** Injects and undoes the faults of a schedule, and records each once its process is ready. Used by one thread. */
final class FaultPlayer {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
    /** About the duration of a commit, so that a kill can interrupt any of its steps. */
    private static final int MAX_KILL_DELAY_MILLIS = 30;

    private static final long[] CLOCK_STEP_MILLIS = {1_000, 20_000, 40_000, 3_600_000, 40L * 86_400_000};

    /** The faults that need the run's other clients. */
    interface HostActions {
        /** Waits for a whole second in which every update is decided. */
        void waitForSettledSecond() throws IOException;

        /** Starts a policy change on {@code host}, so that a commit is in progress during its fault. */
        void startChange(HostSpec host);

        /** Returns once a policy change on {@code host} is acknowledged. */
        void makeChange(HostSpec host) throws IOException, InterruptedException;

        void serveLies(HostSpec host, int durationMillis, SplittableRandom random)
                throws IOException, InterruptedException;

        void withholdAnswers(HostSpec host, int durationMillis) throws IOException, InterruptedException;

        void floodHost(HostSpec host, int durationMillis) throws InterruptedException;
    }

    private final Lab lab;
    private final List<String> replicas;
    private final HostActions actions;
    private final HistoryWriter history;
    private final FaultParameters parameters;
    private final Set<String> failedReplicas = new HashSet<>();

    FaultPlayer(Lab lab, FaultParameters parameters, HostActions actions, HistoryWriter history) {
        this.lab = lab;
        this.actions = actions;
        this.history = history;
        this.parameters = parameters;
        replicas = IntStream.range(0, parameters.lab.replicaCount)
                .mapToObj(ProcessKind.LOG::formatName)
                .toList();
    }

    /** Takes the first copy of each disk. A later one is taken whenever a process is killed. */
    void copyDisks() throws IOException {
        List<String> names = new ArrayList<>(replicas);
        lab.getHosts().forEach(host -> names.add(host.name()));
        for (String name : names) {
            lab.pause(name);
            copyDisk(name);
            lab.resume(name);
        }
    }

    /** Returns when every fault of {@code step} is undone and every process is ready. */
    void playStep(Step step) throws IOException, InterruptedException {
        String process = step.fault().kind().isLogFault()
                ? Lab.ANY_PROCESS
                : (step.fault().kind().isRelayFault() ? ProcessKind.RELAY : ProcessKind.HOST)
                        .formatName(step.processIndex());
        try (Tasks tasks = new Tasks("fault")) {
            for (Fault fault : step.hostFaults()) {
                tasks.startTask(() -> {
                    Thread.sleep(fault.durationMillis() / 4);
                    playFault(new Fault(fault.kind(), fault.durationMillis() * 3 / 4, fault.seed()), process);
                });
            }
            for (List<Fault> sequence : step.replicaSequences()) {
                tasks.startTask(() -> {
                    for (int index = 0;
                            index < sequence.size() && (index == 0 || tasks.sleepUnlessStopped(0));
                            index++) {
                        playReplicaFault(sequence.get(index));
                    }
                });
            }
            playFault(step.fault(), process);
            tasks.stopTasks();
        }
    }

    /** Half of the faults go to the leader, unless it is failed already. */
    private void playReplicaFault(Fault fault) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(~fault.seed());
        String leader = random.nextBoolean() ? lab.findLogLeader().orElse("") : "";
        String replica;
        synchronized (failedReplicas) {
            List<String> healthy = new ArrayList<>(replicas);
            healthy.removeAll(failedReplicas);
            replica = healthy.contains(leader) ? leader : healthy.get(random.nextInt(healthy.size()));
            failedReplicas.add(replica);
        }
        playFault(fault, replica);
        synchronized (failedReplicas) {
            failedReplicas.remove(replica);
        }
    }

    private void playFault(Fault fault, String process) throws IOException, InterruptedException {
        int startMillis = history.getNowMillis();
        parameters.lab.progress.accept("%5.1f s: %s of %s for %.1f s"
                .formatted(startMillis / 1e3, fault.kind(), process, fault.durationMillis() / 1e3));
        try {
            applyFault(fault, process, new SplittableRandom(fault.seed()));
        } finally {
            history.writeEvent(new Event.Fault(
                    fault.kind(), process, startMillis, history.getNowMillis(), getClockStepMillis(fault)));
        }
    }

    private static long getClockStepMillis(Fault fault) {
        SplittableRandom random = new SplittableRandom(fault.seed());
        return fault.kind() == FaultKind.CLOCK_STEP
                ? CLOCK_STEP_MILLIS[random.nextInt(CLOCK_STEP_MILLIS.length)] * (random.nextBoolean() ? 1 : -1)
                : 0;
    }

    private void applyFault(Fault fault, String process, SplittableRandom random)
            throws IOException, InterruptedException {
        int durationMillis = fault.durationMillis();
        switch (fault.kind()) {
            case KILL, OLD_DISK, EMPTY_DISK -> crashProcess(process, fault, random);
            case PAUSE, LONG_PAUSE, RELAY_PAUSE -> {
                lab.pause(process);
                holdFault(fault, process);
                lab.resume(process);
            }
            case PARTITION, ONE_WAY_PARTITION, DELAY -> {
                injectNetworkFault(process, fault.kind(), random);
                startChange(process);
                holdFault(fault, process);
                lab.heal(process);
            }
            case LOG_PARTITION -> partitionFromLog(process, durationMillis);
            case CLOCK_STEP -> {
                long stepMillis = getClockStepMillis(fault);
                lab.stepClock(process, stepMillis);
                Thread.sleep(durationMillis);
                lab.stepClock(process, -stepMillis);
            }
            case LYING_PROVER -> {
                lab.kill(process);
                actions.serveLies(getHost(process), durationMillis, random);
                restartProcesses(List.of(process));
            }
            case WITHHOLDING_PROVER -> {
                lab.kill(process);
                actions.withholdAnswers(getHost(process), durationMillis);
                restartProcesses(List.of(process));
            }
            case FLOOD -> actions.floodHost(getHost(process), durationMillis);
            case LOG_OUTAGE -> {
                int firstIndex = random.nextInt(replicas.size());
                List<String> killed = IntStream.range(0, random.nextInt(replicas.size() / 2, replicas.size()) + 1)
                        .mapToObj(offset -> replicas.get((firstIndex + offset) % replicas.size()))
                        .toList();
                for (String replica : killed) {
                    lab.kill(replica);
                }
                if (random.nextBoolean()) {
                    for (String replica : killed) {
                        simulateReboot(replica);
                    }
                }
                Thread.sleep(durationMillis);
                restartProcesses(killed);
            }
            case MAJORITY_RESTART -> restartMajority(durationMillis, random);
            case RELAY_KILL -> {
                lab.kill(process);
                holdFault(fault, process);
                restartProcesses(List.of(process));
            }
            case RELAY_PARTITION -> {
                lab.isolate(process);
                holdFault(fault, process);
                lab.heal(process);
            }
        }
    }

    private void crashProcess(String process, Fault fault, SplittableRandom random)
            throws IOException, InterruptedException {
        startChange(process);
        Thread.sleep(random.nextInt(MAX_KILL_DELAY_MILLIS));
        lab.kill(process);
        Path dataDirectory = lab.getDataDirectory(process);
        if (fault.kind() == FaultKind.KILL) {
            copyDisk(process);
            if (replicas.contains(process) && random.nextBoolean()) {
                simulateReboot(process);
            }
        } else {
            FileTrees.delete(dataDirectory);
            DurableFiles.createSecretDirectory(dataDirectory);
            if (fault.kind() == FaultKind.OLD_DISK) {
                FileTrees.copySecret(getCopyDirectory(process), dataDirectory);
            }
        }
        holdFault(fault, process);
        restartProcesses(List.of(process));
    }

    /** Without deadlines, a fault that must cost no verdict lasts until the load has shown that it does not. */
    private void holdFault(Fault fault, String process) throws IOException, InterruptedException {
        Thread.sleep(fault.durationMillis());
        boolean hasFailover = fault.kind().isRelayFault()
                || (fault.kind().causesFailover() && parameters.lab.standbyCount > 0 && !replicas.contains(process));
        if (hasFailover && !parameters.checksDeadlines) {
            actions.waitForSettledSecond();
        }
    }

    /** The log must resume on a bare majority, some of which has just restarted. */
    private void restartMajority(int durationMillis, SplittableRandom random) throws IOException, InterruptedException {
        List<String> order = new ArrayList<>(replicas);
        Collections.rotate(order, random.nextInt(order.size()));
        int minorityCount = order.size() / 2;
        List<String> killed = order.subList(0, random.nextInt(minorityCount, order.size()) + 1);
        for (String replica : killed) {
            lab.kill(replica);
        }
        restartProcesses(killed.subList(minorityCount, killed.size()));
        Thread.sleep(durationMillis);
        restartProcesses(killed.subList(0, minorityCount));
    }

    /** Deletes what a stopped replica keeps for one boot, so that it cannot determine whether its disk is current. */
    private void simulateReboot(String replica) throws IOException {
        FileTrees.delete(lab.getDataDirectory(replica).resolveSibling("run"));
    }

    private void startChange(String process) {
        if (!replicas.contains(process)) {
            actions.startChange(getHost(process));
        }
    }

    private void injectNetworkFault(String process, FaultKind kind, SplittableRandom random) throws IOException {
        boolean isOutbound = random.nextBoolean();
        String sender = isOutbound ? process : Lab.ANY_PROCESS;
        String receiver = isOutbound ? Lab.ANY_PROCESS : process;
        if (kind == FaultKind.PARTITION) {
            lab.isolate(process);
        } else if (kind == FaultKind.ONE_WAY_PARTITION) {
            lab.blockTraffic(sender, receiver);
        } else {
            lab.delayTraffic(sender, receiver, random.nextInt(20, 600));
        }
    }

    /** The other hosts still answer this one, for superseded epochs too, so only its own usability rule stops it. */
    private void partitionFromLog(String host, int durationMillis) throws IOException, InterruptedException {
        lab.isolateFromLog(host);
        actions.startChange(getHost(host));
        for (HostSpec other : lab.getHosts()) {
            if (!other.name().equals(host)) {
                actions.makeChange(other);
            }
        }
        Thread.sleep(durationMillis);
        lab.heal(host);
    }

    private void restartProcesses(List<String> names) throws IOException {
        for (String name : names) {
            lab.startProcess(name);
        }
        for (String name : names) {
            Polling.waitUntil(name + " to be ready", READY_TIMEOUT, () -> lab.checkReady(name));
        }
    }

    private HostSpec getHost(String name) {
        return lab.getHosts().stream()
                .filter(host -> host.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private void copyDisk(String name) throws IOException {
        Path copy = getCopyDirectory(name);
        if (Files.exists(copy)) {
            FileTrees.delete(copy);
        }
        FileTrees.copySecret(lab.getDataDirectory(name), copy);
    }

    private Path getCopyDirectory(String name) {
        return lab.getDataDirectory(name).resolveSibling("old-data");
    }
}
