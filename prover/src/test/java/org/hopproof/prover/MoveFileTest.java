package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.RpcClient;
import org.hopproof.log.wire.RpcServer;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Transport;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveFileTest extends StandbyTestBase {
    @Test
    void fetchesWhatTheOtherHostAcknowledgedSinceTheKeyWasReplaced() throws IOException {
        Path disk = copyDisk(second);
        MoveFile.saveKey(
                disk, second.replication.identity(), List.of(second.getProver(1).getNetwork()));
        waitUntilReplicated();
        Policy policy = new Policy(1, new int[] {2}, new int[0], new int[] {9});
        first.getProver(1).setPolicy(policy).join();
        second.stop();
        first.replication
                .sharedSettings()
                .confirmValues(1, Set.of("mode"), values -> values.put("mode", "report_only"));

        MoveFile.fetchLastChanges(disk, Environment.SYSTEM);

        assertThat(new SharedSettings(disk, Clock.SYSTEM).getValues(1)).containsEntry("mode", "report_only");
        try (NodeStore store = NodeStore.open(disk)) {
            assertThat(store.loadNetwork(1).findLatestPolicy()).isEqualTo(policy);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void getsTheSettingsOfAHostOfVersion030OrMarksThemAsLost(boolean hasListedAddress) throws IOException {
        StoredNetwork network = second.getProver(1).getNetwork();
        first.stop();
        second.stop();
        MoveFile.saveKey(second.dataDirectory, second.replication.identity(), List.of(network));
        RpcServer.Session legacySession = new RpcServer.Session() {
            @Override
            public RpcServer.Access getAccess() {
                return RpcServer.Access.REPLICA;
            }

            @Override
            public CompletableFuture<ByteBuf> handleRequest(Method method, byte[] payload) {
                ByteBuf response = Unpooled.buffer();
                if (method == Method.READ_NETWORKS) {
                    Binary.writeList(
                            response.writeByte(2),
                            List.of(network),
                            (copy, output) -> copy.writeTo(output, StoredNetwork.Format.RELEASE_0_3));
                }
                return CompletableFuture.completedFuture(response);
            }

            @Override
            public void closeSession() {}
        };
        try (Transport transport = new Transport("legacy", 1, Transport.Interceptor.NONE)) {
            RpcServer.listen(
                    transport,
                    transport.getNextEventLoop(),
                    network.secrets().hosts().get(0).address(),
                    first.replication.identity(),
                    client -> legacySession);
            HostRecord replacedHost = network.secrets().hosts().get(1);
            if (!hasListedAddress) {
                RpcServer.listen(
                        transport,
                        transport.getNextEventLoop(),
                        replacedHost.address(),
                        second.replication.identity(),
                        client -> legacySession);
            }
            FutureTask<Void> fetch = new FutureTask<>(() -> {
                MoveFile.fetchLastChanges(second.dataDirectory, Environment.SYSTEM);
                return null;
            });
            new Thread(fetch).start();
            byte[] push = """
                    {"version": 1, "networks": {"1": {"mode": {"changed_millis": 1, "value": "report_only"}}}}""".getBytes(StandardCharsets.UTF_8);
            waitUntil(() -> {
                try (RpcClient client = new RpcClient(transport, first.replication.identity(), replacedHost, null)) {
                    client.call(Method.MERGE_SETTINGS, push, response -> true)
                            .exceptionally(failure -> false)
                            .join();
                }
                return fetch.isDone();
            });
            assertThat(fetch).succeedsWithin(Duration.ZERO);
        }
        SharedSettings settings = new SharedSettings(second.dataDirectory, Clock.SYSTEM);
        assertThat(settings.isLost(1)).isEqualTo(!hasListedAddress);
        assertThat(settings.getValues(1)).isEqualTo(hasListedAddress ? Map.of("mode", "report_only") : Map.of());
    }
}
