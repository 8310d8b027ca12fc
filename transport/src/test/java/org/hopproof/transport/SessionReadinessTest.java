package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Clock;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.link.QueueBudget;
import org.junit.jupiter.api.Test;

class SessionReadinessTest {
    private static final int OTHER_HOST_COUNT = 10 * HealthMonitor.CONTACTS_PER_TICK;

    /** A node's readiness waits for {@link HostTransport#whenSettled}. The test records the replies of the sample. */
    @Test
    void settledHostHasASessionWithEveryHost() throws IOException {
        try (Transport transport = new Transport("test", 2, Transport.Interceptor.NONE);
                RelayNetwork network = new RelayNetwork()) {
            network.addRelay(transport, QueueBudget.createDefault());
            for (int asn = 2; asn < 2 + OTHER_HOST_COUNT; asn++) {
                network.addMember(
                        asn, Identity.generate(), new HostRoute(new MessageKeys().getPublicKey(), new int[] {0}));
            }
            NetworkKeys keys = NetworkKeys.generate();
            Identity identity = Identity.generate();
            network.log.admit(List.of(keys.createAdmission(1)));
            network.log
                    .appendAll(List.of(
                            Commands.addHost(network.log.getDirectory(), 1, keys, identity.getFingerprint(), null)))
                    .join();
            try (LogMirror mirror = LogMirror.start(network.log, Clock.SYSTEM)) {
                mirror.whenSynced().join();
                try (HostTransport host = new HostTransport(
                        transport,
                        identity,
                        mirror,
                        RelaySettings.LOOPBACK,
                        directory -> Optional.of(new HostTransport.Signer(1, keys)))) {
                    assertThat(countSessionsWhenSettled(host))
                            .as("the number of sessions")
                            .isEqualTo(OTHER_HOST_COUNT);
                }
            }
        }
    }

    private static long countSessionsWhenSettled(HostTransport host) {
        waitUntil(() -> host.countReachableHosts() > 0);
        List<Peer> others = IntStream.range(0, OTHER_HOST_COUNT)
                .mapToObj(host.getEndpoint().peers::findPeer)
                .toList();
        waitUntil(() -> others.get(0).findOutbound() != null);
        others.subList(0, HealthMonitor.SAMPLE_SIZE).forEach(peer -> peer.recordReply(false));
        waitUntil(host.getEndpoint()::isKeyKnown);
        host.whenSettled().join();
        return others.stream().filter(peer -> peer.findOutbound() != null).count();
    }
}
