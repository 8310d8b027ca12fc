package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.bundle.BundleWriter;
import org.hopproof.relay.bundle.LookupFrames;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;

/** Has the JIT compiler compile the forwarding and lookup code, with traffic from the hosts of a {@link RelayNetwork}. */
final class RelayWarmUp {
    private static final int RELAY_COUNT = 3;
    private static final int HOST_COUNT = 16;
    private static final int SEALED_LENGTH = 608;
    private static final int ENTRY_COUNT = 64;
    private static final int MESSAGES_IN_FLIGHT = 4;
    private static final int LOOKUP_FRAMES_PER_MESSAGE = 2;
    private static final int MAX_SHORT_MESSAGE_LENGTH = 2048;

    private RelayWarmUp() {}

    /** Forwards messages for {@code duration}, and returns their number. */
    static long run(Duration duration, Environment environment) throws IOException {
        if (duration.isZero()) {
            return 0;
        }
        try (Transport transport = Transport.createPaced("warm-up", 2, environment.interceptor());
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
                NetworkKeys keys = network.addMember(
                        index + 1, identity, new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {relayIndex
                        }));
                Bundle bundle = commitBundle(network.log, index + 1, keys);
                SslContext tls = PinnedTls.createClientContext(
                        identity, key -> network.log.getDirectory().findRelayIndex(key) >= 0);
                transport.connect(
                        transport.getNextEventLoop(),
                        network.relays.get(relayIndex).getAddress(),
                        channel -> new EchoHost(channel, budget, bundle).attach(tls));
            }
            // On a slow machine the keys and listeners alone can take the whole duration.
            long endNanos = System.nanoTime() + duration.toNanos();
            while (endNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            return network.relays.stream()
                    .mapToLong(relay -> relay.getStatistics().forwardedMessages())
                    .sum();
        }
    }

    private static Bundle commitBundle(InMemoryLog log, int asn, NetworkKeys keys) {
        byte[] root = keys.getSigningKey();
        log.appendAll(List.of(Commands.commit(
                        log.getDirectory(), asn, keys, 1, log.getDirectory().getSize(), root)))
                .join();
        return new BundleWriter(asn, 1, root, SEALED_LENGTH, ENTRY_COUNT)
                .buildBundle(root, keys.getSigner(), log.getFederation().publicKey());
    }

    /** Sends a message to a random host for each that it receives. */
    private static final class EchoHost extends BundleHost {
        private final ByteBuf frame = Unpooled.wrappedBuffer(new byte[Frames.MAX_LENGTH]);

        private final Bundle bundle;

        EchoHost(Channel channel, QueueBudget budget, Bundle bundle) {
            super(channel, budget);
            this.bundle = bundle;
        }

        /** Every eighth is a miss. Most frames are short, because the compiler counts calls and not their work. */
        private void sendLookups(ThreadLocalRandom random) {
            Frames.beginFrame(frame.clear(), Frames.LOOKUPS, 0);
            for (int index = random.nextInt(random.nextInt(16) == 0 ? ENTRY_COUNT : 3); index >= 0; index--) {
                long idLow = index % 8 == 0 ? 0 : bundle.getIdLow(index);
                LookupFrames.writeLookup(
                        frame,
                        index,
                        bundle.getHeader().getProver(),
                        1,
                        bundle.getIdHigh(index),
                        idLow,
                        random.nextInt(SEALED_LENGTH));
            }
            sendControl(Frames.endFrame(frame, 0));
        }

        @Override
        protected void handleHello(Fingerprint peerKey, ByteBuf hello) {
            offerBundles(List.of(bundle));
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
            for (int count = 0; count < LOOKUP_FRAMES_PER_MESSAGE; count++) {
                sendLookups(random);
            }
        }

        @Override
        protected void handleClose() {}
    }
}
