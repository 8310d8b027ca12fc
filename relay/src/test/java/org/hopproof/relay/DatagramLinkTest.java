package org.hopproof.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.QueueBudget;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two relays with one host each, whose datagrams pass a filter in each direction. */
@Timeout(120)
class DatagramLinkTest {
    /** Returns what the network delivers in place of a packet. */
    private interface PacketFilter extends Function<byte[], List<byte[]>> {}

    private final Transport transport = new Transport("test", 1, this::installFilters);
    private final RelayNetwork network = new RelayNetwork();
    private final List<RawHost> hosts = new ArrayList<>();
    private final Random random = new Random(5);
    private final Queue<byte[]> outboundPackets = new ConcurrentLinkedQueue<>();
    private volatile PacketFilter outboundFilter = List::of;
    private volatile PacketFilter inboundFilter = List::of;

    private void installFilters(Address target, ChannelPipeline pipeline) {
        if (pipeline.channel() instanceof DatagramChannel socket) {
            pipeline.addLast(new ChannelDuplexHandler() {
                @Override
                public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                    byte[] packet = ByteBufUtil.getBytes((ByteBuf) message);
                    outboundPackets.add(packet);
                    outboundFilter.apply(packet).forEach(bytes -> context.write(Unpooled.wrappedBuffer(bytes)));
                }

                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    DatagramPacket packet = (DatagramPacket) message;
                    for (byte[] bytes : inboundFilter.apply(ByteBufUtil.getBytes(packet.content()))) {
                        context.fireChannelRead(
                                new DatagramPacket(Unpooled.wrappedBuffer(bytes), socket.localAddress()));
                    }
                    packet.release();
                }
            });
        }
    }

    private void startRelays() throws Exception {
        for (int index = 0; index < 2; index++) {
            Relay relay = network.addRelay(transport, QueueBudget.createDefault(), 0);
            Identity identity = Identity.generate();
            network.addMember(
                    index + 1, identity, new HostRoute(new byte[HostRoute.MESSAGE_KEY_LENGTH], new int[] {index}));
            hosts.add(RawHost.connect(transport, relay, identity, 1));
            assertThat(hosts.get(index).isAccepted.join()).isTrue();
        }
        while (network.relays.stream().anyMatch(relay -> relay.getStatistics().connectedRelays() == 0)) {
            Thread.sleep(10);
        }
    }

    @AfterEach
    void stopRelays() {
        network.close();
        transport.close();
    }

    /** Each message must be the next to arrive, unchanged, so a loss, a duplicate or a forgery fails the test. */
    private void exchangeMessagesUntil(BooleanSupplier isDone) throws InterruptedException {
        do {
            for (int source = 0; source < 2; source++) {
                byte[] body = new byte
                        [random.nextInt(10) == 0 ? Frames.MAX_LENGTH - Frames.HEADER_LENGTH : random.nextInt(8, 3000)];
                random.nextBytes(body);
                hosts.get(source).sendMessage(Frames.REPLIES, 1 - source, 1 - source, body);
                ByteBuf frame = hosts.get(1 - source).frames.take();
                assertThat(frame.getInt(Frames.SOURCE_HOST)).isEqualTo(source);
                assertThat(ByteBufUtil.getBytes(frame.skipBytes(Frames.HEADER_LENGTH)))
                        .isEqualTo(body);
            }
        } while (!isDone.getAsBoolean());
    }

    private boolean haveAllRelays(Function<RelayStatistics, Long> counter, long minCount) {
        return network.relays.stream().allMatch(relay -> counter.apply(relay.getStatistics()) >= minCount);
    }

    /** Loses one packet in 100, which is at most one in a group, and delays another behind its successor. */
    private static PacketFilter createLossyFilter() {
        List<byte[]> delayedPackets = new ArrayList<>();
        return packet -> {
            long position = ByteBuffer.wrap(packet).getLong() % 100;
            List<byte[]> packets = new ArrayList<>(delayedPackets);
            delayedPackets.clear();
            if (position == 50) {
                delayedPackets.add(packet);
            } else if (position != 0) {
                packets.add(0, packet);
            }
            return packets;
        };
    }

    @Test
    void lostAndReorderedDatagramsLoseNoMessage() throws Exception {
        outboundFilter = createLossyFilter();
        inboundFilter = createLossyFilter();
        startRelays();
        exchangeMessagesUntil(() -> haveAllRelays(RelayStatistics::repairedDatagrams, 20));
    }

    @Test
    void forgedReplayedAndReflectedDatagramsAreRejected() throws Exception {
        Random forgery = new Random(6);
        inboundFilter = packet -> {
            byte[] corrupt = packet.clone();
            corrupt[forgery.nextInt(corrupt.length)] ^= 1;
            byte[] advanced = packet.clone();
            advanced[0] = 1;
            List<byte[]> packets =
                    new ArrayList<>(List.of(corrupt, advanced, Arrays.copyOf(packet, forgery.nextInt(packet.length))));
            for (byte[] reflected = outboundPackets.poll(); reflected != null; reflected = outboundPackets.poll()) {
                packets.add(reflected);
            }
            packets.addAll(List.of(packet, packet));
            return packets;
        };
        outboundFilter = packet -> List.of(packet, packet);
        startRelays();
        exchangeMessagesUntil(() -> haveAllRelays(RelayStatistics::sentDatagrams, 1000));
        assertThat(haveAllRelays(RelayStatistics::rejectedDatagrams, 900)).isTrue();
    }

    @Test
    void datagramsFitTheSmallestMtuAndHideTheirContent() throws Exception {
        startRelays();
        exchangeMessagesUntil(() -> haveAllRelays(RelayStatistics::sentDatagrams, 100));
        outboundPackets.clear();
        while (outboundPackets.size() < 100) {
            hosts.get(1).sendMessage(Frames.REPLIES, 0, 0, 5000);
            hosts.get(0).frames.take();
        }
        assertThat(outboundPackets)
                .allMatch(packet -> packet.length <= 1232)
                .noneMatch(packet -> ByteBufUtil.hexDump(packet).contains("00".repeat(16)));
    }

    @Test
    void messagesUseTheConnectionUntilUdpPassesBothWays() throws Exception {
        inboundFilter = packet -> List.of();
        startRelays();
        exchangeMessagesUntil(() -> haveAllRelays(RelayStatistics::fallbackMessages, 100)
                && haveAllRelays(RelayStatistics::sentDatagrams, 3));
        assertThat(outboundPackets).allMatch(packet -> packet.length < 100);

        inboundFilter = List::of;
        exchangeMessagesUntil(() -> outboundPackets.stream().anyMatch(packet -> packet.length > 1000));
    }
}
