package org.hopproof.lab.workload;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.FrameDecoder;
import org.hopproof.gateway.client.Frames;
import org.hopproof.gateway.client.ResultCodec;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.net.PinnedTls;
import org.hopproof.net.Transport;

/**
 * A stream listener on loopback that verifies nothing. It answers every update with the same result, and pushes that
 * result again for some routes. A load generator uses it to compile its own code. Thread-safe.
 */
final class FixedResponder implements AutoCloseable {
    private static final int HOP_COUNT = 5;
    private static final int ROUTES_PER_PUSH = 16;

    private final Identity identity = Identity.generate();
    private final Transport transport;
    private final Address address;

    FixedResponder(int threadCount) throws IOException {
        SslContext tls = PinnedTls.createServerContext(identity, null);
        transport = new Transport("responder", threadCount, Transport.Interceptor.NONE);
        Channel listener = transport.listen(
                new Address("127.0.0.1", 0),
                channel -> channel.pipeline().addLast(tls.newHandler(channel.alloc()), new RequestDecoder()));
        address = Address.of((InetSocketAddress) listener.localAddress());
    }

    ClientProfile createProfile(int asn) {
        return new ClientProfile(asn, address, address, identity.getFingerprint(), "");
    }

    @Override
    public void close() {
        transport.close();
    }

    private static final class RequestDecoder extends FrameDecoder {
        private final Result result = new Result();

        private ByteBuf output = Unpooled.EMPTY_BUFFER;

        RequestDecoder() {
            super(Frames.MAX_REQUEST_BODY_LENGTH);
            result.reset(HOP_COUNT);
            result.verdict = Verdict.VALID;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            output = context.alloc().ioBuffer(((ByteBuf) message).readableBytes());
            super.channelRead(context, message);
            context.write(output, context.voidPromise());
        }

        @Override
        protected void handleFrame(int type, byte[] bytes, int bodyOffset, int end) {
            int sessionId = (int) INT.get(bytes, bodyOffset);
            if (type == Frames.HELLO) {
                Frames.writeGreeting(output, Frames.WELCOME, Frames.VERSION);
            } else if (type == Frames.OPEN) {
                Frames.writeOpened(output, Frames.VERSION, sessionId, false);
            } else if (type == Frames.VERIFY) {
                ResultCodec.writeFrame(
                        output,
                        Frames.VERSION,
                        Frames.RESULT,
                        sessionId,
                        (int) INT.get(bytes, bodyOffset + 4),
                        0,
                        result);
            } else if (type == Frames.ANNOUNCE) {
                long routeId = (long) LONG.get(bytes, bodyOffset + 8);
                ResultCodec.writeFrame(
                        output,
                        Frames.VERSION,
                        Frames.ROUTE_RESULT,
                        sessionId,
                        (int) INT.get(bytes, bodyOffset + 4),
                        routeId,
                        result);
                if (routeId % ROUTES_PER_PUSH == 0) {
                    ResultCodec.writeFrame(
                            output, Frames.VERSION, Frames.VERDICT_CHANGE, sessionId, 0, routeId, result);
                }
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            context.flush();
            super.channelReadComplete(context);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
