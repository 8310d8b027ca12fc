package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.state.AccessChanges;
import org.junit.jupiter.api.Test;

/** A key file whose update hangs delays nothing else, and is reported. Opening a FIFO without a writer hangs. */
class HungKeyFileTest extends ProverTestBase {
    @Test
    void hostFollowsRotationsAndMakesChangesWhileItsAdmissionFileHangs() throws Exception {
        TestHost first = fixture.startHost(withProviders(1, 2));
        TestHost second = fixture.addStandby(first, 1);
        first.syncLog();
        Path file = second.files.getAdmissionFile();
        waitUntil(() -> Files.exists(file));
        Files.delete(file);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();

        try {
            for (int round = 0; round < 3; round++) {
                first.applyChange(1, AccessChanges.rotateKeys(NetworkKeys.generate()));
                for (int count = 0; count <= Runtime.getRuntime().availableProcessors(); count++) {
                    second.syncLog();
                }
            }
            second.getProver(1).setPolicy(withProviders(1, 5)).join();

            assertThat(second.getProver(1).getPolicy().providers()).containsExactly(5);
            waitUntil(() -> second.group.findFileFailure().orElse("").contains("has taken over 10 s"));
        } finally {
            try (FileChannel writer = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                Files.delete(file);
            }
        }
    }
}
