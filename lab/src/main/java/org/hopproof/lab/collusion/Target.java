package org.hopproof.lab.collusion;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.format.PolicyChange;
import org.hopproof.gateway.format.PolicyList;
import org.hopproof.gateway.http.ApiClient;
import org.hopproof.node.budget.BudgetReport;
import org.hopproof.node.budget.BudgetSettings;

/** A network whose policy the coalition wants, with the actions of its operator. */
record Target(String name, Policy policy, ApiClient operator) {
    int getAsn() {
        return policy.asn();
    }

    IntStream streamProvidersAndPeers() {
        return IntStream.concat(IntStream.of(policy.providers()), IntStream.of(policy.peers()));
    }

    /** Applies {@code settings} to an unspent budget. */
    void resetBudget(BudgetSettings settings) throws IOException {
        operator.send(HttpMethod.PUT, "budget/settings", settings, BudgetReport.class);
        operator.post("budget/reset", null, BudgetReport.class);
    }

    /** Commits the same policy under a new epoch, by removing one neighbor and adding it again. */
    void advanceEpoch() throws IOException {
        PolicyList list = policy.providers().length > 0 ? PolicyList.PROVIDERS : PolicyList.PEERS;
        int neighbor = streamProvidersAndPeers().findFirst().orElseThrow();
        operator.changePolicy(new PolicyChange().remove(list, neighbor));
        operator.changePolicy(new PolicyChange().add(list, neighbor));
    }
}
