package org.hopproof.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RelayTest {
    private static final long BUDGET_BYTES = 4 << 20;

    private final Transport transport = new Transport("test", 2, Transport.Interceptor.NONE);
    private final RelayNetwork network = new RelayNetwork();
    private Relay relay;

    @BeforeEach
    void startRelay() throws Exception {
        relay = network.addRelay(transport, new QueueBudget(BUDGET_BYTES));
    }

    @AfterEach
    void stopRelay() {
        network.close();
        transport.close();
    }

    /** Hosts get the indexes 0, 1 and so on. */
    private RawHost connectMember() {
        Identity identity = Identity.generate();
        int asn = network.log.getDirectory().getHostCount() + 1;
        network.addMember(asn, identity, new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {0}));
        RawHost host = connectHost(identity);
        assertThat(host.isAccepted.join()).isTrue();
        return host;
    }

    private RawHost connectHost(Identity identity) {
        return openLink(identity, 1);
    }

    /** A {@code slotCount} of 0 makes it the link of a relay. */
    private RawHost openLink(Identity identity, int slotCount) {
        return RawHost.connect(transport, relay, identity, slotCount);
    }

    @Test
    void relayOverwritesAForgedSource() throws Exception {
        RawHost target = connectMember();
        RawHost source = connectMember();
        source.sendMessage(Frames.QUESTIONS, 0, 0, 100);

        ByteBuf frame = target.frames.take();
        assertThat(frame.getInt(Frames.SOURCE_HOST)).isEqualTo(1);
        assertThat(frame.getInt(Frames.SOURCE_RELAY)).isZero();
        assertThat(frame.readableBytes()).isEqualTo(100);
    }

    @Test
    void questionsForAnAbsentHostOrRelayBounce() throws Exception {
        RawHost source = connectMember();
        source.sendMessage(Frames.QUESTIONS, 5, 0, 100);
        source.sendMessage(Frames.QUESTIONS, 5, 9, 100);

        for (int cause : new int[] {Frames.CAUSE_HOST_ABSENT, Frames.CAUSE_RELAY_UNREACHABLE}) {
            ByteBuf bounce = source.frames.take();
            assertThat(bounce.getByte(Frames.TYPE)).isEqualTo((byte) Frames.BOUNCE);
            assertThat(bounce.getByte(Frames.CODE)).isEqualTo((byte) cause);
            assertThat(bounce.getInt(Frames.SOURCE_HOST)).isEqualTo(5);
        }
    }

    @Test
    void hostThatSendsABounceOrAnUnknownTypeIsDisconnected() {
        for (int type : new int[] {Frames.BOUNCE, Frames.DATAGRAM_KEYS, 99}) {
            RawHost source = connectMember();
            source.sendMessage(type, 0, 0, Frames.HEADER_LENGTH + 32);
            source.closed.join();
            assertThat(relay.getStatistics().forwardedMessages()).isZero();
        }
    }

    @Test
    void unlistedAndRevokedHostsAreRefused() {
        assertThat(connectHost(Identity.generate()).isAccepted.join()).isFalse();

        RawHost member = connectMember();
        network.log
                .appendAll(List.of(Commands.revoke(network.log.getDirectory(), network.log.getFederationKey(), 1)))
                .join();
        member.closed.join();
    }

    @Test
    void sharedRelayNeitherConnectsToNorAcceptsAMembersOwnRelay() throws Exception {
        Identity identity = Identity.generate();
        NetworkKeys keys =
                network.addMember(1, identity, new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {0}));
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            HostRecord record =
                    new HostRecord(new Address("127.0.0.1", listener.getLocalPort()), identity.getFingerprint());
            network.log
                    .appendAll(List.of(Commands.addUnsharedRelay(network.log.getDirectory(), 1, keys, record)))
                    .join();
            RawHost member = connectHost(identity);
            assertThat(member.isAccepted.join()).isTrue();

            member.sendMessage(Frames.QUESTIONS, 0, 1, 100);
            assertThat(member.frames.take().getByte(Frames.CODE)).isEqualTo((byte) Frames.CAUSE_RELAY_UNREACHABLE);
            listener.setSoTimeout(300);
            assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
            openLink(identity, 0).closed.get(30, TimeUnit.SECONDS);
        }
    }

    @Test
    void floodAtAHostThatDoesNotReadIsBoundedAndSparesOtherSources() throws Exception {
        RawHost slow = connectMember();
        RawHost flooder = connectMember();
        RawHost honest = connectMember();
        slow.getChannel().config().setAutoRead(false);
        while (relay.getStatistics().droppedMessages() == 0) {
            flooder.sendMessage(Frames.QUESTIONS, 0, 0, Frames.MAX_LENGTH);
        }
        assertThat(relay.getStatistics().queuedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);

        honest.sendMessage(Frames.QUESTIONS, 0, 0, 100);
        honest.sendMessage(Frames.QUESTIONS, 1, 0, 100);
        assertThat(flooder.frames.take().getInt(Frames.SOURCE_HOST)).isEqualTo(2);
        slow.getChannel().config().setAutoRead(true);
        ByteBuf frame;
        do {
            frame = slow.frames.poll(30, TimeUnit.SECONDS);
            assertThat(frame).isNotNull();
        } while (frame.getInt(Frames.SOURCE_HOST) != 2);
    }

    @Test
    void warmUpForwardsMessages() throws Exception {
        long forwardedCount = 0;
        for (int seconds = 1; forwardedCount <= 100 && seconds <= 16; seconds *= 2) {
            forwardedCount = RelayWarmUp.run(Duration.ofSeconds(seconds), Environment.SYSTEM);
        }
        assertThat(forwardedCount).isGreaterThan(100);
    }
}
