package org.hopproof.relay.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Frames;
import org.junit.jupiter.api.Test;

class DatagramRouteTest {
    /** Returns the initiator's decisions by the index of the round trip that caused them. */
    private static Map<Integer, Boolean> listDecisions(int... roundTrips) throws Exception {
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE)) {
            Channel server = transport.listen(new Address("127.0.0.1", 0), channel -> {});
            Address address = Address.of((InetSocketAddress) server.localAddress());
            Channel connection = transport
                    .connect(transport.getNextEventLoop(), address, channel -> {})
                    .sync()
                    .channel();
            DatagramRoute route = new DatagramRoute(
                    new DatagramRoute.Context(transport, DatagramRoute.MIN_ROUND_TRIP_MILLIS, new DatagramCounters()),
                    connection,
                    address,
                    frame -> {});
            Map<Integer, Boolean> decisions = new TreeMap<>();
            for (int index = 0; index < roundTrips.length; index++) {
                int millis = roundTrips[index];
                ByteBuf frame = connection
                        .eventLoop()
                        .submit(() -> route.recordRoundTrip(millis))
                        .get();
                if (frame != null) {
                    decisions.put(index, frame.getBoolean(Frames.CODE));
                    assertThatThrownBy(() -> route.acceptDecision(frame))
                            .hasMessageContaining("unexpected datagram keys");
                }
            }
            return decisions;
        }
    }

    @Test
    void distantLinkUsesDatagramsUntilARoundTripIsShort() throws Exception {
        assertThat(listDecisions(80, 80, 80, 80, 1, 80)).isEqualTo(Map.of(2, true, 4, false));
    }

    @Test
    void nearLinkUsesDatagramsOnlyAfterThirtyLongRoundTrips() throws Exception {
        int[] roundTrips =
                IntStream.range(0, 40).map(index -> index == 1 ? 1 : 80).toArray();
        assertThat(listDecisions(roundTrips)).isEqualTo(Map.of(31, true));
    }
}
