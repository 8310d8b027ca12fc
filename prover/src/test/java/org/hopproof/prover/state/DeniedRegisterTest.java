package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.state.TestNetwork.ASN;

import java.util.List;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Commands;
import org.hopproof.prover.budget.BudgetSettings;
import org.junit.jupiter.api.Test;

/** A network that has left a host must not keep the host's digest from matching, which a relay confirms without a replica. */
class DeniedRegisterTest {
    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);

    private StateStatus syncByDigest(SteppedWriter host) {
        assertThat(host.synchronizer.beginSync().knownHash())
                .isEqualTo(network.log.getState().registers().getDigest(host.key.getFingerprint()));
        host.synchronizer.handleSync(
                new LogView(network.getDirectory(), host.getMonotonicNanos(), host.getWallMillis()), null);
        host.synchronizer.publishView();
        return host.view.status();
    }

    @Test
    void removedHostStaysRemovedWhileItsDigestMatches() {
        SteppedWriter removed = network.addHost(BudgetSettings.DEFAULT);
        network.host.applyChange(HostChanges.removeHost(removed.key.getFingerprint()));
        assertThat(removed.runUntilIdle()).isEqualTo(StateStatus.REMOVED);

        network.host.applyChange(TestNetwork.setPolicy(2));

        assertThat(syncByDigest(removed)).isEqualTo(StateStatus.REMOVED);
    }

    @Test
    void revokedNetworkReadsItsRegisterAgainAfterAnAdmission() {
        SteppedWriter host = network.host;
        network.appendCommands(List.of(Commands.revoke(network.getDirectory(), network.federationKey, ASN)));
        assertThat(host.runUntilIdle()).isEqualTo(StateStatus.NOT_ADMITTED);
        assertThat(syncByDigest(host)).isEqualTo(StateStatus.NOT_ADMITTED);

        network.appendCommands(Commands.admit(
                network.getDirectory(),
                network.federationKey,
                List.of(States.getKeys(host.getState()).createAdmission(ASN))));

        assertThat(syncByDigest(host)).isEqualTo(StateStatus.STARTING);
        assertThat(host.planWrite()).isNull();
        assertThat(host.runUntilIdle()).isEqualTo(StateStatus.READY);
    }
}
