package org.hopproof.lab.bench.federation;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.bench.federation.HostWorker.Request;
import org.hopproof.lab.bench.federation.HostWorker.Step;
import org.hopproof.lab.bench.relays.Hierarchy;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.log.client.LogMirror;

/**
 * Measures what separate hosts' reads and writes of the log cost its replicas and the relays, which are a lab's processes. The
 * hosts are {@link SyncingHost}s in worker processes. Not thread-safe.
 */
public final class LogHostsBench {
    private static final int MAX_HOST_COUNT = 200_000;

    /** Each host has a socket to its relay, and for a while one to a replica. */
    private static final int MAX_HOSTS_PER_WORKER = 12_500;

    private static final int MIN_HOSTS_PER_WORKER = 1000;
    private static final int RESERVED_DESCRIPTOR_COUNT = 4000;
    private static final int MAX_PROPAGATION_SECONDS = 30;

    /** {@code coldHostCount} hosts fetch a snapshot at their start. {@code rate} is in commits per second. */
    public record Parameters(
            int hostCount,
            int coldHostCount,
            int relayCount,
            int rate,
            int seconds,
            List<String> jvmOptions,
            Consumer<String> progress) {
        public Parameters {
            if (hostCount < 2 || hostCount > MAX_HOST_COUNT || coldHostCount < 0 || coldHostCount > hostCount) {
                throw new BadInputException(hostCount + " hosts with " + coldHostCount + " cold ones are outside 2 to "
                        + MAX_HOST_COUNT + " hosts with at most as many cold ones");
            }
            if (relayCount < 2 || rate < 1 || seconds < 1) {
                throw new BadInputException(relayCount + " relays, the rate " + rate + " and the duration " + seconds
                        + " must be at least 2, 1 and 1");
            }
        }
    }

    @FunctionalInterface
    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    private final Parameters parameters;
    private final Lab lab;
    private final WorkerProcesses workers;
    private final List<LogHostsReport.Phase> phases = new ArrayList<>();

    private LogHostsBench(Parameters parameters, Lab lab, WorkerProcesses workers) {
        this.parameters = parameters;
        this.lab = lab;
        this.workers = workers;
    }

    public static LogHostsReport runInNewLab(Parameters parameters) throws IOException, InterruptedException {
        int hostCount = parameters.hostCount;
        long limit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        int neededCount = Math.max(hostCount / parameters.relayCount, Math.min(hostCount, MAX_HOSTS_PER_WORKER))
                + Math.min(hostCount, RESERVED_DESCRIPTOR_COUNT);
        if (neededCount > limit) {
            throw new BadInputException(hostCount + " hosts on " + parameters.relayCount + " relays need " + neededCount
                    + " file descriptors in one process, and the limit is " + limit
                    + "; raise 'ulimit -Hn' or add relays");
        }
        LabOptions options = new LabOptions();
        options.hostCount = 1;
        options.relayCount = parameters.relayCount;
        options.hostThreadCount = 1;
        options.hasWarmUp = false;
        options.jvmOptions = parameters.jvmOptions;
        options.progress = parameters.progress;
        try (Lab lab = Lab.createTemporary(Hierarchy.createTopology(hostCount), options);
                WorkerProcesses workers = new WorkerProcesses()) {
            LogHostsBench bench = new LogHostsBench(parameters, lab, workers);
            bench.startWorkers(options);
            return bench.runPhases();
        }
    }

    private void startWorkers(LabOptions options) throws IOException {
        int hostCount = parameters.hostCount;
        int workerCount = Math.max(
                (hostCount - 1) / MAX_HOSTS_PER_WORKER + 1,
                Math.min(
                        hostCount / MIN_HOSTS_PER_WORKER,
                        Runtime.getRuntime().availableProcessors() / WorkerProcesses.CORES_PER_WORKER));
        for (int index = 0; index < workerCount; index++) {
            // A worker's hosts hold a directory for each height of the last interval.
            workers.startWorker(
                    HostWorker.class,
                    1024 + hostCount / 16,
                    options,
                    new HostWorker.Assignment(
                            lab.getFederationFile().toString(),
                            lab.getFederationKeyFile().toString(),
                            Hierarchy.ROOT_ASN + hostCount * index / workerCount,
                            Hierarchy.ROOT_ASN + hostCount * (index + 1) / workerCount,
                            hostCount,
                            parameters.coldHostCount));
        }
    }

    private SyncCounts runStep(Step step) throws IOException {
        return workers.runRequest(new Request(step, parameters.rate, parameters.seconds), SyncCounts.class).stream()
                .reduce(SyncCounts.ZERO, SyncCounts::add);
    }

    private LogHostsReport runPhases() throws IOException, InterruptedException {
        parameters.progress.accept("Admitting " + parameters.hostCount + " networks");
        runStep(Step.ENROLL);
        runStep(Step.READ_DIRECTORY);
        long intervalMillis = LogMirror.getIntervalMillis(parameters.hostCount);
        // A relay refuses a host until its mirror has synced.
        Thread.sleep(intervalMillis + 1000);

        Action wait = () -> TimeUnit.SECONDS.sleep(parameters.seconds);
        measurePhase("start", () -> runStep(Step.START));
        measurePhase("after start", wait);
        measurePhase("idle", wait);
        measurePhase("commits", () -> runStep(Step.COMMIT));
        String leader = lab.awaitLogLeader();
        measurePhase("leader killed", () -> {
            lab.kill(leader);
            runStep(Step.COMMIT);
        });
        measurePhase("restart", () -> {
            lab.restart(leader);
            wait.run();
        });

        runStep(Step.READ_DIRECTORY);
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MAX_PROPAGATION_SECONDS);
        long laggingCount;
        while ((laggingCount = runStep(Step.COUNT).laggingHostCount()) > 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(intervalMillis);
        }
        return new LogHostsReport(
                parameters.hostCount, parameters.coldHostCount, parameters.relayCount, phases, laggingCount);
    }

    private void measurePhase(String name, Action action) throws IOException, InterruptedException {
        parameters.progress.accept("Phase: " + name);
        List<ProcessStatus> before = lab.getProcesses();
        long startNanos = System.nanoTime();
        action.run();
        List<ProcessStatus> after = lab.getProcesses();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        DoubleSummaryStatistics replicas = computeCores(ProcessKind.LOG, before, after, seconds);
        phases.add(new LogHostsReport.Phase(
                name,
                seconds,
                replicas.getMax(),
                replicas.getSum(),
                computeCores(ProcessKind.RELAY, before, after, seconds).getSum(),
                runStep(Step.COUNT)));
    }

    /** A process that has started during the phase counts with all its time. */
    private static DoubleSummaryStatistics computeCores(
            ProcessKind kind, List<ProcessStatus> before, List<ProcessStatus> after, double seconds) {
        DoubleSummaryStatistics cores = new DoubleSummaryStatistics();
        for (int index = 0; index < after.size(); index++) {
            ProcessStatus first = before.get(index);
            ProcessStatus last = after.get(index);
            if (last.kind() == kind) {
                long earlierMillis = Objects.equals(first.pid(), last.pid()) ? first.cpuMillis() : 0;
                cores.accept((last.cpuMillis() - earlierMillis) / seconds / 1e3);
            }
        }
        return cores;
    }
}
