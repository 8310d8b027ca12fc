package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

class FirstBindingTest extends StandbyTestBase {
    private static final int ASN = 7;

    private TestHost listedFirst;
    private TestHost standby;

    private void provisionHosts(UnaryOperator<NetworkSecrets.Version> updateVersion) throws IOException {
        listedFirst = fixture.provisionHost(withProviders(ASN, 2));
        standby = fixture.createHost();
        configureReplication(listedFirst);
        configureReplication(standby);
        try (NodeStore store = NodeStore.open(listedFirst.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(ASN);
            NetworkSecrets secrets = network.secrets()
                    .withHosts(List.of(getRecord(listedFirst), getRecord(standby)))
                    .withVersion(updateVersion.apply(network.secrets().version()));
            List<StoredNetwork> networks = List.of(network.withSecrets(secrets, null));
            store.saveNetworks(networks);
            NodeStore.create(standby.dataDirectory, networks);
        }
        fixture.admitNetworks(ASN);
    }

    /** The stores are as a forced recovery leaves them that lost both bindings and the addition of the standby. */
    @Test
    void standbyOfANetworkThatHasRunDoesNotWaitForTheFirstListedHost() throws IOException {
        provisionHosts(version -> version.createSuccessor(0));
        var unused = standby.startAsync();

        standby.waitForState(ASN, ProverStatus.State.READY);
    }

    @Test
    void firstListedHostCommitsANewNetworkAlthoughItsStandbyStartsEarlier() throws IOException {
        provisionHosts(version -> version);
        var unused = standby.startAsync();
        waitUntil(() -> standby.getProver(ASN).getPartners().stream().anyMatch(Partner::isDown));
        listedFirst.start();
        standby.waitForState(ASN, ProverStatus.State.READY);

        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), ASN).findCommitter())
                .isEqualTo(listedFirst.fingerprint);
    }
}
