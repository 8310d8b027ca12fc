package org.hopproof.daemon;

import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.StreamClient;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.Environment;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ServingHeartbeatTest {
    private static final int[] NONE = {};
    private static final List<Policy> POLICIES =
            List.of(new Policy(1, NONE, NONE, new int[] {2}), new Policy(2, new int[] {1}, NONE, NONE));

    @Test
    void onlyTheConnectionOfANetworkThatCannotAnswerStopsServing() throws Exception {
        try (var federation = new PrivateFederation(POLICIES, 0, Environment.SYSTEM);
                var transport = new Transport("test-client", 1, Transport.Interceptor.NONE)) {
            federation.getDaemon().whenReady().join();
            EventLoop loop = transport.getNextEventLoop();
            StreamClient first =
                    openSession(transport, loop, federation.getProfiles().get(0));
            StreamClient second =
                    openSession(transport, loop, federation.getProfiles().get(1));
            waitUntil(() ->
                    loop.submit(() -> first.isServing() && second.isServing()).get());

            InMemoryLog log = federation.getLog();
            log.appendAll(List.of(Commands.revoke(log.getDirectory(), log.getFederationKey(), 2)))
                    .join();

            waitUntil(() -> loop.submit(() -> first.isServing() && !second.isServing() && !second.isClosed())
                    .get());
        }
    }

    private static StreamClient openSession(Transport transport, EventLoop loop, ClientProfile profile)
            throws Exception {
        StreamClient client = loop.submit(() -> new StreamClient(
                        transport, loop, profile.streamAddress(), profile.hostFingerprint(), Duration.ofMinutes(2)))
                .get();
        loop.submit(() -> client.openSession(profile.asn(), profile.credential(), (tag, result) -> {}))
                .get()
                .whenOpen()
                .join();
        return client;
    }
}
