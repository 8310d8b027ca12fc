package org.hopproof.lab.workload;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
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

    private static final class RequestDecoder extends ByteToMessageDecoder {
        private final Result result = new Result();

        RequestDecoder() {
            result.reset(HOP_COUNT);
            result.verdict = Verdict.VALID;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
            ByteBuf output = context.alloc().ioBuffer(input.readableBytes());
            while (input.readableBytes() >= Frames.HEADER_LENGTH) {
                int header = input.getInt(input.readerIndex());
                int bodyOffset = input.readerIndex() + Frames.HEADER_LENGTH;
                if (bodyOffset + Frames.getBodyLength(header) > input.writerIndex()) {
                    break;
                }
                writeReply(Frames.getType(header), input, bodyOffset, output);
                input.readerIndex(bodyOffset + Frames.getBodyLength(header));
            }
            context.write(output, context.voidPromise());
        }

        private void writeReply(int type, ByteBuf input, int bodyOffset, ByteBuf output) {
            int sessionId = input.getInt(bodyOffset);
            if (type == Frames.HELLO) {
                Frames.writeGreeting(output, Frames.WELCOME, Frames.VERSION);
            } else if (type == Frames.OPEN) {
                Frames.writeOpened(output, Frames.VERSION, sessionId, false);
            } else if (type == Frames.VERIFY) {
                ResultCodec.writeFrame(
                        output, Frames.VERSION, Frames.RESULT, sessionId, input.getInt(bodyOffset + 4), 0, result);
            } else if (type == Frames.ANNOUNCE) {
                long routeId = input.getLong(bodyOffset + 8);
                ResultCodec.writeFrame(
                        output,
                        Frames.VERSION,
                        Frames.ROUTE_RESULT,
                        sessionId,
                        input.getInt(bodyOffset + 4),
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
