package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Operation;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed host gets no new secrets, and cannot act once the log holds the removal. */
class HostRemovalTest extends StandbyTestBase {
    private static StoredNetwork loadNetwork(TestHost host) throws IOException {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            return store.loadNetwork(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unbindsTheRemovedHostsBeforeTheLogShowsTheNewSecrets(boolean isRevocation) throws IOException {
        TestHost third = addStandby();
        long oldSequence = getLogged().getSequence();
        List<Boolean> boundAtRaise = new CopyOnWriteArrayList<>();
        first.appender = commands -> {
            var outcomes = fixture.log.append(commands);
            if (commands.stream().anyMatch(command -> command.operation() instanceof Operation.RaiseSecuritySequence)) {
                boundAtRaise.add(getLogged().isHostedBy(second.fingerprint));
                boundAtRaise.add(isRevocation && getLogged().isHostedBy(third.fingerprint));
            }
            return outcomes;
        };
        submitRequest(
                first,
                isRevocation
                        ? SecretsRequest.revokeAll("router", "operator")
                        : SecretsRequest.removeHost(second.fingerprint));

        assertThat(boundAtRaise).isNotEmpty().containsOnly(false);
        second.waitForState(1, State.MOVED);
        StoredNetwork removed = loadNetwork(second);
        assertThat(removed.secrets().version().sequence()).isEqualTo(oldSequence);
        assertThat(removed.pendingSecrets()).isNull();
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);
        third.waitForState(1, isRevocation ? State.MOVED : State.READY);
    }

    @Test
    void hostThatVersion030HasRemovedButNotUnboundDoesNotTakeOver() throws IOException {
        first.stop();
        second.stop();
        long oldSequence = getLogged().getSequence();
        long sequence;
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            NetworkSecrets.Version version = network.secrets().version().createSuccessor(oldSequence);
            sequence = version.sequence();
            store.saveNetworks(List.of(
                    network.withSecrets(network.secrets().withHosts(List.of()).withVersion(version), null)));
        }
        fixture.log
                .appendAll(List.of(Commands.raiseSecuritySequence(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), oldSequence, sequence)))
                .join();
        second.start();

        assertThat(second.getProver(1).setPolicy(withProviders(1, 3))).failsWithin(1, TimeUnit.MINUTES);
        assertThat(getLogged().findCommitter()).isEqualTo(first.fingerprint);
    }

    @Test
    void replacedHostsDoNotBindThemselvesAgainDuringAMove() throws IOException {
        TestHost target = fixture.createHost();
        target.restartFrom(second.readStoreFile());
        CompletableFuture<Void> bound = new CompletableFuture<>();
        target.appender = commands -> {
            fixture.log.append(commands).join();
            bound.complete(null);
            return new CompletableFuture<>();
        };
        try (NodeStore store = NodeStore.open(target.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        bound.orTimeout(1, TimeUnit.MINUTES).join();
        for (TestHost host : List.of(first, second)) {
            host.waitForState(1, State.MOVED);
            assertThat(getLogged().isHostedBy(host.fingerprint)).isFalse();
        }
    }

    @Test
    void returningHostCatchesUpFromAHostThatWasAddedInItsAbsence() throws IOException {
        second.stop();
        TestHost third = createStandby();
        submitRequest(third, SecretsRequest.removeHost(first.fingerprint));
        first.stop();
        second.start();
        waitUntil(() -> second.getProver(1).getStatus().state() == State.READY);
        assertThat(second.getProver(1).getHosts())
                .extracting(NetworkHost::fingerprint)
                .containsExactly(second.fingerprint, third.fingerprint);
    }
}
