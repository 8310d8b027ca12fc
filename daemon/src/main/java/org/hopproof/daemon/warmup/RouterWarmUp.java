package org.hopproof.daemon.warmup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hopproof.core.path.Update;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.RouterServer;
import org.hopproof.formats.bgp.Family;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.node.Host;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.synthetic.TableEncoder;
import org.slf4j.helpers.NOPLogger;

/** Sends a table to the warm-up's federation over BGP, in both modes, and over BMP, each only if the node is configured for it. */
final class RouterWarmUp implements AutoCloseable {
    private static final int ROUTE_COUNT = 32_000;

    /** So many routes from the middle of the table on are leaks of prefixes that have another route, as in a large incident. */
    private static final int LEAK_COUNT = 6_000;

    /** So many sets of attributes bring the code that decodes a new one to the compiler's thresholds within a few rounds. */
    private static final int SET_COUNT = 8192;

    private static final int PATH_COUNT = 512;
    private static final int ASN = WarmUpTopology.MEMBER_COUNT;
    private static final List<String> ROUTERS = List.of("127.0.0.1");
    private static final List<Address> ANY_PORT = List.of(new Address("127.0.0.1", 0));

    /** The byte streams of the two protocols; one that the node does not use is empty. */
    record Tables(ByteBuf bgp, ByteBuf bmp) {
        static final Tables EMPTY = new Tables(Unpooled.EMPTY_BUFFER, Unpooled.EMPTY_BUFFER);
    }

    /** Drops the returned routes, and the connection reset with which a round may end. */
    private static final class DiscardingHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf returnedRoutes) {}

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            context.close();
        }
    }

    private final Transport transport;
    private final RouterServer server;
    private final Host host;
    private final long initialVerdictCount;
    private long sentRouteCount;

    RouterWarmUp(Host host) {
        this.host = host;
        initialVerdictCount = countVerdicts();
        transport = host.getTransport();
        server = new RouterServer(host, NOPLogger.NOP_LOGGER);
    }

    static Tables encodeTables(NodeConfig config, WarmUpTokens tokens) {
        return new Tables(
                config.bgp.isEmpty() ? Unpooled.EMPTY_BUFFER : encodeBgpTable(createEncoder(tokens)),
                config.bmp.isEmpty()
                        ? Unpooled.EMPTY_BUFFER
                        : Unpooled.wrappedBuffer(
                                createEncoder(tokens).encodeBmp().bytes()));
    }

    private static ByteBuf encodeBgpTable(TableEncoder encoder) {
        return Unpooled.wrappedBuffer(encoder.encodeUpdates(true).bytes());
    }

    private static ByteBuf encodeSessionStart(int sendFamilies, int receiveFamilies) {
        TableEncoder encoder = new TableEncoder(ASN, 0, (index, route) -> {});
        return Unpooled.wrappedBuffer(
                TableEncoder.encodeSessionStart(encoder.createInternalOpen(sendFamilies, receiveFamilies)));
    }

    /** Starts the transfers, which run until they are complete or this object is closed. */
    void sendTables(Tables tables) throws IOException {
        if (tables.bgp().isReadable()) {
            BgpSettings settings = BgpSettings.of(ASN, ANY_PORT, ROUTERS);
            sendStream(
                    server.listen(settings, router -> {}),
                    encodeSessionStart(Family.ALL_MASK, Family.ALL_MASK),
                    tables.bgp());
            RouterListener strictListener = server.listen(settings, router -> {});
            sendStream(strictListener, encodeSessionStart(0, Family.ALL_MASK), Unpooled.EMPTY_BUFFER);
            sendStream(strictListener, encodeSessionStart(Family.ALL_MASK, 0), tables.bgp());
        }
        if (tables.bmp().isReadable()) {
            sendStream(server.listen(BmpSettings.of(ASN, ANY_PORT, ROUTERS)), Unpooled.EMPTY_BUFFER, tables.bmp());
        }
    }

    /** Returns whether the tables have nearly all their verdicts, if the host has no other load. A few BMP routes get none. */
    boolean hasVerifiedTables() {
        return countVerdicts() - initialVerdictCount >= 0.9 * sentRouteCount;
    }

    private long countVerdicts() {
        return host.getStatistics().verifier().verdicts().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void sendStream(RouterListener listener, ByteBuf head, ByteBuf stream) {
        sentRouteCount += stream.isReadable() ? ROUTE_COUNT : 0;
        var connected = transport.connect(
                transport.getNextEventLoop(),
                listener.getAddresses().get(0),
                channel -> channel.pipeline().addLast(new DiscardingHandler()));
        connected.addListener(
                ignored -> connected.channel().writeAndFlush(Unpooled.wrappedBuffer(head, stream.retainedDuplicate())));
    }

    private static List<Update> drawPaths(WarmUpTokens tokens, int routesPerLeak) {
        SplittableRandom random = new SplittableRandom(routesPerLeak);
        List<Update> paths = new ArrayList<>();
        Update drawn = new Update();
        while (paths.size() < PATH_COUNT) {
            drawn.clear();
            WarmUpTopology.drawRoute(random, ASN, routesPerLeak, drawn);
            tokens.attachTokens(random, ASN, drawn);
            paths.add(drawn.copy());
        }
        return paths;
    }

    private static TableEncoder createEncoder(WarmUpTokens tokens) {
        List<Update> paths = drawPaths(tokens, WarmUpTopology.ROUTES_PER_LEAK);
        List<Update> leaks = drawPaths(tokens, 1);
        return new TableEncoder(ASN, ROUTE_COUNT, (index, route) -> {
            boolean isLeak = index >= ROUTE_COUNT / 2 && index < ROUTE_COUNT / 2 + LEAK_COUNT;
            int prefixNumber = isLeak ? index - ROUTE_COUNT / 2 : index;
            // One route in eight shares its UPDATE with the one before it.
            int setNumber = (prefixNumber - prefixNumber / 8) % SET_COUNT;
            Update path = (isLeak ? leaks : paths).get(setNumber % PATH_COUNT);
            route.clear();
            route.role = path.role;
            for (int position = 0; position < path.pathLength; position++) {
                route.addAsn(path.path[position]);
            }
            for (int offset = 0; offset < 3 * path.communityCount; offset += 3) {
                route.addCommunity(
                        path.communities[offset], path.communities[offset + 1], path.communities[offset + 2]);
            }
            route.addCommunity(WarmUpTopology.MEMBER_COUNT + 1, 0, setNumber);
            route.ipVersion = setNumber % 5 == 0 ? 6 : 4;
            route.prefixLength = route.ipVersion == 6 ? 48 : 24;
            route.prefixHigh = (long) prefixNumber << 40;
        });
    }

    @Override
    public void close() {
        // Loading the classes of the first status would discard compiled code of the verifier.
        server.getStatuses();
        server.close();
    }
}
