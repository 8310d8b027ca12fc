package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Suspends replica 0 between its two rounds of probes, while the other four commit entries and one loses its disk. */
class SecondProbeRoundTest {
    private final CompletableFuture<Void> firstRound = new CompletableFuture<>();
    private final CompletableFuture<Void> resumption = new CompletableFuture<>();
    private final CompletableFuture<Map<Fingerprint, Probe>> secondRound = new CompletableFuture<>();

    @Test
    void recoveryDecidesOnNewAnswersAndIgnoresAReplicaThatHasRestarted(@TempDir Path root) throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.listAsns(1, 5);
            group.stop(0, 1, 2, 3, 4);
            group.reboot(0, 1, 2, 3, 4);
            group.start(0, createInternals(this::decideAndSuspend));
            for (int index = 1; index < 5; index++) {
                group.start(index, createInternals(this::decideAfterFirstRound));
            }
            try {
                firstRound.get(90, TimeUnit.SECONDS);
                for (int index = 1; index < 5; index++) {
                    group.readFrom(index);
                }
                group.listAsns(6, 30);
                group.readFrom(1);
                group.stop(4);
                group.eraseDisk(4);
                group.start(4);
                group.readFrom(4);
            } finally {
                resumption.complete(null);
            }

            Map<Fingerprint, Probe> probes = secondRound.get(90, TimeUnit.SECONDS);
            assertThat(probes).doesNotContainKey(group.records.get(4).fingerprint());
            assertThat(probes.get(group.records.get(1).fingerprint()).lastLogIndex())
                    .isGreaterThanOrEqualTo(30);
            assertThat(group.readFrom(0).getSize()).isEqualTo(30);
        }
    }

    private static LogReplica.Internals createInternals(RecoveryRule rule) {
        return new LogReplica.Internals(8192, rule, RaftFile.Syncer.FDATASYNC);
    }

    private RecoveryRule.Decision decideAndSuspend(Fingerprint self, Map<Fingerprint, Probe> probes) {
        RecoveryRule.Decision decision = RecoveryRule.decideSafely(self, probes);
        if (firstRound.isDone()) {
            secondRound.complete(probes);
        } else if (decision instanceof RecoveryRule.Adopt) {
            firstRound.complete(null);
            resumption.join();
        }
        return decision;
    }

    private RecoveryRule.Decision decideAfterFirstRound(Fingerprint self, Map<Fingerprint, Probe> probes) {
        return firstRound.isDone() ? RecoveryRule.decideSafely(self, probes) : new RecoveryRule.Wait("suspended");
    }
}
