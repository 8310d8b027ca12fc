package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.hopproof.net.Database;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;

class HungStandbyTest extends StandbyTestBase {
    /** The rotation takes two appends. Two waits for the standby would exceed the timeout of a change. */
    @Test
    void tokenRotationOfASealingNetworkWaitsOnce() throws IOException {
        first.getProver(1).setSealing(true).join();
        waitUntilReplicated();
        int epoch = fixture.getLoggedEpoch(1);
        try (Database database = new Database(second.dataDirectory.resolve(NodeStore.FILE_NAME))) {
            database.executeStatement("BEGIN EXCLUSIVE");

            assertThat(first.getProver(1).getBudget().rotateTokenKey(Duration.ZERO))
                    .succeedsWithin(Duration.ofMinutes(1));
            assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch + 1);
        }
    }
}
