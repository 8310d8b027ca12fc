package org.hopproof.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.Counter;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessFigures;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.prover.HostFiles;

/**
 * A mass reset at cold verifiers, and the same routes again after every host has stopped and started. In between, as many
 * networks commit as would in the variant's time. The variant {@code save} restarts nothing: the hosts save their caches during
 * the last fifth of the reset. In {@code one-node}, a network with a host of its own gets a full table, is down for an hour's
 * commits, and gets that table again.
 */
final class RestartScenario {
    /** Each network has a periodic epoch every 3.5 to 7 days. */
    private static final double MEAN_EPOCH_HOURS = 5.25 * 24;

    private static final Map<String, Double> COMMITTING_SHARES =
            Map.of("hour", 1 / MEAN_EPOCH_HOURS, "day", 24 / MEAN_EPOCH_HOURS, "every-epoch", 1.0);

    private static final int CONCURRENT_COMMIT_COUNT = 64;

    /** The part of the routes that arrives during the save. */
    private static final double SAVE_SHARE = 0.2;

    private static final String ONE_NODE = "one-node";

    private static final String REFETCHED_BYTES = "bytes_fetched_after_restart";

    /** Of the bytes that a cold start fetches. */
    private static final double MAX_REFETCHED_SHARE = 0.02;

    private RestartScenario() {}

    /** Returns {@code topology}, with a dedicated host if the variant needs one. */
    static Topology adaptTopology(Topology topology, BenchParameters parameters) {
        if (!parameters.variants.contains(ONE_NODE)) {
            return topology;
        } else if (parameters.variants.size() > 1 || parameters.rates.size() > 1 || parameters.hostCount == 1) {
            throw new BadInputException(ONE_NODE + " needs two or more hosts, one rate and no other variant");
        }
        return topology.withDedicatedHost(topology.getAsn(findNodeIndex(topology)));
    }

    private static int findNodeIndex(Topology topology) {
        return IntStream.of(topology.getMemberIndices())
                .filter(index -> topology.getPolicy(index).providers().length > 0)
                .max()
                .orElseThrow(() -> new BadInputException(ONE_NODE + " needs a member that has a provider"));
    }

    static void run(BenchRun run) throws IOException {
        if (run.context.isDistributed()) {
            throw new BadInputException("restart needs a lab");
        }
        run.runCases((name, variant, rate) -> {
            if (variant.equals(ONE_NODE)) {
                int nodeIndex = findNodeIndex(run.topology);
                UpdatePlan table = run.patterns.planFullTable(nodeIndex, true);
                return () -> runOneNode(run, name, nodeIndex, table, (double) table.getSize() / rate);
            }
            double seconds = run.parameters.getDurationSeconds();
            UpdatePlan plan = ResetScenarios.planResets(run, rate * seconds);
            return variant.equals("save")
                    ? () -> runSave(run, name, plan, seconds)
                    : () -> runRestart(run, name, plan, seconds, COMMITTING_SHARES.getOrDefault(variant, 0.0));
        });
    }

    private static void fillCaches(BenchRun run, String name, UpdatePlan plan, double seconds) throws IOException {
        Phase cold = new Phase(
                run, "before " + name, List.of(new Traffic("resets", plan, Operation.ANNOUNCE, 0, seconds, 0)));
        cold.hasShareGoals = false;
        cold.run();
    }

    private static Phase createWarmPhase(BenchRun run, String name, UpdatePlan plan, double seconds) {
        Phase warm = new Phase(run, name, List.of(Traffic.of("resets", plan, Operation.ANNOUNCE, seconds)));
        warm.requiresColdVerifiers = false;
        return warm;
    }

    private static void runSave(BenchRun run, String name, UpdatePlan plan, double seconds) throws IOException {
        int fillCount = (int) ((1 - SAVE_SHARE) * plan.getSize());
        fillCaches(run, name, plan.filterUpdates(index -> index < fillCount), (1 - SAVE_SHARE) * seconds);
        Phase saving = createWarmPhase(
                run, "during " + name, plan.filterUpdates(index -> index >= fillCount), SAVE_SHARE * seconds);
        saving.action = startNanos -> {
            BenchRun.sleepUntil(startNanos);
            Lab lab = run.context.target.localLab();
            lab.saveCaches();
            saving.maxima.put("save_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            for (HostSpec host : lab.getHosts()) {
                Path file = HostFiles.of(lab.getDataDirectory(host.name())).getLinksFile();
                saving.sums.merge("saved_bytes", Files.exists(file) ? Files.size(file) : 0, Long::sum);
            }
        };
        saving.run();
    }

