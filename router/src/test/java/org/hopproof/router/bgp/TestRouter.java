package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.formats.bgp.TestMessages.decodeHex;
import static org.hopproof.formats.bgp.TestMessages.describeRoute;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.*;
import org.hopproof.formats.text.PrefixText;

/** The router's end of a session with a node, by default at 192.0.2.2. */
final class TestRouter {
    final EmbeddedChannel channel;

    /** Everything that the last {@link #receiveMessages} read. */
    String receivedHex = "";

    TestRouter(BgpSession session) {
        this(session, "192.0.2.2");
    }

    TestRouter(BgpSession session, String nodeAddress) {
        channel = new EmbeddedChannel(session.getChannelHandler()) {
            @Override
            protected SocketAddress localAddress0() {
                return new InetSocketAddress(NetUtil.createInetAddressFromIpAddressString(nodeAddress), 1790);
            }
        };
    }

    void send(String hex) {
        channel.writeInbound(Unpooled.wrappedBuffer(decodeHex(hex)));
    }

    void setWritable(boolean isWritable) {
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, isWritable);
        channel.runPendingTasks();
    }

    /** Returns a line for each route, End-of-RIB marker and other message. It omits the path hash of a rejection. */
    List<String> receiveMessages() {
        channel.runPendingTasks();
        List<String> lines = new ArrayList<>();
        receivedHex = "";
        for (ByteBuf output = channel.readOutbound(); output != null; output = channel.readOutbound()) {
            receivedHex += ByteBufUtil.hexDump(output);
            ByteReader input = new ByteReader().wrap("output", ByteBufUtil.getBytes(output), output.readableBytes());
            output.release();
            while (input.hasRemaining()) {
                ByteReader body = new ByteReader();
                int type = MessageHeader.readMessage(input, body);
                if (type == MessageHeader.UPDATE) {
                    describeUpdate(body, lines);
                } else if (type == MessageHeader.NOTIFICATION) {
                    lines.add(("error " + body.readUnsignedByte() + "/" + body.readUnsignedByte() + " "
                                    + HexFormat.of().formatHex(body.readRemainingBytes()))
                            .strip());
                } else {
                    lines.add("type " + type);
                }
            }
        }
        return lines;
    }

    private static void describeUpdate(ByteReader body, List<String> lines) {
        UpdateParser parser = new UpdateParser();
        parser.parseUpdate(body, new UpdateEncoding(true, Family.ALL_MASK, true));
        assertThat(parser.getAttributeError()).isNull();
        Update route = parser.getRoute();
        int lineCount = lines.size();
        while (parser.nextWithdrawal()) {
            lines.add("-" + parser.getPathId() + " " + PrefixText.format(route));
        }
        while (parser.nextAnnouncement()) {
            lines.add("+" + parser.getPathId() + " " + describeRoute(route) + " "
                    + Arrays.toString(Arrays.copyOf(route.communities, 3 * route.communityCount))
                            .replaceFirst("64510, 7910, -?\\d+, ", ""));
        }
        if (lines.size() == lineCount) {
            lines.add("end of IPv" + (parser.getAttributes().contains(AttributeType.MP_UNREACH_NLRI) ? 6 : 4));
        }
    }
}
