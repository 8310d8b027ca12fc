package org.hopproof.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.storage.RaftFile;
import org.hopproof.log.storage.RaftImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that stops while it writes a snapshot has up to two snapshot intervals of entries in its file. */
@Execution(ExecutionMode.CONCURRENT)
class LongLogRestartTest {
    private static final int ENTRIES_PER_SNAPSHOT = 400;
    private static final int STORED_COUNT = 2 * ENTRIES_PER_SNAPSHOT + 100;
    private static final LogReplica.Internals INTERNALS =
            new LogReplica.Internals(ENTRIES_PER_SNAPSHOT, RecoveryRule::decideSafely, channel -> {});

    @TempDir
    Path root;

    private static RaftImage appendListings(TestGroup group, RaftImage image, int count) {
        RaftImage extended = image;
        for (int asn = 2; asn <= count; asn++) {
            extended = RaftImages.appendRequest(extended, new LogRequest.Append(group.createListing(asn)));
        }
        return extended;
    }

    /** With two of three replicas, the one with the short log must take all entries before any of them commits. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replicaStartsWithAllItsEntriesAndPassesThemOn(int replicaCount) throws IOException {
        try (TestGroup group = new TestGroup(root, replicaCount, INTERNALS)) {
            int[] all = IntStream.range(0, replicaCount).toArray();
            group.listAsns(1, 1);
            IntStream.of(all).forEach(group::readFrom);
            group.stop(all);
            group.editImage(0, image -> appendListings(group, image, STORED_COUNT));
            int[] majority = IntStream.rangeClosed(0, replicaCount / 2).toArray();
            group.start(majority);

            for (int index : majority) {
                assertThat(group.readFrom(index).getSize()).isEqualTo(STORED_COUNT);
            }
        }
    }

    @Test
    void idleReplicaCompletesItsSnapshot() throws IOException {
        try (TestGroup group = new TestGroup(root, 1, INTERNALS)) {
            Path directory = group.getConfig(0).dataDirectory();
            LogReplica replica = group.getReplica(0);
            long length;
            // The snapshot's writer needs this monitor, so it ends after the last entry.
            synchronized (replica.ciphertexts) {
                group.listAsns(1, ENTRIES_PER_SNAPSHOT + 10);
                length = Files.size(directory.resolve(RaftFile.FILE_NAME));
            }

            TestGroup.waitUntil(
                    "the snapshot replaces the entries",
                    () -> directory.resolve(RaftFile.FILE_NAME).toFile().length() < length / 2);
        }
    }
}
