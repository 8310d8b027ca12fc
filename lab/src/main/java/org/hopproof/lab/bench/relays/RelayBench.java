package org.hopproof.lab.bench.relays;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.hopproof.core.BadInputException;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.bench.relays.EndpointWorker.Request;
import org.hopproof.lab.bench.relays.EndpointWorker.Step;
import org.hopproof.lab.bench.relays.RelayBenchReport.HostCost;
import org.hopproof.lab.bench.relays.RelayBenchReport.Load;
import org.hopproof.lab.bench.relays.RelayBenchReport.Outcomes;
import org.hopproof.lab.bench.relays.RelayBenchReport.RelayCost;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.HostRoute;

/** Measures what a federation of many single-network hosts costs one real host and the relays. Not thread-safe. */
public final class RelayBench {
    private static final int MIN_HOST_COUNT = 2;
    private static final int MAX_HOST_COUNT = 100_000;
    private static final int MAX_RATE = 2_000_000;
    private static final int MAX_SECONDS = 300;
    private static final int RESERVED_DESCRIPTOR_COUNT = 500;
    private static final int HOST_THREAD_COUNT = 2;
    private static final int HOST_WARM_UP_SECONDS = 4;
    private static final int LOAD_WARM_UP_SECONDS = 3;
    private static final long STATUS_INTERVAL_MILLIS = 100;

    /** A full table contacts 40,000 hosts in 3 s. */
    private static final long TABLE_NANOS_PER_HOST = 75_000;

    private static final String HOST_NAME = ProcessKind.HOST.formatName(0);

    /**
     * @param listedCount the ASNs that the directory lists, which sets the length of a reply; at least {@code hostCount}
     * @param rates the questions per second of each load phase
     * @param seconds the length of the idle interval and of each load phase
     */
    public record Parameters(
            int hostCount,
            int listedCount,
            int relayCount,
            List<Integer> rates,
            int seconds,
            long seed,
            List<String> jvmOptions,
            Consumer<String> progress) {
        public Parameters {
            checkRange("the host count", hostCount, MIN_HOST_COUNT, MAX_HOST_COUNT);
            checkRange("the network count", listedCount, hostCount, MAX_HOST_COUNT);
            checkRange("the relay count", relayCount, HostRoute.MAX_RELAY_COUNT, Math.max(2, hostCount));
            checkRange("the duration", seconds, 1, MAX_SECONDS);
            rates.forEach(rate -> checkRange("the rate", rate, 100, MAX_RATE));
        }

        private static void checkRange(String name, int value, int min, int max) {
            if (value < min || value > max) {
                throw new BadInputException(name + " " + value + " is outside the range " + min + " to " + max);
            }
        }
    }

    private final Parameters parameters;
    private final Lab lab;
    private final WorkerPool workers;
    private final ProcessMeter host;
    private final ProcessMeter relays;
    private final long startNanos = System.nanoTime();

    private RelayBench(Parameters parameters, Lab lab, WorkerPool workers) {
        this.parameters = parameters;
        this.lab = lab;
        this.workers = workers;
        host = new ProcessMeter(lab, ProcessKind.HOST);
        relays = new ProcessMeter(lab, ProcessKind.RELAY);
    }

    public static RelayBenchReport runInNewLab(Parameters parameters) throws IOException, InterruptedException {
        checkDescriptorLimit(parameters);
        LabOptions options = new LabOptions();
        options.hostCount = 1;
        options.replicaCount = 1;
        options.relayCount = parameters.relayCount;
        options.hostThreadCount = HOST_THREAD_COUNT;
        options.hostConfigurer = (spec, config) -> config.warmUpSeconds = HOST_WARM_UP_SECONDS;
        options.jvmOptions = parameters.jvmOptions;
        options.progress = parameters.progress;
        try (Lab lab = Lab.createTemporary(Hierarchy.createTopology(parameters.listedCount), options);
                WorkerPool workers = new WorkerPool()) {
            workers.startWorkers(lab, options, parameters.hostCount, parameters.seed);
            return new RelayBench(parameters, lab, workers).runPhases();
        }
    }

    private static void checkDescriptorLimit(Parameters parameters) {
        long limit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        int hostsPerProcess = Math.max(
                parameters.hostCount / parameters.relayCount,
                Math.min(parameters.hostCount, WorkerPool.MAX_HOSTS_PER_WORKER));
        int neededCount = HostRoute.MAX_RELAY_COUNT * hostsPerProcess + RESERVED_DESCRIPTOR_COUNT;
        if (neededCount > limit) {
            throw new BadInputException(parameters.hostCount + " hosts on " + parameters.relayCount + " relays need "
                    + neededCount + " file descriptors in one process, and the limit is " + limit
                    + "; raise 'ulimit -Hn' or add relays");
        }
    }

