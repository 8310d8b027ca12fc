package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.TransportStatus.RelayStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostTransportTest {
    private final RelayNetwork network = new RelayNetwork();
    private final Transport transport = new Transport("test", 2, Transport.Interceptor.NONE);
    private final Deque<AutoCloseable> resources = new ArrayDeque<>(List.of(network, transport));

    private record Member(int asn, NetworkKeys keys, Identity identity) {}

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private Member admitMember(int asn) {
        Member member = new Member(asn, NetworkKeys.generate(), Identity.generate());
        network.log.admit(List.of(member.keys.createAdmission(asn)));
        network.log
                .appendAll(List.of(Commands.addHost(
                        network.log.getDirectory(), asn, member.keys, member.identity.getFingerprint(), null)))
                .join();
        return member;
    }

    private HostTransport startHost(Member member, Address... relays) {
        LogMirror mirror = LogMirror.start(network.log, Clock.SYSTEM);
        mirror.whenSynced().join();
        HostTransport host = new HostTransport(
                transport,
                member.identity,
                mirror,
                new RelaySettings(List.of(relays), RelaySettings.LOOPBACK.ownListen(), null, null),
                directory -> Optional.of(new HostTransport.Signer(member.asn, member.keys)));
        resources.push(mirror);
        resources.push(host);
        return host;
    }

    private Address addRelay() throws Exception {
        return network.addRelay(transport, QueueBudget.createDefault()).getAddress();
    }

    private static List<Address> listConnectedRelays(HostTransport host) {
        return host.getStatus().relays().stream()
                .filter(RelayStatus::isConnected)
                .map(RelayStatus::address)
                .toList();
    }

    @Test
    void hostsRunTheirOwnRelaysUntilSharedOnesAreListed() throws Exception {
        Member firstMember = admitMember(1);
        HostTransport first = startHost(firstMember);
        HostTransport second = startHost(admitMember(2));
        Polling.waitUntil(() -> first.countReachableHosts() == 2 && second.countReachableHosts() == 2);
        assertThat(listConnectedRelays(first)).hasSize(1).isNotEqualTo(listConnectedRelays(second));

        List<Address> shared = List.of(addRelay(), addRelay(), addRelay());
        Polling.waitUntil(() -> listConnectedRelays(first).size() == 2
                && first.countReachableHosts() == 2
                && network.log.getDirectory().findRelayIndex(firstMember.identity.getFingerprint()) < 0);
        assertThat(shared).containsAll(listConnectedRelays(first));
    }

    @Test
    void hostReplacesARemovedRelayAndKeepsTheOther() throws Exception {
        addRelay();
        addRelay();
        addRelay();
        HostTransport host = startHost(admitMember(1));
        Polling.waitUntil(() -> listConnectedRelays(host).size() == 2);
        List<Address> before = listConnectedRelays(host);

        Directory directory = network.log.getDirectory();
        var removed = directory
                .findRelay(directory.findHostRoute(0).relayIndexes()[0])
                .fingerprint();
        network.log
                .appendAll(List.of(Commands.removeRelay(directory, network.log.getFederationKey(), removed)))
                .join();

        Polling.waitUntil(() -> listConnectedRelays(host).size() == 2
                && !listConnectedRelays(host).contains(before.get(0)));
        assertThat(listConnectedRelays(host)).contains(before.get(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostLeavesTwoStoppedRelaysAndPublishesTheOthers(boolean restarts) throws Exception {
        List<Address> remaining = new ArrayList<>(List.of(addRelay(), addRelay(), addRelay(), addRelay()));
        Member member = admitMember(1);
        HostTransport original = startHost(member);
        Polling.waitUntil(() -> listConnectedRelays(original).size() == 2);
        if (restarts) {
            original.close();
        }

        for (int relayIndex : network.log.getDirectory().findHostRoute(0).relayIndexes()) {
            remaining.remove(network.relays.get(relayIndex).getAddress());
            network.relays.get(relayIndex).close();
        }

        HostTransport host = restarts ? startHost(member) : original;
        Polling.waitUntil(() -> listConnectedRelays(host).containsAll(remaining));
        Polling.waitUntil(() -> {
            Directory directory = network.log.getDirectory();
            return RelayChooser.listAddresses(
                            directory, directory.findHostRoute(0).relayIndexes())
                    .containsAll(remaining);
        });
    }

    @Test
    void hostUsesOnlyItsConfiguredRelays() throws Exception {
        List<Address> shared = List.of(addRelay(), addRelay(), addRelay());
        HostTransport host = startHost(admitMember(1), shared.get(2), shared.get(0));
        Polling.waitUntil(() -> listConnectedRelays(host).size() == 2);
        assertThat(listConnectedRelays(host)).containsExactly(shared.get(2), shared.get(0));
    }

    @Test
    void hostReportsAConfiguredRelayThatTheDirectoryHasRemoved() throws Exception {
        List<Address> shared = List.of(addRelay(), addRelay(), addRelay());
        HostTransport host = startHost(admitMember(1), shared.get(0), shared.get(1));
        Polling.waitUntil(() -> listConnectedRelays(host).size() == 2);
        Directory directory = network.log.getDirectory();
        var removed = directory
                .findRelay(directory.findHostRoute(0).relayIndexes()[0])
                .fingerprint();
        network.log
                .appendAll(List.of(Commands.removeRelay(directory, network.log.getFederationKey(), removed)))
                .join();

        Polling.waitUntil(() -> host.getEndpoint().getRelayStatuses().size() == 1);
        assertThat(host.getStatus().relays()).hasSize(2).contains(new RelayStatus(shared.get(0), false, 0, false));
    }

    @Test
    void stoppedHostIsReportedWithoutAnyTraffic() throws Exception {
        addRelay();
        HostTransport first = startHost(admitMember(1));
        HostTransport second = startHost(admitMember(2));
        Polling.waitUntil(() -> first.countReachableHosts() == 2);
        assertThat(first.getStatus().unreachableNetworkCount()).isZero();

        second.close();
        Polling.waitUntil(() -> first.getStatus().unreachableNetworkCount() == 1);
    }

    @Test
    void stoppingHostAsksForItsStandbyWhileItStillReplies() throws Exception {
        addRelay();
        HostTransport first = startHost(admitMember(1));
        HostTransport second = startHost(admitMember(2));
        second.getEndpoint().setWarmingUp(false);
        Polling.waitUntil(() -> first.countReachableHosts() == 2);
        Peer peer = first.getEndpoint().peers.findPeer(1);
        Polling.waitUntil(() -> peer.getHealth() == Peer.Health.HEALTHY && !peer.isWarmingUp());

        second.drainLinks(() -> Polling.waitUntil(peer::isWarmingUp));
    }

    @Test
    void hostOfALargeFederationSettlesWithoutContactingAnother() throws Exception {
        addRelay();
        int otherCount = HealthMonitor.MAX_WATCHED_COUNT;
        for (int asn = 2; asn < 2 + otherCount; asn++) {
            network.addMember(asn, Identity.generate(), new HostRoute(new MessageKeys().getPublicKey(), new int[] {0}));
        }
        HostTransport host = startHost(admitMember(1));
        Polling.waitUntil(host.getEndpoint()::isSettled);
        List<Peer> others = IntStream.range(0, otherCount)
                .mapToObj(host.getEndpoint().peers::findPeer)
                .toList();
        CompletableFuture<Void> ticks = new CompletableFuture<>();
        host.getEndpoint().executeOnFirstLoop(loop -> {
            IntStream.range(0, otherCount).forEach(tick -> loop.monitor.runTick(loop.readMillis()));
            ticks.complete(null);
        });
        ticks.join();

        assertThat(others).allMatch(peer -> peer.findOutbound() == null && !peer.isProbeOutstanding());
    }

    @Test
    void hostYieldsToACopyThatStartsLater() throws Exception {
        addRelay();
        Member member = admitMember(1);
        HostTransport original = startHost(member);
        Polling.waitUntil(() -> original.countReachableHosts() == 1);

        HostTransport copy = startHost(member);
        Polling.waitUntil(() -> original.whenReplaced().isDone() && copy.countReachableHosts() == 1);
        assertThat(copy.whenReplaced()).isNotDone();
    }
}
