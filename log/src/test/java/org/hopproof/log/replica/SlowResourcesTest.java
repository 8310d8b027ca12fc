package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.net.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Slow links, full entries, slow disks and kills during snapshots, under a checked load. Nothing acknowledged is lost,
 * commits resume after each fault, and slow links alone start no election. Set {@code -Dhopproof.seed} for another
 * schedule, and {@code -Dhopproof.rounds} to repeat the faults.
 */
@Execution(ExecutionMode.CONCURRENT)
class SlowResourcesTest {
    private static final int ENTRIES_PER_SNAPSHOT = 400;
    private static final int NETWORK_COUNT = 100;

    /** A full entry takes 7 s, which is over the heartbeat timeout of {@link #SLOW_CLOCK}. */
    private static final long LINK_BYTES_PER_SECOND = 150_000;

    /** Over the first election timeout. */
    private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    /** Makes the heartbeat timeout 4.5 s, so that a loaded machine causes no election. */
    private static final Clock SLOW_CLOCK = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime() / 3;
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }
    };

    enum Fault {
        BURST,
        BACKLOG,
        SNAPSHOT_BACKLOG,
        SLOW_LEADER_DISK,
        SLOW_ELECTION,
        KILL_DURING_SNAPSHOT,
        KILL_ALL_DURING_SNAPSHOT
    }

    private final Set<Integer> slowDisks = ConcurrentHashMap.newKeySet();
    private Random random;
    private int[] all;
    private TestGroup group;
    private TestHost host;
    private CheckedLoad load;

    @ParameterizedTest
    @CsvSource({
        "3, BURST BACKLOG KILL_ALL_DURING_SNAPSHOT",
        "3, SNAPSHOT_BACKLOG SLOW_LEADER_DISK",
        "3, SLOW_ELECTION",
        "5, BACKLOG SLOW_LEADER_DISK",
        "5, SNAPSHOT_BACKLOG KILL_DURING_SNAPSHOT"
    })
    void logRunsAndLosesNothing(int replicaCount, String faultNames, @TempDir Path root) throws Exception {
        random = new Random(Long.getLong("hopproof.seed", 1) + replicaCount);
        all = IntStream.range(0, replicaCount).toArray();
        List<String> faults = new ArrayList<>(List.of(faultNames.split(" ")));
        try (TestGroup started = new TestGroup(root, replicaCount, this::createInternals, SLOW_CLOCK)) {
            group = started;
            host = new TestHost(group, NETWORK_COUNT);
            load = new CheckedLoad(group, group.getOperator());
            try (CheckedLoad running = load) {
                for (int index : all) {
                    running.startReader(group.connectOperator(index));
                }
                for (int round = Integer.getInteger("hopproof.rounds", 1); round > 0; round--) {
                    Collections.shuffle(faults, random);
                    for (String fault : faults) {
                        injectFault(Fault.valueOf(fault));
                    }
                }
            }
            for (int index : all) {
                load.assertComplete(index);
                assertThat(host.findMismatches(index)).isEmpty();
            }
        }
    }

    @Test
    void readAtALeaderWithoutSuccessorOutlastsASlowSync(@TempDir Path root) throws Exception {
        AtomicReference<CompletableFuture<Void>> nextSync = new AtomicReference<>();
        RaftFile.Syncer syncer = channel -> {
            CompletableFuture<Void> started = nextSync.getAndSet(null);
            if (started != null) {
                started.complete(null);
                delaySync(TimeUnit.SECONDS.toNanos(3));
            }
        };
        try (TestGroup single =
                new TestGroup(root, 1, new LogReplica.Internals(8192, RecoveryRule::decideSafely, syncer))) {
            single.listAsns(1, 1);
            CompletableFuture<Void> started = new CompletableFuture<>();
            nextSync.set(started);
            single.getOperator().appendAll(single.createListing(2));
            started.get(90, TimeUnit.SECONDS);

            assertThat(single.getReplica(0).clients.waitUntilCurrent()).succeedsWithin(90, TimeUnit.SECONDS);
        }
    }

    private LogReplica.Internals createInternals(int index) {
        return new LogReplica.Internals(ENTRIES_PER_SNAPSHOT, RecoveryRule::decideSafely, channel -> {
            if (slowDisks.contains(index)) {
                delaySync(SLOW_SYNC_NANOS);
            }
        });
    }

    private static void delaySync(long nanos) {
        new CompletableFuture<Void>()
                .completeOnTimeout(null, nanos, TimeUnit.NANOSECONDS)
                .join();
    }

    private void injectFault(Fault fault) throws Exception {
        try {
            switch (fault) {
                case BURST -> writeBurst();
                case BACKLOG -> returnWithBacklog(false);
                case SNAPSHOT_BACKLOG -> returnWithBacklog(true);
                case SLOW_LEADER_DISK -> slowLeaderDisk();
                case SLOW_ELECTION -> electWithSlowDisks();
                case KILL_DURING_SNAPSHOT -> killDuringSnapshot(1 + random.nextInt(all.length));
                case KILL_ALL_DURING_SNAPSHOT -> killDuringSnapshot(all.length);
            }
        } finally {
            group.limitLinks(RateLimitedLink.UNLIMITED);
            slowDisks.clear();
        }
        for (int index : all) {
            group.readFrom(index);
        }
        waitForCommits(fault + " has ended", 5);
    }

    private void waitForCommits(String description, int count) {
        int previousCount = load.getAcknowledgedCount();
        TestGroup.waitUntil(
                count + " appends succeed after " + description,
                () -> load.getAcknowledgedCount() >= previousCount + count);
    }

    private void writeFullEntries(int count) {
        int firstAsn = host.acknowledged.size() + 1;
        host.submitAll(IntStream.range(firstAsn, firstAsn + count)
                .mapToObj(asn -> host.createTransaction(
                        asn, Transaction.MAX_CIPHERTEXT_LENGTH, Writers.of(host.identity.getFingerprint())))
                .toList());
    }

    private List<Integer> shuffleReplicas() {
        List<Integer> order = new ArrayList<>(IntStream.of(all).boxed().toList());
        Collections.shuffle(order, random);
        return order;
    }

    private void writeBurst() {
        LogReplica leader = group.getReplica(group.waitForLeader(all));
        int term = leader.getTerm();
        group.limitLinks(LINK_BYTES_PER_SECOND);
        writeFullEntries(2);
        waitForCommits("a burst", 5);

        assertThat(leader.isLeader()).isTrue();
        assertThat(leader.getTerm()).isEqualTo(term);
    }

    /** A follower misses full entries, and is needed for the majority as soon as it returns. */
    private void returnWithBacklog(boolean isPastSnapshot) throws IOException {
        int leaderIndex = group.waitForLeader(all);
        List<Integer> followers = shuffleReplicas();
        followers.remove(Integer.valueOf(leaderIndex));
        int lagging = followers.get(0);
        List<Integer> failed = followers.subList(1, 1 + all.length / 2);
        group.stop(lagging);
        writeFullEntries(2);
        if (isPastSnapshot) {
            waitForCommits("a follower has stopped", 3 * ENTRIES_PER_SNAPSHOT / 2);
            group.limitLinks(LINK_BYTES_PER_SECOND);
            LogReplica leader = group.getReplica(leaderIndex);
            int term = leader.getTerm();
            group.start(lagging);
            TestGroup.waitUntil(
                    "the follower knows its leader",
                    () -> group.getReplica(lagging).consensus.findLeader() != null);
            failed.forEach(group::stop);
            waitForCommits("a follower has returned", 5);
            assertThat(leader.getTerm()).isEqualTo(term);
        } else {
            failed.forEach(group::stop);
            group.limitLinks(LINK_BYTES_PER_SECOND);
            group.start(lagging);
            waitForCommits("a follower has returned", 5);
        }
        group.limitLinks(RateLimitedLink.UNLIMITED);
        for (int index : failed) {
            group.start(index);
        }
    }

    private void slowLeaderDisk() {
        int slow = group.waitForLeader(all);
        slowDisks.add(slow);
        group.waitForLeader(IntStream.of(all).filter(index -> index != slow).toArray());
        waitForCommits("the leader has changed", 5);

        assertThat(group.getReplica(slow).getStatus().detail()).contains(RaftFile.FILE_NAME);
    }

    private void electWithSlowDisks() throws IOException {
        int failed = group.waitForLeader(all);
        IntStream.of(all).forEach(slowDisks::add);
        group.stop(failed);
        waitForCommits("the leader has failed", 3);
        group.start(failed);
    }

    /** Replicas lose power while their next snapshot is not yet written, long after its index. */
    private void killDuringSnapshot(int count) throws Exception {
        List<Integer> killed = shuffleReplicas().subList(0, count);
        Map<Path, byte[]> files = runWithBlockedSnapshots(killed, () -> {
            long appliedIndex = group.getReplica(group.waitForLeader(all)).feed.getAppliedIndex();
            long lastIndex = (appliedIndex / ENTRIES_PER_SNAPSHOT + 2) * ENTRIES_PER_SNAPSHOT - 50;
            CompletableFuture.anyOf(IntStream.of(all)
                            .mapToObj(group::getReplica)
                            .map(replica -> replica.consensus.failOnStall(replica.feed.waitForIndex(lastIndex)))
                            .toArray(CompletableFuture[]::new))
                    .exceptionally(failure -> null)
                    .completeOnTimeout(null, 30, TimeUnit.SECONDS)
                    .join();
            killed.forEach(index -> group.cutLinks(index, all));
            Map<Path, byte[]> contents = new HashMap<>();
            for (int index : killed) {
                Path file = group.getConfig(index).dataDirectory().resolve(RaftFile.FILE_NAME);
                contents.put(file, Files.readAllBytes(file));
            }
            return contents;
        });
        killed.forEach(group::stop);
        killed.forEach(group::reboot);
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
        group.healLinks();
        for (int index : killed) {
            group.start(index);
        }
    }

    /** A snapshot's writer needs the monitor of the ciphertext store, and entries without ciphertexts do not. */
    private <T> T runWithBlockedSnapshots(List<Integer> replicas, Callable<T> task) throws Exception {
        if (replicas.isEmpty()) {
            return task.call();
        }
        synchronized (group.getReplica(replicas.get(0)).ciphertexts) {
            return runWithBlockedSnapshots(replicas.subList(1, replicas.size()), task);
        }
    }
}
