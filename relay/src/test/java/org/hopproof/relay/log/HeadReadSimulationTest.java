package org.hopproof.relay.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeadReadSimulationTest {
    private static final long MINUTE_MILLIS = 60_000;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("hopproof.seedCount", 8));
    }

    private static HeadReadSimulation startSimulation(long seed) {
        HeadReadSimulation simulation = new HeadReadSimulation(seed);
        simulation.start();
        return simulation;
    }

    private static void addLiar(HeadReadSimulation simulation, int index, List<LyingRelay.Lie> lies, double share) {
        var relay = simulation.relays.get(index);
        relay.liar = new LyingRelay(simulation, relay.ownKeys, lies, share);
    }

    /** Hosts, relays and one replica restart at random, so that snapshots and keys are fetched again. */
    private static void runWithRestarts(HeadReadSimulation simulation, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            simulation.time.runFor(simulation.random.nextInt(30_000));
            simulation.hosts.get(step % HeadReadSimulation.HOST_COUNT).restartAtNextSync();
            switch (simulation.random.nextInt(4)) {
                case 0 -> simulation.relays.get(simulation.random.nextInt(2)).restart();
                case 1 -> simulation.log.dropRecentDeltas();
                default -> {
                    simulation.stoppedReplicas.clear();
                    simulation.stoppedReplicas.add(simulation.random.nextInt(HeadReadSimulation.REPLICA_COUNT));
                }
            }
        }
    }

    private static void assertFresh(HeadReadSimulation simulation) {
        assertThat(simulation.violations).isEmpty();
        assertThat(simulation.hosts).allSatisfy(host -> {
            assertThat(Math.max(host.maxAgeMillis, host.getAgeMillis())).isLessThan(LogView.USABLE_MILLIS);
            assertThat(host.forkCount).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource
    void noLieOfBothRelaysIsAccepted(LyingRelay.Lie lie) {
        HeadReadSimulation simulation = startSimulation(lie.ordinal());
        simulation.canReadDirectly = false;
        addLiar(simulation, 0, List.of(lie), 0.3);
        addLiar(simulation, 1, List.of(lie), 0.3);
        runWithRestarts(simulation, 20);

        assertThat(simulation.violations).isEmpty();
        assertThat(simulation.hosts).allSatisfy(host -> {
            assertThat(host.relayedCount).isGreaterThan(5);
            assertThat(host.snapshotChunkCount).isPositive();
            assertThat(host.forkCount).isZero();
        });
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void hostsStayFreshWithoutAPathToTheLogWhileOneRelayLies(long seed) {
        HeadReadSimulation simulation = startSimulation(seed);
        simulation.canReadDirectly = false;
        simulation.time.runFor(MINUTE_MILLIS);
        addLiar(simulation, 0, List.of(LyingRelay.Lie.values()), simulation.random.nextDouble());
        simulation.time.runFor(2 * MINUTE_MILLIS);
        simulation.stoppedReplicas.add(1);
        simulation.time.runFor(2 * MINUTE_MILLIS);

        assertFresh(simulation);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void hostsStayFreshByDirectReadsWhileBothRelaysLie(long seed) {
        HeadReadSimulation simulation = startSimulation(seed);
        simulation.time.runFor(MINUTE_MILLIS);
        addLiar(simulation, 0, List.of(LyingRelay.Lie.values()), 0.5 + simulation.random.nextDouble());
        addLiar(simulation, 1, List.of(LyingRelay.Lie.values()), 0.5 + simulation.random.nextDouble());
        simulation.time.runFor(4 * MINUTE_MILLIS);

        assertFresh(simulation);
    }

    @Test
    void honestRelaysSpreadReadsOverTheReplicasAndNoHostReadsDirectly() {
        HeadReadSimulation simulation = startSimulation(1);
        for (int index = 0; index < HeadReadSimulation.REPLICA_COUNT; index++) {
            simulation.stoppedReplicas.add(index);
            simulation.time.runFor(MINUTE_MILLIS / 2);
            simulation.stoppedReplicas.clear();
            simulation.time.runFor(MINUTE_MILLIS / 2);
        }
        Arrays.fill(simulation.batchCountsByReplica, 0);
        simulation.time.runFor(8 * MINUTE_MILLIS);

        assertFresh(simulation);
        assertThat(simulation.hosts).allMatch(host -> host.directCount == 0);
        int total = IntStream.of(simulation.batchCountsByReplica).sum();
        assertThat(IntStream.of(simulation.batchCountsByReplica)).allMatch(count -> 4 * count > total);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MINUTE_MILLIS})
    void noHostBlamesItsRelayForASlowReplica(long healthyMillis) {
        HeadReadSimulation simulation = startSimulation(7);
        simulation.time.runFor(healthyMillis);
        simulation.slowReplica = 1;
        simulation.time.runFor(MINUTE_MILLIS);

        assertFresh(simulation);
        assertThat(simulation.hosts).allMatch(host -> host.disconnectCount == 0 && host.relayedCount > 5);
    }

    @Test
    void hostsReturnToTheirRelaysAfterAnOutageOfBoth() {
        HeadReadSimulation simulation = startSimulation(2);
        simulation.time.runFor(MINUTE_MILLIS);
        simulation.relays.forEach(relay -> relay.isStopped = true);
        simulation.time.runFor(2 * MINUTE_MILLIS);
        simulation.relays.forEach(relay -> relay.isStopped = false);
        simulation.time.runFor(MINUTE_MILLIS);
        simulation.hosts.forEach(host -> host.directCount = 0);
        simulation.time.runFor(MINUTE_MILLIS);

        assertFresh(simulation);
        assertThat(simulation.hosts).allMatch(host -> host.directCount == 0);
    }

    @Test
    void noHostIsFreshWithoutAMajorityAndAllAreSoonAfterItsReturn() {
        HeadReadSimulation simulation = startSimulation(3);
        simulation.time.runFor(MINUTE_MILLIS);
        simulation.stoppedReplicas.addAll(List.of(0, 1));
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.getAgeMillis() >= MINUTE_MILLIS);

        simulation.stoppedReplicas.clear();
        simulation.time.runFor(3 * HeadReadSimulation.SYNC_INTERVAL_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.getAgeMillis() < LogView.USABLE_MILLIS);
        assertThat(simulation.violations).isEmpty();
    }

    @Test
    void oneReplicaWithAnOldChainIsNoForkAndAMajorityIs() {
        HeadReadSimulation simulation = startSimulation(4);
        simulation.canReadDirectly = false;
        simulation.time.runFor(MINUTE_MILLIS);
        SimulatedLog recovered = simulation.log.createFork(simulation.log.blocks.size() - 12);
        simulation.loneReplicaLog = recovered;
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.violations).isEmpty();
        assertThat(simulation.hosts).allMatch(host -> host.forkCount == 0);

        simulation.stoppedReplicas.addAll(List.of(0, 1, 2));
        simulation.time.runFor(MINUTE_MILLIS);
        simulation.log = recovered;
        simulation.stoppedReplicas.clear();
        simulation.hosts.forEach(host -> host.relayedCount = 0);
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.forkCount > 0 && host.relayedCount == 0);
    }

    @Test
    void revokedHostIsSentToTheReplicasByAReplyOfTheUsualLength() {
        HeadReadSimulation simulation = startSimulation(5);
        simulation.time.runFor(MINUTE_MILLIS);
        for (int asn = 2; asn <= 12; asn += HeadReadSimulation.HOST_COUNT) {
            simulation.log.appendCommands(
                    List.of(Commands.revoke(simulation.log.getDirectory(), simulation.federationKey, asn)));
        }
        simulation.time.runFor(1000);
        HeadReadSimulation.Host revoked = simulation.hosts.get(1);
        revoked.relayedCount = 0;
        simulation.time.runFor(MINUTE_MILLIS);

        assertThat(revoked.relayedCount).isZero();
        assertThat(revoked.directCount).isPositive();
        // The run has had equal and differing digests, snapshots and a denial.
        assertThat(simulation.requestLengths).hasSize(1);
        assertThat(simulation.replyLengths).hasSize(1);
    }

    private static HeadReadSimulation startUnboundHosts(long seed) {
        HeadReadSimulation simulation = new HeadReadSimulation(seed);
        simulation.areReplicasBusy = true;
        for (int asn = 1; asn <= 12; asn++) {
            Fingerprint key = simulation.hosts.get((asn - 1) % HeadReadSimulation.HOST_COUNT).key;
            Directory directory = simulation.log.getDirectory();
            simulation.log.appendCommands(List.of(Commands.unbindHost(directory, asn, simulation.keys, key)));
            simulation.grantsByHost.put(
                    key, SessionGrant.sign(directory.getFederation(), asn, simulation.keys.getSigner(), key));
        }
        simulation.hosts.forEach(HeadReadSimulation.Host::startSync);
        return simulation;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void unboundHostGetsOneSnapshotFromARelayAlthoughDirectReadsFail(long seed) {
        HeadReadSimulation simulation = startUnboundHosts(seed);
        simulation.directFailureShare = 1;
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.directory.getHeight() == 0);
        simulation.directFailureShare = 0;
        simulation.time.runFor(MINUTE_MILLIS);

        assertThat(simulation.violations).isEmpty();
        assertThat(simulation.hosts).allSatisfy(host -> {
            assertThat(host.getAgeMillis()).isLessThan(LogView.USABLE_MILLIS);
            assertThat(host.snapshotChunkCount).isOne();
            assertThat(host.directSnapshotCount).isZero();
        });
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void unboundHostAcceptsNoLieOfTheRelaysThatAReplicaNames(long seed) {
        HeadReadSimulation simulation = startUnboundHosts(seed);
        addLiar(simulation, 0, List.of(LyingRelay.Lie.values()), 0.3);
        addLiar(simulation, 1, List.of(LyingRelay.Lie.values()), 0.3);
        runWithRestarts(simulation, 10);

        assertThat(simulation.violations).isEmpty();
        assertThat(simulation.hosts).allMatch(host -> host.snapshotChunkCount > 0 && host.forkCount == 0);
    }

    @Test
    void busyReplicasSendNoSnapshotWhileTheRelaysAreDown() {
        HeadReadSimulation simulation = startUnboundHosts(9);
        simulation.relays.forEach(relay -> relay.isStopped = true);
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.directSnapshotCount == 0);

        simulation.areReplicasBusy = false;
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.getAgeMillis() < LogView.USABLE_MILLIS);
    }

    @Test
    void deferredHostAsksOnlyAtTheStatedTimesAndThenJoins() {
        HeadReadSimulation simulation = new HeadReadSimulation(10);
        simulation.joinMillis = simulation.time.getWallMillis() + MINUTE_MILLIS;
        simulation.start();
        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts)
                .allMatch(host -> host.listCount == 6 && host.directCount + host.snapshotChunkCount == 0);

        simulation.time.runFor(MINUTE_MILLIS);
        assertThat(simulation.hosts).allMatch(host -> host.getAgeMillis() < LogView.USABLE_MILLIS);
    }

    @Test
    void hostThatIsAlwaysDeferredJoinsAfterAQuarterOfAnHour() {
        HeadReadSimulation simulation = new HeadReadSimulation(11);
        simulation.joinMillis = Long.MAX_VALUE;
        simulation.hosts.forEach(HeadReadSimulation.Host::startSync);
        simulation.time.runFor(16 * MINUTE_MILLIS);

        assertThat(simulation.hosts).allMatch(host -> host.getAgeMillis() < LogView.USABLE_MILLIS);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void startingHostOfALargeFederationStaysWithABusyRelay(long seed) {
        HeadReadSimulation simulation = new HeadReadSimulation(seed);
        simulation.statedHostCount = 100_000;
        simulation.relayQueueMillis = 5_000;
        simulation.hosts.forEach(HeadReadSimulation.Host::startSync);
        simulation.time.runFor(25_000);

        assertThat(simulation.hosts)
                .allMatch(host -> host.relayedCount > 0 && host.disconnectCount + host.directCount == 0);
    }

    @Test
    void routeIsAppendedThroughTheRelayAlthoughTheFirstAttemptFails() {
        HeadReadSimulation simulation = startSimulation(12);
        HeadReadSimulation.Host host = simulation.hosts.get(0);
        simulation.time.runFor(MINUTE_MILLIS);
        runUntilNextSync(simulation, host);
        simulation.stoppedReplicas.addAll(List.of(0, 1));
        CompletableFuture<byte[]> outcomes =
                host.reader.appendRoute(new HostRoute(new byte[32], new int[] {0, 1}), new byte[8]);
        simulation.time.runFor(500);
        simulation.stoppedReplicas.clear();
        simulation.time.runFor(3_000);

        assertThat(outcomes).isCompleted();
    }

    @Test
    void requestedSyncDoesNotWaitForTheTimeoutsOfPausedRelays() {
        HeadReadSimulation simulation = startSimulation(8);
        simulation.time.runFor(MINUTE_MILLIS);
        simulation.arePollsPeriodic = false;
        simulation.relays.forEach(relay -> relay.isStopped = true);
        simulation.hosts.forEach(host -> host.maxSyncMillis = 0);
        simulation.time.runFor(MINUTE_MILLIS);

        assertFresh(simulation);
        assertThat(simulation.hosts)
                .allSatisfy(host -> assertThat(host.maxSyncMillis).isBetween(1L, 1500L));
    }

    @Test
    void relayCannotTellThatAHostHasSyncedDirectly() {
        HeadReadSimulation simulation = startSimulation(6);
        simulation.time.runFor(MINUTE_MILLIS);
        HeadReadSimulation.Host host = simulation.hosts.get(0);
        runUntilNextSync(simulation, host);
        long relayedHeight = host.directory.getHeight();
        simulation.log.commitRoots(simulation.keys, 1, simulation.random);
        host.directory = simulation.log.getDirectory();
        runUntilNextSync(simulation, host);

        assertThat(host.requestedHeight).isEqualTo(relayedHeight);
        assertFresh(simulation);
    }

    private static void runUntilNextSync(HeadReadSimulation simulation, HeadReadSimulation.Host host) {
        for (int count = host.relayedCount, step = 0; host.relayedCount == count && step < 1000; step++) {
            simulation.time.runFor(10);
        }
    }
}
