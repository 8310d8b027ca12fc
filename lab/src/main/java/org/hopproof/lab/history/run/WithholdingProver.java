package org.hopproof.lab.history.run;

import java.io.IOException;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.MemberEndpoint;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.net.Clock;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.BudgetSettings;

/**
 * Replaces a stopped host of the lab, on its disk. It replies to probes and to no question, and sends no bundle, so after a
 * change no relay has that network's answers either. Not thread-safe.
 */
final class WithholdingProver implements AutoCloseable {
    private final MemberEndpoint endpoint;
    private final ProverGroup provers;

    WithholdingProver(Lab lab, HostSpec host) throws IOException {
        endpoint = MemberEndpoint.replace(lab, host, (question, writer) -> {});
        try {
            provers = ProverGroup.start(
                    new ProcessDirectory(lab.getDirectory().resolve(host.name())).getHostFiles(),
                    endpoint.getIdentity(),
                    BudgetSettings.DEFAULT,
                    endpoint.getMirror().getClient(),
                    Clock.SYSTEM);
        } catch (IOException | RuntimeException e) {
            endpoint.close();
            throw e;
        }
    }

    /** Commits the result of {@code change} for the network {@code asn}, and records it. */
    void changePolicy(int asn, UnaryOperator<Policy> change, HistoryWriter history) {
        provers.whenReady().join();
        Prover prover = Objects.requireNonNull(provers.findProver(asn));
        Policy policy = change.apply(prover.getPolicy());
        int sentMillis = history.getNowMillis();
        int epoch = prover.setPolicy(policy).exceptionally(indeterminate -> 0).join();
        history.writeEvent(Event.Commit.of(policy, sentMillis, history.getNowMillis(), epoch));
    }

    @Override
    public void close() throws IOException {
        try (endpoint) {
            provers.close();
        }
    }
}
