package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.Outcome;
import org.hopproof.net.Clock;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;

/** The keys with which an unbound host asks the log for access. */
class LogKeysTest extends ProverTestBase implements LogClient {
    private volatile List<Map.Entry<Integer, NetworkKeys>> hostedKeys = List.of();

    @Test
    void unboundHostSignsWithTheKeysOfAnUnfinishedRotation() throws IOException {
        TestHost host = fixture.provisionHost(withProviders(1, 2));
        fixture.admitNetworks(1);
        NetworkKeys nextKeys = NetworkKeys.generate();
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            hostedKeys = List.of(Map.entry(1, network.keys()));
            store.saveNetworks(
                    List.of(network.withSecrets(network.secrets().withKeys(network.keys(), nextKeys), null)));
            fixture.log
                    .appendAll(List.of(Commands.rotateKeys(fixture.log.getDirectory(), 1, network.keys(), nextKeys)))
                    .join();
        }
        try (LogMirror mirror = LogMirror.start(this, Clock.SYSTEM);
                ProverGroup group = ProverGroup.start(
                        host.dataDirectory, host.fingerprint, BudgetSettings.DEFAULT, mirror, Clock.SYSTEM)) {
            assertThat(group.whenReady()).succeedsWithin(1, TimeUnit.MINUTES);
            assertThat(fixture.getLoggedEpoch(1)).isEqualTo(1);
        }
    }

    @Override
    public void setHostedKeys(List<Map.Entry<Integer, NetworkKeys>> keys) {
        hostedKeys = keys;
    }

    @Override
    public Federation getFederation() {
        return fixture.log.getFederation();
    }

    @Override
    public CompletableFuture<List<Outcome>> append(List<Command> commands) {
        return fixture.log.append(commands);
    }

    @Override
    public CompletableFuture<List<Block>> readBlocks(long height) {
        return fixture.log.readBlocks(height);
    }

    @Override
    public CompletableFuture<Directory> sync(Directory known) {
        Directory directory = fixture.log.getDirectory();
        return hostedKeys.stream()
                        .anyMatch(entry -> directory.isCurrentKey(
                                entry.getKey(), entry.getValue().getSigningKey()))
                ? fixture.log.sync(known)
                : CompletableFuture.failedFuture(new RpcException(RpcException.Code.DENIED, "no current key"));
    }

    @Override
    public void close() {}
}
