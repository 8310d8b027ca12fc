package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

class FirstBindingTest extends StandbyTestBase {
    private static final int ASN = 7;

    @Test
    void firstListedHostCommitsANewNetworkAlthoughItsStandbyStartsEarlier() throws IOException {
        TestHost listedFirst = fixture.provisionHost(withProviders(ASN, 2));
        TestHost standby = fixture.createHost();
        configureReplication(listedFirst);
        configureReplication(standby);
        try (NodeStore store = NodeStore.open(listedFirst.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(ASN);
            List<StoredNetwork> networks = List.of(network.withSecrets(
                    network.secrets().withHosts(List.of(getRecord(listedFirst), getRecord(standby))), null));
            store.saveNetworks(networks);
            NodeStore.create(standby.dataDirectory, networks);
        }
        fixture.admitNetworks(ASN);

        var unused = standby.startAsync();
        waitUntil(() -> standby.getProver(ASN).getPartners().stream().anyMatch(Partner::isDown));
        listedFirst.start();
        standby.waitForState(ASN, ProverStatus.State.READY);

        assertThat(LoggedNetwork.find(fixture.log.getDirectory(), ASN).findCommitter())
                .isEqualTo(listedFirst.fingerprint);
    }
}
