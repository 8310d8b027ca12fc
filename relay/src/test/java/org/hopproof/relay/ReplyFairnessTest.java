package org.hopproof.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.FrameSplitter;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.Test;

/** A prover on relay 0 replies to two queriers on relay 1. */
class ReplyFairnessTest {
    // The indexes of the hosts in the directory.
    private static final int PROVER = 0;
    private static final int FLOODER = 1;
    private static final int OTHER_QUERIER = 2;

    /** Feeds pongs to its links, so that {@link Timing#LINK_TIMEOUT_MILLIS} does not close one whose other end is blocked. */
    private static final class KeepAliveTransport extends Transport {
        KeepAliveTransport() {
            super("test", 2, (target, pipeline) -> schedulePongs(pipeline.channel()));
        }

        @Override
        public Channel listen(Address address, Consumer<Channel> initializer) throws IOException {
            return super.listen(address, initializer.andThen(KeepAliveTransport::schedulePongs));
        }

        private static void schedulePongs(Channel channel) {
            Future<?> task = channel.eventLoop()
                    .scheduleWithFixedDelay(() -> injectPong(channel), 0, Timing.TICK_MILLIS, TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(closed -> task.cancel(false));
        }

        private static void injectPong(Channel channel) {
            Link link = channel.pipeline().get(Link.class);
            if (link != null && link.isReady()) {
                int nowMicros = (int) (channel.eventLoop().ticker().nanoTime() / 1_000);
                channel.pipeline()
                        .context(FrameSplitter.class)
                        .fireChannelRead(Frames.createHeader(Frames.PONG).setInt(Frames.SOURCE_HOST, nowMicros));
            }
        }
    }

    /** Relay 1 stops reading, which congests the link between the relays. */
    @Test
    void repliesToAFlooderDisplaceNoReplyToAnotherQuerier() throws Exception {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        try (Transport transport = new KeepAliveTransport();
                Transport remoteTransport = new Transport("test-remote", 1, Transport.Interceptor.NONE);
                RelayNetwork network = new RelayNetwork()) {
            Relay relay = network.addRelay(transport, new QueueBudget(4 << 20), Integer.MAX_VALUE);
            network.addRelay(remoteTransport, QueueBudget.createDefault(), Integer.MAX_VALUE);
            RawHost prover = connectMember(transport, network, 0);
            connectMember(transport, network, 1);
            RawHost otherQuerier = connectMember(transport, network, 1);
            waitUntil(() -> {
                prover.sendMessage(Frames.REPLIES, OTHER_QUERIER, 1, Frames.MAX_LENGTH);
                return otherQuerier.frames.poll(100, TimeUnit.MILLISECONDS) != null;
            });
            EventLoop remoteLoop = remoteTransport.getNextEventLoop();
            remoteLoop.execute(resumed::join);
            try {
                waitUntil(() -> {
                    sendReplies(prover, FLOODER);
                    return relay.getStatistics().droppedMessages() > 0;
                });
                long initialDropCount = relay.getStatistics().droppedMessages();

                sendReplies(prover, OTHER_QUERIER);

                assertThat(relay.getStatistics().droppedMessages() - initialDropCount)
                        .as("the dropped replies to the other querier")
                        .isZero();
            } finally {
                resumed.complete(null);
            }
        }
    }

    private static RawHost connectMember(Transport transport, RelayNetwork network, int relayIndex) {
        Identity identity = Identity.generate();
        network.addMember(
                network.log.getDirectory().getHostCount() + 1,
                identity,
                new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {relayIndex}));
        RawHost host = RawHost.connect(transport, network.relays.get(relayIndex), identity, 1);
        assertThat(host.isAccepted.join()).isTrue();
        return host;
    }

    /** Sends one message, and returns once relay 0 has handled it, which a later message to the prover itself shows. */
    private static void sendReplies(RawHost prover, int querierIndex) throws InterruptedException {
        prover.sendMessage(Frames.REPLIES, querierIndex, 1, Frames.MAX_LENGTH);
        prover.sendMessage(Frames.REPLIES, PROVER, 0, Frames.HEADER_LENGTH + 32);
        assertThat(prover.frames.poll(60, TimeUnit.SECONDS)).isNotNull();
    }
}
