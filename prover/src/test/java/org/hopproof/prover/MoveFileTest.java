package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.net.KnownIssue;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcServer;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.replication.HostMethod;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MoveFileTest extends StandbyTestBase {
    /** Replies as version 0.3.0 does, and adopts a copy of its secrets under that version's rule. */
    private final class LegacyHost implements RpcServer.Session<HostMethod> {
        volatile StoredNetwork network;

        LegacyHost(StoredNetwork network) {
            this.network = network;
        }

        @Override
        public RpcServer.Access getAccess() {
            return RpcServer.Access.REPLICA;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(HostMethod method, byte[] payload) {
            ByteBuf response = Unpooled.buffer();
            if (method == HostMethod.READ_NETWORKS) {
                Binary.writeList(
                        response.writeByte(2),
                        List.of(network),
                        (copy, output) -> copy.writeTo(output, StoredNetwork.Format.RELEASE_0_3));
            } else if (method == HostMethod.REPLICATE) {
                // The version, a process id and two absent ledgers.
                response.writeByte(payload[0]).writeLong(1).writeZero(2);
                // The version, the process id, the height, two flags and the version of the list precede the list.
                ByteBuf input = Unpooled.wrappedBuffer(payload).skipBytes(1 + 2 * Long.BYTES + 3);
                for (StoredNetwork copy : Binary.readList(input, source -> StoredNetwork.readFrom(source, false))) {
                    if (!getLogged().isLogged(network.secrets())
                            && copy.secrets().version().sequence()
                                    > network.secrets().version().sequence()) {
                        network = copy;
                    }
                }
            }
            return CompletableFuture.completedFuture(response);
        }

        @Override
        public void closeSession() {}
    }

    private void pushSettings(Transport transport, HostRecord target) {
        byte[] push = """
                {"version": 1, "networks": {"1": {"mode": {"changed_millis": 1, "value": "report_only"}}}}""".getBytes(StandardCharsets.UTF_8);
        try (RpcClient client = new RpcClient(transport, first.replication.identity(), target, null)) {
            client.call(HostMethod.MERGE_SETTINGS, push, response -> true)
                    .exceptionally(failure -> false)
                    .join();
        }
    }

    /** Returns a host with the files of the second one, after {@code move}. */
    private TestHost prepareMove() throws IOException {
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(copyDisk(second), moved.dataDirectory);
        waitUntilReplicated();
        MoveFile.saveKey(
                moved.dataDirectory,
                second.replication.identity(),
                List.of(second.getProver(1).getNetwork()));
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        return moved;
    }

    @Test
    void getsTheSettingsOfAHostOfVersion030AtAnotherAddress() throws IOException {
        TestHost moved = prepareMove();
        LegacyHost legacyHost = new LegacyHost(first.getProver(1).getNetwork());
        first.stop();
        second.stop();
        try (Transport transport = new Transport("legacy", 1, Transport.Interceptor.NONE)) {
            // The replaced host's address is taken, so the moved host cannot listen there.
            for (TestHost host : List.of(first, second)) {
                RpcServer.listen(
                        transport,
                        transport.getNextEventLoop(),
                        getRecord(host).address(),
                        host.replication.identity(),
                        HostMethod.class,
                        client -> legacyHost);
            }
            MoveFile.fetchLastChanges(moved.dataDirectory, Environment.SYSTEM);
            configureReplication(moved);
            moved.start();
            SharedSettings settings = moved.replication.sharedSettings();
            waitUntil(() -> {
                pushSettings(transport, legacyHost.network.secrets().hosts().get(1));
                return !settings.isLost(1);
            });

            assertThat(settings.getValues(1)).containsEntry("mode", "report_only");
            assertThat(getLogged().isOutdated(legacyHost.network)).isTrue();
        }
    }

    @Test
    void failedSecondFetchKeepsAModeThatTheOperatorHasSet() throws Exception {
        TestHost moved = prepareMove();
        LegacyHost legacyHost = new LegacyHost(first.getProver(1).getNetwork());
        first.stop();
        second.stop();
        new SharedSettings(moved.dataDirectory, Clock.SYSTEM).markLost(List.of(1));
        configureReplication(moved);
        SharedSettings settings = moved.replication.sharedSettings();
        settings.confirmValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));
        try (Transport transport = new Transport("legacy", 1, Transport.Interceptor.NONE)) {
            RpcServer.listen(
                    transport,
                    transport.getNextEventLoop(),
                    getRecord(first).address(),
                    first.replication.identity(),
                    HostMethod.class,
                    client -> legacyHost);

            MoveFile.fetchFinalSettings(
                    second.replication.identity(), List.of(legacyHost.network), Transport.Interceptor.NONE, settings);
        }

        assertThat(settings.isLost(1)).isFalse();
    }

    @Test
    void modeFromBeforeTheEndOfTheMoveDoesNotHideAFailedSecondFetch() throws IOException {
        TestHost moved = prepareMove();
        LegacyHost legacyHost = new LegacyHost(first.getProver(1).getNetwork());
        first.stop();
        second.stop();
        new SharedSettings(moved.dataDirectory, Clock.SYSTEM).markLost(List.of(1));
        configureReplication(moved);
        SharedSettings settings = moved.replication.sharedSettings();
        settings.confirmValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));
        assertThat(settings.isLost(1)).isFalse();
        try (Transport transport = new Transport("legacy", 1, Transport.Interceptor.NONE)) {
            RpcServer.listen(
                    transport,
                    transport.getNextEventLoop(),
                    getRecord(first).address(),
                    first.replication.identity(),
                    HostMethod.class,
                    client -> legacyHost);
            moved.start();

            waitUntil(() -> settings.isLost(1));
            assertThat(getLogged().isOutdated(legacyHost.network)).isTrue();
        }
    }

    /** Stops both hosts, and returns one that has the second one's store and current settings. */
    private TestHost prepareMoveWithoutHosts(boolean hasCurrentPartners) throws IOException {
        TestHost moved = prepareMove();
        StoredNetwork network = second.getProver(1).getNetwork();
        first.stop();
        second.stop();
        updateStore(moved, unused -> network.withHistory(network.history().withCurrentPartners(hasCurrentPartners)));
        // The second host's rejoin has marked these settings as lost.
        Files.delete(moved.dataDirectory.resolve(SharedSettings.FILE_NAME));
        return moved;
    }

    /** The log shows each change of a current host, and none of a host of version 0.3.0. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void unreachableHostMakesTheSettingsLostUnlessItIsUpgraded(boolean isUpgraded, boolean hasFormerKey)
            throws IOException {
        TestHost moved = prepareMoveWithoutHosts(isUpgraded);
        if (!hasFormerKey) {
            Files.delete(moved.dataDirectory.resolve(MoveFile.FILE_NAME));
        }

        MoveFile.fetchLastChanges(moved.dataDirectory, Environment.SYSTEM);
        configureReplication(moved);
        moved.start();

        assertThat(new SharedSettings(moved.dataDirectory, Clock.SYSTEM).isLost(1))
                .isEqualTo(!isUpgraded);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoreMakesTheSettingsLostUnlessTheStandbyIsUpgraded(boolean isUpgraded) throws IOException {
        first.stop();
        second.stop();
        updateStore(
                first,
                network -> network.withHistory(network.history().withCurrentPartners(isUpgraded))
                        .withInSyncSet(network.inSyncSet().markRestored(network.secrets())));

        first.start();

        assertThat(first.replication.sharedSettings().isLost(1)).isEqualTo(!isUpgraded);
    }

    @Test
    void unreachableHostDoesNotSuspendAModeFromBeforeTheEndOfTheMove() throws Exception {
        TestHost moved = prepareMoveWithoutHosts(false);
        SharedSettings settings = new SharedSettings(moved.dataDirectory, Clock.SYSTEM);
        settings.changeValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));

        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            MoveFile.fetchFinalSettings(
                    second.replication.identity(), store.loadNetworks(), Transport.Interceptor.NONE, settings);
        }

        assertThat(settings.isLost(1)).isFalse();
    }

    /** The new host cannot tell this from the previous test. As on version 0.3.0, the log shows nothing of the change. */
    @Test
    @KnownIssue
    void laterModeOfAnUnreachableHostIsNotLostUnnoticed() throws Exception {
        TestHost moved = prepareMoveWithoutHosts(false);
        SharedSettings settings = new SharedSettings(moved.dataDirectory, Clock.SYSTEM);
        settings.changeValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));
        new SharedSettings(first.dataDirectory, Clock.SYSTEM)
                .changeValues(1, Set.of("mode"), values -> values.put("mode", "report_only"));

        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            MoveFile.fetchFinalSettings(
                    second.replication.identity(), store.loadNetworks(), Transport.Interceptor.NONE, settings);
        }

        assertThat(settings.isLost(1)
                        || "report_only".equals(settings.getValues(1).get("mode")))
                .isTrue();
    }

    @Test
    void standbyThatTheLogDoesNotBindLeavesTheSettingsCurrent() throws IOException {
        TestHost moved = prepareMoveWithoutHosts(false);
        fixture.log.rollBack(logWithoutStandby);

        MoveFile.fetchLastChanges(moved.dataDirectory, Environment.SYSTEM);
        configureReplication(moved);
        moved.start();

        assertThat(moved.replication.sharedSettings().isLost(1)).isFalse();
    }

    @Test
    void removalOfTheBackupsHostDoesNotHideAHostOfVersion030() throws IOException {
        TestHost moved = prepareMove();
        StoredNetwork network = second.getProver(1).getNetwork();
        second.stop();
        submitRequest(first, SecretsRequest.removeHost(second.fingerprint));
        waitUntil(() -> BudgetOpener.listHosts(fixture.log.getDirectory(), 1).equals(List.of(first.fingerprint)));
        first.stop();
        updateStore(moved, unused -> network.withHistory(network.history().withCurrentPartners(false)));
        Files.delete(moved.dataDirectory.resolve(SharedSettings.FILE_NAME));

        configureReplication(moved);
        moved.start();

        assertThat(new SharedSettings(moved.dataDirectory, Clock.SYSTEM).isLost(1))
                .isTrue();
    }

    @Test
    void finalFetchKeepsTheLossUntilItHasCalledEveryHost() throws Exception {
        TestHost third = addStandby();
        StoredNetwork network = first.getProver(1).getNetwork();
        second.stop();
        third.stop();
        first.replication.sharedSettings().confirmValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));
        SharedSettings settings =
                new SharedSettings(Files.createDirectories(fixture.createHost().dataDirectory), Clock.SYSTEM);
        settings.markLost(List.of(1));
        CompletableFuture<Boolean> isLostAtLastCall = new CompletableFuture<>();

        MoveFile.fetchFinalSettings(
                second.replication.identity(),
                List.of(network.withHistory(network.history().withCurrentPartners(false))),
                (target, pipeline) -> {
                    if (target.equals(getRecord(third).address())) {
                        isLostAtLastCall.complete(settings.isLost(1));
                    }
                },
                settings);

        assertThat(settings.getValues(1)).containsEntry("mode", "enforce");
        assertThat(isLostAtLastCall).isCompletedWithValue(true);
        assertThat(settings.isLost(1)).isTrue();
    }

    @Test
    @KnownIssue
    void restartDoesNotSuspendAModeOnARestoredHost() throws IOException {
        first.stop();
        second.stop();
        updateStore(
                first,
                network -> network.withHistory(network.history().withCurrentPartners(false))
                        .withInSyncSet(network.inSyncSet().markRestored(network.secrets())));
        first.start();
        SharedSettings settings = first.replication.sharedSettings();
        settings.confirmValues(1, Set.of("mode"), values -> values.put("mode", "enforce"));

        first.stop();
        first.start();

        assertThat(settings.isLost(1)).isFalse();
    }

    /** The backup lists the standby, but has the history of a host that has never heard it. */
    @Test
    @KnownIssue
    void backupFromBeforeTheJoinOfAnUpgradedStandbyKeepsItsSettings() throws IOException {
        first.stop();
        second.stop();
        try (NodeStore store = NodeStore.open(diskWithoutStandby)) {
            StoredNetwork beforeJoin = store.loadNetwork(1);
            updateStore(
                    first,
                    network -> network.withHistory(beforeJoin.history())
                            .withInSyncSet(network.inSyncSet().markRestored(network.secrets())));
        }

        first.start();

        assertThat(first.replication.sharedSettings().isLost(1)).isFalse();
    }

    @Test
    void getsTheSettingsOfAHostThatWasDownAtTheStart() throws IOException {
        TestHost moved = prepareMove();
        second.stop();
        first.replication
                .sharedSettings()
                .confirmValues(1, Set.of("mode"), values -> values.put("mode", "report_only"));
        first.stop();
        MoveFile.fetchLastChanges(moved.dataDirectory, Environment.SYSTEM);
        configureReplication(moved);
        moved.start();
        first.start();

        SharedSettings settings = moved.replication.sharedSettings();
        waitUntil(() -> "report_only".equals(settings.getValues(1).get("mode")) && !settings.isLost(1));
    }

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
        LegacyHost legacySession = new LegacyHost(network);
        try (Transport transport = new Transport("legacy", 1, Transport.Interceptor.NONE)) {
            RpcServer.listen(
                    transport,
                    transport.getNextEventLoop(),
                    network.secrets().hosts().get(0).address(),
                    first.replication.identity(),
                    HostMethod.class,
                    client -> legacySession);
            HostRecord replacedHost = network.secrets().hosts().get(1);
            if (!hasListedAddress) {
                RpcServer.listen(
                        transport,
                        transport.getNextEventLoop(),
                        replacedHost.address(),
                        second.replication.identity(),
                        HostMethod.class,
                        client -> legacySession);
            }
            FutureTask<Void> fetch = new FutureTask<>(() -> {
                MoveFile.fetchLastChanges(second.dataDirectory, Environment.SYSTEM);
                return null;
            });
            new Thread(fetch).start();
            waitUntil(() -> {
                pushSettings(transport, replacedHost);
                return fetch.isDone();
            });
            assertThat(fetch).succeedsWithin(Duration.ZERO);
        }
        SharedSettings settings = new SharedSettings(second.dataDirectory, Clock.SYSTEM);
        assertThat(settings.isLost(1)).isEqualTo(!hasListedAddress);
        assertThat(settings.getValues(1)).isEqualTo(hasListedAddress ? Map.of("mode", "report_only") : Map.of());
    }
}
