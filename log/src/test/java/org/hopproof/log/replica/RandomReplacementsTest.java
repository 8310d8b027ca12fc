package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replaces random subsets of the replicas under appends and reads, so that the count of voters is often even and removed
 * replicas return. Set {@code -Dhopproof.seed} and {@code -Dhopproof.rounds} for another or a longer schedule.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomReplacementsTest {
    private static final int REPLICA_COUNT = 6;
    private static final int ENTRIES_PER_SNAPSHOT = 100;
    private static final int[] ALL = IntStream.range(0, REPLICA_COUNT).toArray();

    private final AtomicBoolean failsAtSnapshot = new AtomicBoolean();
    private final LogReplica.Internals internals =
            new LogReplica.Internals(ENTRIES_PER_SNAPSHOT, RecoveryRule::decideSafely, channel -> {}, index -> {
                if (index % ENTRIES_PER_SNAPSHOT == 0 && failsAtSnapshot.getAndSet(false)) {
                    throw new UncheckedIOException(new IOException("No space left on device"));
                }
            });

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void everyReadHoldsAllEarlierAcknowledgedEntries(int seedOffset, @TempDir Path root) throws Exception {
        Random random = new Random(Long.getLong("hopproof.seed", 1) + seedOffset);
        try (TestGroup group = new TestGroup(root, 3, internals)) {
            while (group.records.size() < REPLICA_COUNT) {
                group.start(group.createReplica());
            }
            int[] voters = {0, 1, 2};
            CheckedLoad load = new CheckedLoad(group, group.connectOperator(ALL));
            try (load) {
                IntStream.range(0, 3).forEach(reader -> load.startReader(group.connectOperator(ALL)));
                for (int round = Integer.getInteger("hopproof.rounds", 4); round > 0; round--) {
                    voters = replaceUnderFaults(group, random);
                    injectLagAndFailedWrite(group, voters, load, random);
                }
            }
            for (int index : voters) {
                load.assertComplete(index);
            }
        }
    }

    /** Publishes a random list, and cuts links and restarts replicas while the leader adopts it. Returns that list. */
    private static int[] replaceUnderFaults(TestGroup group, Random random) throws Exception {
        List<Integer> order = new ArrayList<>(IntStream.of(ALL).boxed().toList());
        Collections.shuffle(order, random);
        int[] voters = order.stream()
                .limit(3 + random.nextInt(4))
                .mapToInt(Integer::intValue)
                .toArray();
        RemoteLogClient operator = group.connectOperator(ALL);
        waitWithRestarts(
                group,
                "the list is published",
                () -> operator.sync()
                        .thenCompose(directory -> operator.appendAll(List.of(
                                Commands.setReplicas(directory, group.federationKey, group.getRecords(voters)))))
                        .handle((ignored, failure) -> failure == null)
                        .join());
        for (int faultCount = 0; faultCount < 2; faultCount++) {
            TimeUnit.MILLISECONDS.sleep(random.nextInt(500));
            group.cutLinks(
                    random.nextInt(REPLICA_COUNT),
                    IntStream.of(ALL).filter(index -> random.nextInt(4) > 0).toArray());
            TimeUnit.MILLISECONDS.sleep(random.nextInt(2000));
            int restarted = random.nextInt(REPLICA_COUNT);
            group.stop(restarted);
            group.start(restarted);
        }
        group.healLinks();
        group.saveFederation(voters);
        waitForVoters(group, voters);
        return voters;
    }

    /** Stops a voter for up to three snapshots, and then fails one replica's write at the next snapshot index. */
    private void injectLagAndFailedWrite(TestGroup group, int[] voters, CheckedLoad load, Random random)
            throws IOException {
        int lagging = voters[random.nextInt(voters.length)];
        int expectedCount = load.getAcknowledgedCount() + random.nextInt(3 * ENTRIES_PER_SNAPSHOT);
        group.stop(lagging);
        waitWithRestarts(group, "appends continue", () -> load.getAcknowledgedCount() > expectedCount);
        if (random.nextBoolean()) {
            group.eraseDisk(lagging);
        }
        group.start(lagging);
        waitForVoters(group, voters);
        failsAtSnapshot.set(true);
        waitWithRestarts(group, "a write has failed", () -> !failsAtSnapshot.get());
        int failedCount = load.getAcknowledgedCount();
        waitWithRestarts(group, "appends resume", () -> load.getAcknowledgedCount() > failedCount + 5);
        waitForVoters(group, voters);
    }

    private static void waitForVoters(TestGroup group, int[] voters) {
        waitWithRestarts(
                group,
                "the voters are " + Arrays.toString(voters),
                () -> IntStream.of(voters).allMatch(index -> group.hasVoters(index, voters)));
    }

    /** Meanwhile starts each replica again that exits, as a service manager does. None may exit because it has forked. */
    private static void waitWithRestarts(TestGroup group, String description, BooleanSupplier condition) {
        TestGroup.waitUntil(description, () -> {
            for (int index : ALL) {
                LogReplica replica = group.getReplica(index);
                if (replica != null && replica.isStopped()) {
                    assertThat(replica.whenStopped()
                                    .handle((ignored, failure) -> failure == null ? "removed" : failure.toString())
                                    .join())
                            .containsAnyOf("removed", "No space left on device");
                    restartReplica(group, index);
                }
            }
            return condition.getAsBoolean();
        });
    }

    private static void restartReplica(TestGroup group, int index) {
        group.stop(index);
        try {
            group.start(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
