package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.Test;

/** {@code rotate all} changes no limit but {@code guess_limit}. */
class RevokeAllLimitsTest extends ProverTestBase {
    @Test
    void keepsTheConfiguredLimits() throws IOException {
        TestHost host = startHost(new BudgetSettings(32, 12, 2));
        assertThat(revokeAll(host)).isEqualTo(new BudgetSettings(0, 12, 2));
    }

    @Test
    void keepsAnOverrideOfTheConfiguredLimits() throws IOException {
        TestHost host = startHost(new BudgetSettings(32, 12, 2));
        host.getProver(1)
                .getBudget()
                .setSettings(new BudgetSettings(8, 4, null, true))
                .join();
        assertThat(revokeAll(host)).isEqualTo(new BudgetSettings(0, 4, null, true));
    }

    private TestHost startHost(BudgetSettings settings) throws IOException {
        TestHost host = fixture.provisionHost(withProviders(1, 2));
        host.budgetSettings = settings;
        fixture.admitNetworks(1);
        host.start();
        return host;
    }

    private static BudgetSettings revokeAll(TestHost host) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            SecretsRequest.Queued queued = store.addRequest(1, SecretsRequest.revokeAll("router", "operator"));
            waitUntil(() -> !store.hasRequest(queued));
        }
        return host.getProver(1).getBudget().createReport().settings();
    }
}
