package org.hopproof.log.replica;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.storage.RaftFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Set {@code -Dhopproof.seed} and {@code -Dhopproof.rounds} for another or a longer schedule. */
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsTest {
    @ParameterizedTest
    @CsvSource({"3, true", "5, true", "3, false", "5, false"})
    void everyReadHoldsAllEarlierAcknowledgedEntries(int replicaCount, boolean isRebooting, @TempDir Path root)
            throws Exception {
        Random random = new Random(Long.getLong("hopproof.seed", 1) + replicaCount);
        int[] all = IntStream.range(0, replicaCount).toArray();
        try (TestGroup group = new TestGroup(
                root,
                replicaCount,
                new LogReplica.Internals(50, RecoveryRule::decideSafely, RaftFile.Syncer.FDATASYNC))) {
            CheckedLoad load = new CheckedLoad(group, group.getOperator());
            try (load) {
                for (int index : all) {
                    group.saveDisk(index);
                    load.startReader(group.connectOperator(index));
                }
                for (int round = Integer.getInteger("hopproof.rounds", 6); round > 0; round--) {
                    injectFaults(group, all, isRebooting, random);
                    group.waitUntilReady();
                    int previousCount = load.getAcknowledgedCount();
                    TestGroup.waitUntil("appends resume", () -> load.getAcknowledgedCount() > previousCount + 5);
                }
            }
            for (int index : all) {
                load.assertComplete(index);
            }
        }
    }

    /** Cuts links, then restarts any number of replicas, of which a minority comes back with an old or empty disk. */
    private static void injectFaults(TestGroup group, int[] all, boolean isRebooting, Random random) throws Exception {
        List<Integer> order = new ArrayList<>(IntStream.of(all).boxed().toList());
        Collections.shuffle(order, random);
        group.saveDisk(order.get(all.length - 1));
        group.cutLinks(
                random.nextInt(all.length),
                IntStream.of(all).filter(index -> random.nextInt(4) > 0).toArray());
        TimeUnit.MILLISECONDS.sleep(random.nextInt(2500));
        List<Integer> restarted = order.subList(0, 1 + random.nextInt(all.length));
        restarted.forEach(group::stop);
        if (isRebooting) {
            restarted.forEach(group::reboot);
        }
        for (int index : restarted.subList(0, Math.min(restarted.size(), all.length / 2))) {
            if (random.nextBoolean()) {
                group.restoreDisk(index);
            } else {
                group.eraseDisk(index);
            }
        }
        for (int index : restarted) {
            group.start(index);
            TimeUnit.MILLISECONDS.sleep(random.nextInt(200));
        }
        group.healLinks();
    }
}
