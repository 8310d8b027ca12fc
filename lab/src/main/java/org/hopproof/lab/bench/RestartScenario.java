package org.hopproof.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.topology.Shuffles;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.Workload.Operation;

/**
 * A mass reset at cold verifiers, and the same routes again after every host has stopped and started. In between, as many
 * networks commit as would in the variant's time.
 */
final class RestartScenario {
    /** Each network has a periodic epoch every 3.5 to 7 days. */
    private static final double MEAN_EPOCH_HOURS = 5.25 * 24;

    private static final Map<String, Double> COMMITTING_SHARES =
            Map.of("hour", 1 / MEAN_EPOCH_HOURS, "day", 24 / MEAN_EPOCH_HOURS, "every-epoch", 1.0);

    private static final int CONCURRENT_COMMIT_COUNT = 64;

    private RestartScenario() {}

    static void run(BenchRun run) throws IOException {
        if (run.context.isDistributed()) {
            throw new BadInputException("restart needs a lab");
        }
        run.runCases((name, variant, rate) -> {
            double seconds = run.parameters.getDurationSeconds();
            UpdatePlan plan = ResetScenarios.planResets(run, rate * seconds);
            return () -> {
                Phase cold = new Phase(
                        run, "before " + name, List.of(new Traffic("resets", plan, Operation.ANNOUNCE, 0, seconds, 0)));
                cold.hasShareGoals = false;
                cold.run();
                int commitCount = commitEpochs(run, COMMITTING_SHARES.getOrDefault(variant, 0.0));
                restartHosts(run);
                Phase warm = new Phase(
                        run, "after " + name, List.of(Traffic.of("resets", plan, Operation.ANNOUNCE, seconds)));
                warm.requiresColdVerifiers = false;
                warm.sums.put("new_epochs", (long) commitCount);
                warm.run();
            };
        });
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
