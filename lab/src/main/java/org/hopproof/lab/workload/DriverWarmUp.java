package org.hopproof.lab.workload;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.lab.workload.Workload.Operation;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;

/**
 * Compiles the load generator's own code before a run, so that its slow start is not counted as the nodes' latency. The
 * updates go to a responder in this process that gives each the same result, and nothing goes to a real node.
 */
public final class DriverWarmUp {
    /** Enough for the optimizing compiler, which a load generator on a small machine does not use. */
    private static final int UPDATE_COUNT =
            Math.min(300_000, 10_000 * Runtime.getRuntime().availableProcessors());

    private static final int ROUTER_COUNT = 16;
    private static final int HOP_COUNT = 5;

    /** Many short bursts, so that the code that runs once for each burst is compiled too. */
    private static final Duration SEND_INTERVAL = Duration.ofNanos(100_000);

    private record RepeatedWorkload(Workload workload, long durationNanos) implements Workload {
        @Override
        public int getSize() {
            return UPDATE_COUNT;
        }

        @Override
        public long getTimeNanos(int index) {
            return durationNanos * index / UPDATE_COUNT;
        }

        @Override
        public int getVerifier(int index) {
            return 1 + index % ROUTER_COUNT;
        }

        @Override
        public void readUpdate(int index, Update update) {
            workload.readUpdate(index % workload.getSize(), update);
        }

        @Override
        public Operation getOperation(int index) {
            return index % 2 == 0 ? Operation.VERIFY : Operation.ANNOUNCE;
        }
    }

    private DriverWarmUp() {}

    /** Sends updates of {@code workload} for {@code duration}. What {@code inspectors} record must be discarded. */
    public static void runWorkload(Workload workload, Supplier<ResultInspector> inspectors, Duration duration)
            throws IOException {
        if (workload.getSize() == 0) {
            return;
        }
        Identity identity = Identity.generate();
        SslContext tls = PinnedTls.createServerContext(identity, null);
        try (Transport transport = new Transport("warm-up", 1, Transport.Interceptor.NONE)) {
            Channel listener = transport.listen(
                    new Address("127.0.0.1", 0),
                    channel -> channel.pipeline()
                            .addLast(
                                    tls.newHandler(channel.alloc()),
                                    new LengthFieldBasedFrameDecoder(Frames.MAX_BODY_LENGTH, 1, 3),
                                    new Responder()));
            Address address = Address.of((InetSocketAddress) listener.localAddress());
            List<ClientProfile> profiles = IntStream.rangeClosed(1, ROUTER_COUNT)
                    .mapToObj(asn -> new ClientProfile(asn, address, address, identity.getFingerprint(), ""))
                    .toList();
            try (LoadDriver driver = LoadDriver.connect(profiles, 1, LoadDriver.DEFAULT_TIMEOUT, SEND_INTERVAL)) {
                driver.run(new RepeatedWorkload(workload, duration.toNanos()), () -> {
                    ResultInspector inspector = inspectors.get();
                    return (index, result, latencyNanos) ->
                            inspector.onResult(index % workload.getSize(), result, latencyNanos);
                });
            }
        }
    }

    private static final class Responder extends SimpleChannelInboundHandler<ByteBuf> {
        private final Result result = new Result();

        Responder() {
            result.reset(HOP_COUNT);
            result.verdict = Verdict.VALID;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            int type = Frames.getType(frame.readInt());
            ByteBuf reply = context.alloc().ioBuffer();
            if (type == Frames.HELLO) {
                Frames.writeGreeting(reply, Frames.WELCOME, Frames.VERSION);
            } else if (type == Frames.OPEN) {
                Frames.writeOpened(reply, Frames.VERSION, frame.readInt(), false);
            } else {
                int start = Frames.beginFrame(reply);
                reply.writeBytes(frame, type == Frames.VERIFY ? 8 : 16);
                ResultCodec.writeResult(reply, result);
                Frames.endFrame(reply, start, type == Frames.VERIFY ? Frames.RESULT : Frames.ROUTE_RESULT);
            }
            context.write(reply, context.voidPromise());
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.flush();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
