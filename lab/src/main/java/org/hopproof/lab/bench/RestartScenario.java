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
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.prover.HostFiles;

/**
 * A mass reset at cold verifiers, and the same routes again after every host has stopped and started. In between, as many
 * networks commit as would in the variant's time. The variant {@code save} restarts nothing: the hosts save their caches during
 * the last fifth of the reset.
 */
final class RestartScenario {
    /** Each network has a periodic epoch every 3.5 to 7 days. */
    private static final double MEAN_EPOCH_HOURS = 5.25 * 24;

    private static final Map<String, Double> COMMITTING_SHARES =
            Map.of("hour", 1 / MEAN_EPOCH_HOURS, "day", 24 / MEAN_EPOCH_HOURS, "every-epoch", 1.0);

    private static final int CONCURRENT_COMMIT_COUNT = 64;

    /** The part of the routes that arrives during the save. */
    private static final double SAVE_SHARE = 0.2;

    private RestartScenario() {}

    static void run(BenchRun run) throws IOException {
        if (run.context.isDistributed()) {
            throw new BadInputException("restart needs a lab");
        }
        run.runCases((name, variant, rate) -> {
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

    /** Both byte counts run from the start of the processes, so they include the mirror and the background refresh. */
    private static void runRestart(BenchRun run, String name, UpdatePlan plan, double seconds, double committingShare)
            throws IOException {
        fillCaches(run, name, plan, seconds);
        long coldBytes = sumFetchedBytes(run);
        int commitCount = commitEpochs(run, committingShare);
        restartHosts(run);
        Phase warm = createWarmPhase(run, "after " + name, plan, seconds);
        warm.sums.put("new_epochs", (long) commitCount);
        warm.sums.put("bytes_fetched_before_restart", coldBytes);
        warm.action = startNanos -> {
            BenchRun.sleepUntil(startNanos + (long) (1e9 * seconds) + LoadReport.DEADLINE_NANOS);
            warm.sums.put("bytes_fetched_after_restart", sumFetchedBytes(run));
        };
        warm.run();
    }

    private static long sumFetchedBytes(BenchRun run) throws IOException {
        return run.context.target.localLab().readCounters().values().stream()
                .mapToLong(counters -> counters.getOrDefault(Counter.FETCHED_BYTES, 0L))
                .sum();
    }

    /** Returns the number of networks that have committed their policy again. */
    private static int commitEpochs(BenchRun run, double share) {
        int[] members = run.topology.getMemberIndices().clone();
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

    private static void restartHosts(BenchRun run) throws IOException {
        Lab lab = run.context.target.localLab();
        run.parameters.progress.accept("Restarting every host");
        lab.terminate(lab.getHosts().stream().map(HostSpec::name).toList());
        lab.startStoppedProcesses();
        lab.awaitAllReady(run.parameters.progress);
        lab.awaitBundles(
                run.parameters.condition.isSealing() ? run.topology.getMemberCount() : 0, run.parameters.progress);
    }
}
