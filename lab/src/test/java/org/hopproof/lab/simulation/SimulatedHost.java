package org.hopproof.lab.simulation;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.Endpoint;
import org.hopproof.transport.HostTransport;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierGroup;

/**
 * A host's real provers, cache, endpoint and verifiers. The tree builders and the mirror have threads of their own, so virtual
 * time stops while they work.
 */
final class SimulatedHost extends SimulatedMachine {
    /** While true, the host replies to probes and to no question. */
    boolean withholdsAnswers;

    /** The live questions that have reached this host. */
    int questionCount;

    private final int[] relayIndexes;
    private LogMirror mirror;
    private DeferredPublisher publisher;
    private ProverGroup provers;
    private VerifierGroup verifiers;

    SimulatedHost(
            Simulator simulator,
            InMemoryLog log,
            int index,
            Path parentDirectory,
            List<Policy> policies,
            int[] relayIndexes,
            boolean isSealing)
            throws IOException {
        super(simulator, log, ProcessKind.HOST.formatName(index), parentDirectory);
        this.relayIndexes = relayIndexes;
        log.admit(Provisioning.provisionHost(dataDirectory, policies, isSealing).stream()
                .map(Provisioning.ProvisionedNetwork::admission)
                .toList());
    }

    @Override
    void createProcess(Deque<AutoCloseable> resources) throws IOException {
        List<EventLoop> eventLoops = getTransport().getEventLoops();
        Endpoint endpoint = new Endpoint(
                getTransport(), eventLoops, identity, () -> getView().directory(), QueueBudget.createDefault());
        endpoint.startMonitor();
        provers = ProverGroup.start(HostFiles.of(dataDirectory), identity, BudgetSettings.DEFAULT, log, simulator);
        mirror = provers.getMirror();
        resources.push(provers);
        provers.whenReady().join();
        publisher = new DeferredPublisher(endpoint.getBundlePublisher());
        provers.startPublishing(publisher);
        endpoint.setHandler((question, writer) -> {
            questionCount++;
            if (!withholdsAnswers) {
                provers.handleQuestion(question, writer);
            }
        });
        verifiers = new VerifierGroup(eventLoops, endpoint, endpoint, this::getView, simulator);
        HostTransport.Signer signer = provers.findSigner(log.getDirectory()).orElseThrow();
        HostRoute route = new HostRoute(endpoint.getMessageKey(), relayIndexes);
        log.appendAll(List.of(Commands.setHostRoute(
                        log.getDirectory(), signer.asn(), signer.keys(), identity.getFingerprint(), route)))
                .join();
        syncLog();
    }

    @Override
    void syncLog() {
        mirror.syncNow().join();
        publisher.runActions();
        super.syncLog();
    }

    /** Returns the acknowledged epoch. The change is forced, since no relay can store a bundle while virtual time stops. */
    int setPolicy(Policy policy) {
        int epoch = provers.findProver(policy.asn())
                .submitChange(PolicyChanges.setPolicy(policy, null).withForce())
                .join()
                .epoch();
        syncLog();
        return epoch;
    }

    /** Returns both halves also without sealing, like routers after {@code sealing disable}, so that lookups miss. */
    LinkToken findLinkToken(int asn, int neighborAsn) {
        Budget budget = provers.findProver(asn).getBudget();
        return new LinkToken(budget.findLinkToken(neighborAsn), budget.findSecondHalf(neighborAsn));
    }

    /** Returns a verifier with an empty cache, which ends with the present process. */
    Verifier createVerifier(int asn) {
        return verifiers.createVerifier(asn, provers.findProver(asn)::findCommitted);
    }
}
