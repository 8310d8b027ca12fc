package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;

/** Has the JIT compiler compile the forwarding code, by passing messages between the hosts of a {@link RelayNetwork}. */
final class RelayWarmUp {
    private static final int RELAY_COUNT = 3;
    private static final int HOST_COUNT = 16;
    private static final int MESSAGES_IN_FLIGHT = 4;
    private static final int MAX_SHORT_MESSAGE_LENGTH = 2048;

    private RelayWarmUp() {}

    /** Returns the number of messages that were forwarded. */
    static long run(Duration duration, Environment environment) throws IOException {
        if (duration.isZero()) {
            return 0;
        }
        long endNanos = System.nanoTime() + duration.toNanos();
        try (Transport transport =
                        Transport.createPaced("warm-up", 2, RelayDaemon.MIN_POLL_INTERVAL, environment.interceptor());
                RelayNetwork network = new RelayNetwork()) {
            QueueBudget budget = QueueBudget.createDefault();
            for (int index = 1; index < RELAY_COUNT; index++) {
                network.addRelay(transport, budget);
            }
            // The links of the last relay use datagrams.
            network.addRelay(transport, budget, 0);
            for (int index = 0; index < HOST_COUNT; index++) {
                Identity identity = Identity.generate();
                int relayIndex = index % RELAY_COUNT;
                network.addMember(
                        index + 1, identity, new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {relayIndex
                        }));
                SslContext tls = PinnedTls.createClientContext(
                        identity, key -> network.log.getDirectory().findRelayIndex(key) >= 0);
                transport.connect(
                        transport.getNextEventLoop(),
                        network.relays.get(relayIndex).getAddress(),
                        channel -> new EchoHost(channel, budget).attach(tls));
            }
            while (endNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            return network.relays.stream()
                    .mapToLong(relay -> relay.getStatistics().forwardedMessages())
                    .sum();
        }
    }

    /** Sends a message to a random host for each that it receives. */
    private static final class EchoHost extends Link {
        private final ByteBuf frame = Unpooled.wrappedBuffer(new byte[Frames.MAX_LENGTH]);

        EchoHost(Channel channel, QueueBudget budget) {
            super(channel, true, budget);
        }

        @Override
        protected ByteBuf createHello() {
            return super.createHello().setShort(Frames.TARGET_SLOT, 1);
        }

        @Override
        protected void handleHello(Fingerprint peerKey, ByteBuf hello) {
            for (int count = 0; count < MESSAGES_IN_FLIGHT; count++) {
                handleMessage(hello);
            }
        }

        @Override
        protected void handleMessage(ByteBuf received) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            int target = random.nextInt(HOST_COUNT);
            // The long messages of a reset span TLS records and buffers, which takes other code.
            int maxLength = random.nextInt(4) == 0 ? Frames.MAX_LENGTH : MAX_SHORT_MESSAGE_LENGTH;
            frame.setIndex(0, random.nextInt(Frames.HEADER_LENGTH, maxLength));
            Frames.setTarget(frame, Frames.QUESTIONS, 0, target, 0, target % RELAY_COUNT);
            sendFrame(channel.eventLoop(), target, frame);
        }

        @Override
        protected void handleClose() {}

        @Override
        protected boolean isAuthorized() {
            return true;
        }
    }
}
