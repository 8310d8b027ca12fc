package org.hopproof.router.rtr;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.facts.Fact;
import org.hopproof.router.facts.FilterSource;
import org.hopproof.router.facts.LeakPattern;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.facts.RouteFilter.KeptRoute;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.helpers.NOPLogger;

/** PDUs are written in hexadecimal, as the draft's diagrams give their fields. */
class RtrListenerTest implements FilterSource {
    private static final String RESET_QUERY = "0202000000000008";

    /** The {@code bird-rtr.conf} of every release tests for this record, so it must not change. */
    private static final String FRESH_MARKER = "020b010000000014" + "ffffffff" + "00000000" + "ffffffff";

    private final Transport transport = new Transport("rtr-test", 1, Transport.Interceptor.NONE);
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();
    private volatile RouteFilter filter = createFilter(new Fact(3, 2), new Fact(3, 5), new Fact(7, 2));
    private RtrListener listener;

    @Override
    public RouteFilter getFilter(String address) {
        return address.equals("127.0.0.1") ? filter : filter.withoutPatterns();
    }

    @Override
    public void addListener(Runnable changeListener) {
        listeners.add(changeListener);
    }

    @Override
    public void removeListener(Runnable changeListener) {
        listeners.remove(changeListener);
    }

    private static RouteFilter createFilter(Fact... facts) {
        return new RouteFilter(
                true,
                List.of(facts).stream().map(fact -> new LeakPattern(fact, null)).toList(),
                List.of());
    }

    @BeforeEach
    void startListener() throws IOException {
        listener = RtrListener.start(
                new RtrSettings(64510, List.of(new Address("127.0.0.1", 0)), List.of("127.0.0.1", "127.0.0.2")),
                this,
                transport.getNextEventLoop(),
                NOPLogger.NOP_LOGGER);
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
        transport.close();
    }

    private Socket connect(String source) throws IOException {
        Socket socket =
                new Socket("127.0.0.1", listener.getAddresses().get(0).port(), InetAddress.getByName(source), 0);
        socket.setSoTimeout(60_000);
        sockets.add(socket);
        return socket;
    }

    private static String readPdu(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        long header = input.readLong();
        return HexFormat.of().toHexDigits(header) + HexFormat.of().formatHex(input.readNBytes((int) header - 8));
    }

    /** Returns the PDUs up to End of Data, Cache Reset or Error Report. */
    private static List<String> sendQuery(Socket socket, String query) throws IOException {
        socket.getOutputStream().write(HexFormat.of().parseHex(query));
        List<String> pdus = new ArrayList<>();
        do {
            pdus.add(readPdu(socket));
        } while (!pdus.get(pdus.size() - 1).matches("020[78a].*"));
        return pdus;
    }

    @Test
    void marksOnlyTheRecordsOfALeakFromAProvider() throws IOException {
        filter = new RouteFilter(
                false,
                List.of(new LeakPattern(new Fact(3, 2), new Fact(5, 2)), new LeakPattern(new Fact(7, 2), null)),
                List.of());

        assertThat(sendQuery(connect("127.0.0.1"), RESET_QUERY).subList(1, 4))
                .containsExactly(
                        "020b010000000014" + "00000003" + "00000002" + "ffffffff",
                        "020b010000000014" + "00000005" + "00000002" + "ffffffff",
                        "020b010000000010" + "00000007" + "00000002");
    }

    @Test
    void sendsAllRecordsAndThenTheChangesAfterOneNotification() throws IOException {
        Socket socket = connect("127.0.0.1");
        List<String> response = sendQuery(socket, RESET_QUERY);
        String session = response.get(0).substring(4, 8);
        assertThat(response)
                .containsExactly(
                        "0203" + session + "00000008",
                        "020b010000000014" + "00000003" + "00000002" + "00000005",
                        "020b010000000010" + "00000007" + "00000002",
                        FRESH_MARKER,
                        "0207" + session + "00000018" + "00000001" + "0000001e" + "00000001" + "00000258");

        filter = createFilter();
        listeners.forEach(Runnable::run);
        assertThat(readPdu(socket)).isEqualTo("0200" + session + "0000000c00000002");
        filter = new RouteFilter(
                false,
                createFilter(new Fact(3, 2)).patterns(),
                List.of(new KeptRoute(new PrefixKey(4, 24, 0xC0000200L << 32, 0), 2)));
        listeners.forEach(Runnable::run);
        assertThat(sendQuery(socket, "0201" + session + "0000000c00000001").subList(1, 6))
                .containsExactly(
                        "0204000000000014" + "01181800" + "c0000200" + "00000002",
                        "020b010000000010" + "00000003" + "00000002",
                        "020b00000000000c" + "00000007",
                        "020b00000000000c" + "ffffffff",
                        "0207" + session + "00000018" + "00000002" + "0000001e" + "00000001" + "00000258");
        assertThat(sendQuery(socket, "0201" + session + "0000000c00000002")).hasSize(2);
        assertThat(sendQuery(socket, "0201" + session + "0000000c00000001")).containsExactly("0208000000000008");
    }