    private RelayBenchReport runPhases() throws IOException, InterruptedException {
        int hostCount = parameters.hostCount;
        long aloneHeapBytes = host.measureLiveHeapBytes();
        long emptyHeapBytes = relays.measureLiveHeapBytes();
        lab.kill(HOST_NAME);

        reportProgress("admitting " + hostCount + " networks");
        workers.runStep(Step.ENROLL);
        // A relay refuses a host until its mirror has synced.
        Thread.sleep(LogMirror.getIntervalMillis(hostCount) + 1_000);
        long listedHeapBytes = relays.measureLiveHeapBytes();
        long listedResidentBytes = relays.readResidentBytes();

        reportProgress("connecting their hosts");
        workers.runStep(Step.CONNECT);
        reportProgress("starting the real host");
        double reachSeconds = measureReachSeconds();
        reportProgress("waiting for its sessions");
        Thread.sleep(LogMirror.getIntervalMillis(hostCount));
        reportProgress("verifying a route from each network");
        Map<Reason, Long> unknownCounts = new ConcurrentSkipListMap<>();
        Outcomes table = Outcomes.of(verifyTable(unknownCounts));
        long askedCount = workers.runStep(Step.COUNT_ASKED).totalCount();
        reportProgress("deriving the sessions of the simulated hosts");
        workers.runStep(Step.CONTACT);

        reportProgress("measuring the idle cost");
        long heapBytes = host.measureLiveHeapBytes();
        long connectedHeapBytes = relays.measureLiveHeapBytes();
        long hostStartMillis = host.readCpuMillis();
        long relayStartMillis = relays.readCpuMillis();
        long idleStartNanos = System.nanoTime();
        TimeUnit.SECONDS.sleep(parameters.seconds);
        double idleSeconds = computeSecondsSince(idleStartNanos);
        double hostIdleMillis = (host.readCpuMillis() - hostStartMillis) / idleSeconds;
        double relayIdleCores = (relays.readCpuMillis() - relayStartMillis) / idleSeconds / 1e3;
        long connectedCount = workers.runStep(Step.COUNT_CONNECTED).totalCount();
        int connectionCount = HostRoute.MAX_RELAY_COUNT * hostCount;
        HostCost hostCost = new HostCost(host.countSockets(), hostIdleMillis, aloneHeapBytes, heapBytes, reachSeconds);
        RelayCost relayCost = new RelayCost(
                (listedHeapBytes - emptyHeapBytes) / parameters.relayCount / hostCount,
                (connectedHeapBytes - listedHeapBytes) / connectionCount,
                (relays.readResidentBytes() - listedResidentBytes) / connectionCount,
                1e6 * relayIdleCores / hostCount);

        List<Load> loads = new ArrayList<>();
        for (int rate : parameters.rates) {
            reportProgress("offering " + rate + " questions/s");
            if (loads.isEmpty()) {
                workers.runRequest(new Request(Step.OFFER, rate, Math.min(parameters.seconds, LOAD_WARM_UP_SECONDS)));
            }
            loads.add(measureLoad(rate, relayIdleCores));
        }
        return new RelayBenchReport(
                hostCount,
                parameters.relayCount,
                parameters.seed,
                connectedCount,
                askedCount,
                hostCost,
                relayCost,
                table,
                unknownCounts,
                loads);
    }

    /** Starts the real host, with a new message key and so without a session, and returns once it is ready. */
    private double measureReachSeconds() throws IOException {
        ApiClient client = new ApiClient(lab.getProfile(Hierarchy.VERIFIER_ASN));
        long launchNanos = System.nanoTime();
        lab.startProcess(HOST_NAME);
        Polling.waitUntil("the real host to reach every host", EndpointWorker.STEP_TIMEOUT, () -> {
            lab.checkReady(HOST_NAME);
            // A status takes time linear in the directory.
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(STATUS_INTERVAL_MILLIS));
            try {
                return client.getHostStatus().transport().reachableHostCount() > parameters.hostCount;
            } catch (IOException notListening) {
                return false;
            }
        });
        double seconds = computeSecondsSince(launchNanos);
        lab.awaitReady(HOST_NAME);
        return seconds;
    }

    /** Sends the real host one route from each network, open-loop and in a random order. Every route is valid. */
    private StepResult verifyTable(Map<Reason, Long> unknownCounts) {
        int[] origins = IntStream.range(Hierarchy.ROOT_ASN, Hierarchy.ROOT_ASN + parameters.hostCount)
                .toArray();
        Shuffles.shufflePrefix(origins, origins.length, new SplittableRandom(parameters.seed));
        ClientProfile profile = lab.getRouterProfile(Hierarchy.VERIFIER_ASN);
        Histogram latencies = new Histogram(2);
        AtomicLong wrongCount = new AtomicLong();
        try (VerifyClient client = new VerifyClient()) {
            client.openSession(profile).join();
            List<CompletableFuture<Void>> verdicts = new ArrayList<>();
            long tableStartNanos = System.nanoTime();
            for (int origin : origins) {
                long dueNanos = tableStartNanos + TABLE_NANOS_PER_HOST * verdicts.size();
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                verdicts.add(client.verify(profile, Hierarchy.createUpdate(origin), false)
                        .thenAccept(result -> {
                            if (result.verdict == Verdict.VALID) {
                                synchronized (latencies) {
                                    StepResult.recordLatency(latencies, dueNanos);
                                }
                            } else if (result.verdict == Verdict.INVALID) {
                                wrongCount.incrementAndGet();
                            } else {
                                unknownCounts.merge(result.reason, 1L, Long::sum);
                            }
                        }));
            }
            verdicts.forEach(CompletableFuture::join);
        }
        return StepResult.of(origins.length, wrongCount.get(), latencies);
    }

    private Load measureLoad(int rate, double relayIdleCores) throws IOException {
        long startMillis = relays.readCpuMillis();
        long loadStartNanos = System.nanoTime();
        StepResult answers = workers.runRequest(new Request(Step.OFFER, rate, parameters.seconds));
        double seconds = computeSecondsSince(loadStartNanos);
        double cores = (relays.readCpuMillis() - startMillis) / seconds / 1e3;
        return new Load(
                rate, cores, 1e6 * (cores - relayIdleCores) * seconds / answers.totalCount(), Outcomes.of(answers));
    }

    private void reportProgress(String text) {
        parameters.progress.accept("%3.0f s: %s".formatted(computeSecondsSince(startNanos), text));
    }

    private static double computeSecondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
