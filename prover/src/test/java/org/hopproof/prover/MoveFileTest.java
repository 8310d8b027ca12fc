package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;

class MoveFileTest extends StandbyTestBase {
    @Test
    void fetchesWhatTheOtherHostAcknowledgedSinceTheKeyWasReplaced() throws IOException {
        Path disk = copyDisk(second);
        MoveFile.saveKey(
                disk, second.replication.identity(), List.of(second.getProver(1).getNetwork()));
        waitUntilReplicated();
        Policy policy = new Policy(1, new int[] {2}, new int[0], new int[] {9});
        first.getProver(1).setPolicy(policy).join();
        second.stop();
        first.replication
                .sharedSettings()
                .confirmValues(1, Set.of("mode"), values -> values.put("mode", "report_only"));

        MoveFile.fetchLastChanges(disk, Environment.SYSTEM);

        assertThat(new SharedSettings(disk, Clock.SYSTEM).getValues(1)).containsEntry("mode", "report_only");
        try (NodeStore store = NodeStore.open(disk)) {
            assertThat(store.loadNetwork(1).findLatestPolicy()).isEqualTo(policy);
        }
        assertThat(disk).isDirectoryNotContaining("glob:**replaced-host.pem");
    }
}
