package org.hopproof.router.bgp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.router.session.ManualVerifier;
import org.hopproof.router.session.RouterContext;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.session.RouterMemory;
import org.hopproof.router.synthetic.TableEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.helpers.NOPLogger;

/** Strict mode on real sockets, where another thread encodes and writes the returned routes. */
@Timeout(300)
class StrictSocketTest {
    private static final int ASN = 9;

    /** Their UPDATEs exceed the buffers of a socket that is not read. */
    private static final int ROUTE_COUNT = 12_000;

    private static final int COMMUNITY_COUNT = 50;
    private static final int REJECTED = -1;

    private final ManualVerifier verifier = new ManualVerifier();
    private final Transport transport = new Transport("test", 2, Transport.Interceptor.NONE);
    private final RouterContext context =
            RouterContext.create(verifier, transport, RouterMemory.createForHeap(), NOPLogger.NOP_LOGGER);
    private final UpdateParser parser = new UpdateParser();

    /** By path identifier, the version of the route that the router holds. */
    private final int[] returnedVersions = new int[ROUTE_COUNT];

    private static TableEncoder createTable(int version) {
        return new TableEncoder(ASN, ROUTE_COUNT, (index, route) -> {
            route.clear();
            route.role = Role.PROVIDER;
            route.addAsn(2);
            route.addAsn(1000 + index);
            for (int number = 0; number < COMMUNITY_COUNT; number++) {
                route.addCommunity(version, index, number);
            }
            route.ipVersion = index % 5 == 0 ? 6 : 4;
            route.prefixLength = 24;
            route.prefixHigh = (long) index << 40;
        });
    }

    private static boolean isLeak(int index, int version) {
        return (index + version) % 7 == 0;
    }

    private static Socket connect(RouterListener listener, int sendFamilies, int receiveFamilies) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), listener.getAddresses().get(0).port());
        socket.setSoTimeout(120_000);
        socket.getOutputStream()
                .write(TableEncoder.encodeSessionStart(
                        createTable(0).createInternalOpen(sendFamilies, receiveFamilies)));
        return socket;
    }

    /** Gives verdicts to the routes that have arrived, and returns their number. */
    private int reportVerdicts() {
        return context.getEventLoop()
                .submit(() -> {
                    verifier.reportVerdicts(route -> ManualVerifier.createResult(
                            isLeak(route.path[1] - 1000, route.communities[0]) ? Verdict.INVALID : Verdict.VALID));
                    return verifier.announcements.size();
                })
                .syncUninterruptibly()
                .getNow();
    }

    /** Returns once {@code isLast} has accepted the path identifier of a route. */
    private void readRoutes(DataInputStream input, IntPredicate isLast) throws IOException {
        ByteBuffer message = ByteBuffer.allocate(MessageHeader.MAX_MESSAGE_LENGTH);
        ByteReader body = new ByteReader();
        for (boolean isDone = false; !isDone; ) {
            input.readFully(message.array(), 0, MessageHeader.LENGTH);
            int length = message.getShort(MessageHeader.MARKER_LENGTH);
            input.readFully(message.array(), MessageHeader.LENGTH, length - MessageHeader.LENGTH);
            if (MessageHeader.readMessage(new ByteReader().wrap("message", message.array(), length), body)
                    == MessageHeader.UPDATE) {
                parser.parseUpdate(body, new UpdateEncoding(true, Family.ALL_MASK, true));
                while (parser.nextAnnouncement()) {
                    returnedVersions[parser.getPathId()] = checkRoute(parser.getRoute(), parser.getPathId());
                    isDone |= isLast.test(parser.getPathId());
                }
            }
        }
    }

    /** Returns the version of a route whose attributes are all its own. */
    private static int checkRoute(Update route, int index) {
        assertThat(route.prefixHigh).isEqualTo((long) index << 40);
        if (route.pathLength == 0) {
            return REJECTED;
        }
        Update sent = new Update();
        createTable(route.communities[0]).source().readRoute(index, sent);
        assertThat(Arrays.copyOf(route.communities, 3 * COMMUNITY_COUNT))
                .isEqualTo(Arrays.copyOf(sent.communities, 3 * COMMUNITY_COUNT));
        return route.communities[0];
    }

    /** Keeps {@code sockets} from their hold timers meanwhile. */
    private void readTable(DataInputStream input, int version, Socket... sockets) throws IOException {
        Arrays.fill(returnedVersions, 0);
        int[] completeCount = {0};
        readRoutes(input, index -> {
            while (completeCount[0] < ROUTE_COUNT
                    && returnedVersions[completeCount[0]] == (isLeak(completeCount[0], version) ? REJECTED : version)) {
                completeCount[0]++;
            }
            if (index % 500 == 0) {
                Arrays.stream(sockets).forEach(StrictSocketTest::sendKeepalive);
            }
            return completeCount[0] == ROUTE_COUNT;
        });
    }

    private static void sendKeepalive(Socket socket) {
        ByteWriter message = new ByteWriter();
        MessageHeader.finishMessage(message, MessageHeader.startMessage(message, MessageHeader.KEEPALIVE));
        try {
            socket.getOutputStream().write(message.copyBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aSlowRouterGetsTheLatestRoutesAndItsMessagesAreStillRead() throws Exception {
        BgpSettings settings = BgpSettings.of(ASN, List.of(new Address("127.0.0.1", 0)), List.of("127.0.0.1"));
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try (transport;
                RouterListener listener = BgpSpeaker.start(settings, context);
                Socket verdicts = connect(listener, 0, Family.ALL_MASK);
                Socket candidates = connect(listener, Family.ALL_MASK, 0)) {
            for (int version = 1; version <= 3; version++) {
                sendKeepalive(verdicts);
                byte[] table = createTable(version).encodeUpdates(true).bytes();
                // The node stops reading while too many routes await their verdict.
                Future<?> transfer = executor.submit(() -> {
                    candidates.getOutputStream().write(table);
                    return null;
                });
                int expectedCount = version * ROUTE_COUNT;
                waitUntil(this::reportVerdicts, count -> count == expectedCount);
                transfer.get();
            }
            DataInputStream input = new DataInputStream(new BufferedInputStream(verdicts.getInputStream()));
            readTable(input, 3, verdicts, candidates);

            ByteWriter request = new ByteWriter();
            RouteRefresh.writeMessage(request, Family.IPV4, RouteRefresh.REQUEST);
            verdicts.getOutputStream().write(request.copyBytes());
            readTable(input, 3, verdicts, candidates);

            assertThat(listener.getStatuses().get(0).lostSessionCount()).isZero();
            verdicts.shutdownOutput();
            waitUntil(() -> listener.getStatuses().get(0).lostSessionCount(), count -> count > 0);
        } finally {
            executor.shutdownNow();
        }
    }
}