    private static KeptRoute createKeptRoute(int ipVersion, int firstByte) {
        return new KeptRoute(new PrefixKey(ipVersion, 8, (long) firstByte << 56, 0), 2);
    }

    /** Returns the type, the flags and the first byte of the address of each prefix PDU, and the type of any other. */
    private static List<String> summarizePdus(List<String> pdus) {
        return pdus.stream()
                .map(pdu -> pdu.substring(2, 4)
                        + (pdu.matches("020[46].*") ? " " + pdu.substring(16, 18) + " " + pdu.substring(24, 26) : ""))
                .toList();
    }

    @Test
    void ordersPrefixesAndWithdrawsAKeptRouteOnlyAfterItsFacts() throws IOException {
        filter = new RouteFilter(
                false,
                createFilter(new Fact(3, 2)).patterns(),
                List.of(
                        createKeptRoute(4, 1),
                        createKeptRoute(4, 2),
                        createKeptRoute(4, 0xC0),
                        createKeptRoute(6, 1),
                        createKeptRoute(6, 2)));
        Socket socket = connect("127.0.0.1");
        List<String> response = sendQuery(socket, RESET_QUERY);
        String session = response.get(0).substring(4, 8);
        assertThat(summarizePdus(response))
                .containsExactly("03", "04 01 c0", "04 01 02", "04 01 01", "06 01 02", "06 01 01", "0b", "07");

        filter = RouteFilter.EMPTY;
        assertThat(summarizePdus(sendQuery(socket, "0201" + session + "0000000c00000001")))
                .containsExactly("03", "0b", "07");
        assertThat(readPdu(socket)).isEqualTo("0200" + session + "0000000c00000003");
        assertThat(summarizePdus(sendQuery(socket, "0201" + session + "0000000c00000002")))
                .containsExactly("03", "04 00 01", "04 00 02", "04 00 c0", "06 00 01", "06 00 02", "07");
    }

    @Test
    void anErrorReportHasTheWholeQuery() throws IOException {
        Socket socket = connect("127.0.0.1");
        int sessionId = Integer.parseInt(sendQuery(socket, RESET_QUERY).get(0).substring(4, 8), 16);
        String query = "0201%04x0000000c00000001".formatted(sessionId ^ 1);
        assertThat(sendQuery(socket, query)).singleElement().asString().matches("020a0000.{8}0000000c" + query + ".+");
    }

    @Test
    void aRouterThatResumesAnEarlierSessionGetsACacheReset() throws IOException {
        assertThat(sendQuery(connect("127.0.0.1"), "020112340000000c00000000")).containsExactly("0208000000000008");
    }

    @Test
    void eachRouterGetsTheFilterOfItsModeAndAnUnlistedOneNothing() throws IOException {
        assertThat(sendQuery(connect("127.0.0.2"), RESET_QUERY)).hasSize(3).contains(FRESH_MARKER);
        assertThat(connect("127.0.0.3").getInputStream().read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 0102000000000008, 4",
        "'', 474554202f204854, 4",
        "0202000000000008, 0102000000000008, 8",
        "'', 0263000000000008, 5",
        "'', 020b010000000010, 3",
        "'', 02020000ffffffff, 0",
        "'', 0201000000000000, 0",
    })
    void badInputGetsAnErrorReportAndEndsOnlyItsSession(String firstQuery, String header, int errorCode)
            throws IOException {
        Socket other = connect("127.0.0.1");
        Socket socket = connect("127.0.0.1");
        if (!firstQuery.isEmpty()) {
            sendQuery(socket, firstQuery);
        }
        assertThat(sendQuery(socket, header))
                .singleElement()
                .asString()
                .matches("020a000" + errorCode + ".{8}00000008" + header + ".{10,}");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(sendQuery(other, RESET_QUERY)).hasSize(5);
    }

    @Test
    void anErrorReportOfAnyLengthEndsTheSessionWithoutAReply() throws IOException {
        Socket socket = connect("127.0.0.1");
        socket.getOutputStream().write(HexFormat.of().parseHex("020a00007fffffff"));
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aFurtherConnectionReplacesTheRoutersOldest() throws IOException {
        for (int count = 0; count <= RtrListener.MAX_CONNECTION_COUNT; count++) {
            sendQuery(connect("127.0.0.1"), RESET_QUERY);
        }
        assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
        assertThat(sendQuery(sockets.get(1), RESET_QUERY)).hasSize(5);
    }

    @Test
    void queriesOfARouterThatDoesNotReadShareOneResponse() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new RtrSession(channel, () -> filter, warning -> {}));
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        for (byte part : HexFormat.of().parseHex(RESET_QUERY.repeat(1000))) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {part}));
        }
        assertThat(channel.outboundMessages()).isEmpty();
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).singleElement().isInstanceOf(ByteBuf.class);
        channel.finishAndReleaseAll();
    }
}