    private static void runRestart(BenchRun run, String name, UpdatePlan plan, double seconds, double committingShare)
            throws IOException {
        Lab lab = run.context.target.localLab();
        List<String> hostNames = lab.getHosts().stream().map(HostSpec::name).toList();
        fillCaches(run, name, plan, seconds);
        long coldBytes = sumFetchedBytes(lab, hostNames);
        int commitCount = commitEpochs(run, run.topology.getMemberIndices(), committingShare);
        run.parameters.progress.accept("Restarting every host");
        lab.terminate(hostNames);
        startStoppedHosts(run);
        createRestartedPhase(run, name, plan, seconds, hostNames, coldBytes, commitCount)
                .run();
    }

    private static void runOneNode(BenchRun run, String name, int nodeIndex, UpdatePlan table, double seconds)
            throws IOException {
        Lab lab = run.context.target.localLab();
        List<String> hostNames = List.of(lab.getHostName(run.topology.getAsn(nodeIndex)));
        // The lab's start has fetched every block of the log, where a cold start fetches a snapshot.
        lab.terminate(hostNames);
        Files.deleteIfExists(
                HostFiles.of(lab.getDataDirectory(hostNames.get(0))).getMirrorFile());
        startStoppedHosts(run);
        fillCaches(run, name, table, seconds);
        long coldBytes = sumFetchedBytes(lab, hostNames);
        lab.terminate(hostNames);
        int[] others = IntStream.of(run.topology.getMemberIndices())
                .filter(index -> index != nodeIndex)
                .toArray();
        int commitCount = commitEpochs(run, others, 1 / MEAN_EPOCH_HOURS);
        startStoppedHosts(run);
        Phase warm = createRestartedPhase(run, name, table, seconds, hostNames, coldBytes, commitCount);
        warm.limits.put(REFETCHED_BYTES, (long) (MAX_REFETCHED_SHARE * coldBytes));
        warm.run();
    }

    private static Phase createRestartedPhase(
            BenchRun run,
            String name,
            UpdatePlan plan,
            double seconds,
            List<String> hostNames,
            long coldBytes,
            int commitCount) {
        Phase warm = createWarmPhase(run, "after " + name, plan, seconds);
        warm.sums.put("new_epochs", (long) commitCount);
        warm.sums.put("bytes_fetched_before_restart", coldBytes);
        warm.action = startNanos -> {
            BenchRun.sleepUntil(startNanos + (long) (1e9 * seconds) + LoadReport.DEADLINE_NANOS);
            warm.sums.put(REFETCHED_BYTES, sumFetchedBytes(run.context.target.localLab(), hostNames));
        };
        return warm;
    }

    /** Counts from the start of the processes, and so includes the mirror and the background refresh. */
    private static long sumFetchedBytes(Lab lab, List<String> hostNames) throws IOException {
        Map<Long, ProcessFigures> figuresByPid = lab.readFigures();
        return lab.getProcesses().stream()
                .filter(process -> hostNames.contains(process.name()))
                .mapToLong(process -> figuresByPid
                        .getOrDefault(process.pid(), ProcessFigures.NONE)
                        .getValue(Counter.FETCHED_BYTES))
                .sum();
    }

    /** Has {@code share} of the {@code candidates} commit their policy again, and returns their number. */
    private static int commitEpochs(BenchRun run, int[] candidates, double share) {
        int[] members = candidates.clone();
        int count = (int) Math.ceil(share * members.length);
        Shuffles.shufflePrefix(members, count, new SplittableRandom(run.parameters.seed));
        run.parameters.progress.accept("Committing " + count + " epochs");
        ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_COMMIT_COUNT);
        try {
            CompletableFuture.allOf(IntStream.of(Arrays.copyOf(members, count))
                            .mapToObj(index -> CompletableFuture.runAsync(() -> commitEpoch(run, index), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            executor.shutdownNow();
        }
        return count;
    }

    private static void commitEpoch(BenchRun run, int index) {
        try {
            new ApiClient(run.cluster.getProfile(run.topology.getAsn(index)))
                    .post("policy/reset-claim?force=true", null, JsonNode.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void startStoppedHosts(BenchRun run) throws IOException {
        Lab lab = run.context.target.localLab();
        lab.startStoppedProcesses();
        lab.awaitAllReady(run.parameters.progress);
        lab.awaitBundles(
                run.parameters.condition.isSealing() ? run.topology.getMemberCount() : 0, run.parameters.progress);
    }
}
