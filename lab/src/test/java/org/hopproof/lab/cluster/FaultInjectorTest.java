package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The process "client" sends integers to the process "server", which echoes them. */
class FaultInjectorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long OBSERVATION_MILLIS = 200;

    private final Queue<Integer> receivedByServer = new ConcurrentLinkedQueue<>();
    private final Queue<Integer> receivedByClient = new ConcurrentLinkedQueue<>();
    private final Transport serverTransport = new Transport("server", 1, Transport.Interceptor.NONE);
    private Transport clientTransport;
    private FaultInjector injector;
    private Address serverAddress;

    @BeforeEach
    void startServer() throws IOException {
        Channel listener = serverTransport.listen(
                new Address("127.0.0.1", 0), channel -> addReceiver(channel, receivedByServer, true));
        serverAddress = Address.of((InetSocketAddress) listener.localAddress());
        startClient("client");
    }

    @AfterEach
    void closeTransports() {
        clientTransport.close();
        serverTransport.close();
    }

    @Test
    void outboundPartitionHoldsBytesUntilHealed() throws Exception {
        Channel channel = connect().sync().channel();
        setRules(new Faults.Rule("client", "server", true, 0));
        sendValue(channel, 1);
        sendValue(channel, 2);
        Thread.sleep(OBSERVATION_MILLIS);
        assertThat(receivedByServer).isEmpty();

        setRules();
        Polling.waitUntil("the echo", TIMEOUT, () -> receivedByClient.size() == 2);
        assertThat(receivedByClient).containsExactly(1, 2);
        Polling.waitUntil("the handler's removal", TIMEOUT, () -> !hasFaultHandler(channel));
    }

    @Test
    void inboundPartitionLetsTheOtherDirectionPass() throws Exception {
        Channel channel = connect().sync().channel();
        setRules(new Faults.Rule("server", Lab.ANY_PROCESS, true, 0));
        sendValue(channel, 7);
        Polling.waitUntil("the value", TIMEOUT, () -> receivedByServer.contains(7));
        Thread.sleep(OBSERVATION_MILLIS);
        assertThat(receivedByClient).isEmpty();

        setRules();
        Polling.waitUntil("the echo", TIMEOUT, () -> receivedByClient.contains(7));
    }

    @Test
    void partitionInEitherDirectionHoldsNewConnections() throws Exception {
        setRules(new Faults.Rule("server", "client", true, 0));
        ChannelFuture connection = connect();
        assertThat(connection.await(OBSERVATION_MILLIS)).isFalse();

        setRules();
        assertThat(connection.sync().channel().isActive()).isTrue();
    }

    @Test
    void partitionAppliesBackpressureAndFailsQueuedWritesOnClose() throws Exception {
        Channel channel = connect().sync().channel();
        setRules(new Faults.Rule("client", "server", true, 0));
        ChannelFuture write = channel.writeAndFlush(channel.alloc().buffer().writeZero(1 << 20));
        channel.eventLoop().submit(() -> {}).sync();
        assertThat(channel.isWritable()).isFalse();

        channel.close();
        assertThat(write.await().isSuccess()).isFalse();
    }

    @Test
    void delayAppliesToEachDirection() throws Exception {
        Channel channel = connect().sync().channel();
        setRules(new Faults.Rule(Lab.ANY_PROCESS, Lab.ANY_PROCESS, false, 100));
        long startNanos = System.nanoTime();
        sendValue(channel, 1);
        Polling.waitUntil("the echo", TIMEOUT, () -> receivedByClient.contains(1));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(200));
    }

    @Test
    void changingFaultsNeverDropOrReorderBytes() throws Exception {
        Channel channel = connect().sync().channel();
        Random random = new Random(1);
        int valueCount = 20_000;
        for (int value = 0; value < valueCount; value++) {
            sendValue(channel, value);
            if (value % 50 == 0) {
                setRules(
                        new Faults.Rule("client", "server", random.nextInt(4) == 0, random.nextInt(2)),
                        new Faults.Rule("server", "client", random.nextInt(4) == 0, random.nextInt(2)));
                channel.eventLoop().submit(() -> {}).sync();
            }
        }
        setRules();
        Polling.waitUntil("every echo", TIMEOUT, () -> receivedByClient.size() == valueCount);
        assertThat(List.copyOf(receivedByClient))
                .isEqualTo(IntStream.range(0, valueCount).boxed().toList());
    }

    @Test
    void isolationLeavesAProcessConnectedToItself() throws Exception {
        clientTransport.close();
        startClient("server");
        injector.setFaults(Faults.NONE.withRules(Faults.createIsolationRules("server")));
        assertThat(hasFaultHandler(connect().sync().channel())).isFalse();
    }

    @Test
    void clockStepsAddUpAndAffectOnlyTheNamedProcess() {
        long dayMillis = Duration.ofDays(1).toMillis();
        injector.setFaults(Faults.NONE
                .withClockStep("client", 3 * dayMillis)
                .withClockStep("client", -dayMillis)
                .withClockStep("server", 10 * dayMillis));
        long offsetMillis = injector.getWallMillis() - System.currentTimeMillis();
        assertThat(Math.round((double) offsetMillis / dayMillis)).isEqualTo(2);
    }

    private void startClient(String processName) {
        injector = new FaultInjector(processName, Map.of(serverAddress, "server"));
        clientTransport = new Transport("client", 1, injector);
    }

    private ChannelFuture connect() {
        return clientTransport.connect(
                clientTransport.getNextEventLoop(),
                serverAddress,
                channel -> addReceiver(channel, receivedByClient, false));
    }

    private void setRules(Faults.Rule... rules) {
        injector.setFaults(Faults.NONE.withRules(List.of(rules)));
    }

    private static boolean hasFaultHandler(Channel channel) {
        return channel.pipeline().get(FaultHandler.class) != null;
    }

    private static void sendValue(Channel channel, int value) {
        channel.writeAndFlush(channel.alloc().buffer(Integer.BYTES).writeInt(value));
    }

    private static void addReceiver(Channel channel, Queue<Integer> received, boolean isEcho) {
        channel.pipeline()
                .addLast(new FixedLengthFrameDecoder(Integer.BYTES), new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                        int value = frame.readInt();
                        received.add(value);
                        if (isEcho) {
                            sendValue(channel, value);
                        }
                    }
                });
    }
}
