package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.net.Address;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.synthetic.TableEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.helpers.NOPLogger;

class RouterListenerTest {
    @Test
    void probesAnIdleBmpConnectionWithinSeconds() throws IOException {
        BmpSettings settings = BmpSettings.of(64510, List.of(new Address("127.0.0.1", 0)), List.of("127.0.0.1"));
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
                RouterListener listener = BmpListener.start(
                        settings,
                        RouterContext.create(
                                new ManualVerifier(), transport, RouterMemory.createForHeap(), NOPLogger.NOP_LOGGER));
                Socket socket = new Socket()) {
            Address address = listener.getAddresses().get(0);
            socket.connect(address.resolve());
            Polling.waitUntil(() -> listener.getStatuses().get(0).isEstablished());
            Process query = new ProcessBuilder(
                            "ss",
                            "--tcp",
                            "--options",
                            "sport",
                            address.port() + "",
                            "dport",
                            socket.getLocalPort() + "")
                    .start();
            assertThat(new String(query.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsPattern("keepalive,[0-9.]+(sec|ms)");
        }
    }

    /** The loop is held while all of them write, so the order of the reads does not depend on time. */
    @Test
    void aSmallRouterIsReadBeforeTheBacklogsOfOthersAndAllOfThemComplete() throws Exception {
        int floodCount = 12;
        int floodSize = 150;
        ManualVerifier verifier = new ManualVerifier();
        BmpSettings settings = BmpSettings.of(64510, List.of(new Address("127.0.0.1", 0)), List.of("127.0.1.0/24"));
        List<Socket> sockets = new ArrayList<>();
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
                RouterListener listener = BmpListener.start(
                        settings,
                        RouterContext.create(
                                verifier, transport, RouterMemory.createForHeap(), NOPLogger.NOP_LOGGER))) {
            for (int number = 0; number <= floodCount; number++) {
                InetAddress source = InetAddress.getByName("127.0.1." + (number + 1));
                sockets.add(
                        new Socket("127.0.0.1", listener.getAddresses().get(0).port(), source, 0));
            }
            Polling.waitUntil(() -> listener.getStatuses().stream()
                            .filter(RouterStatus::isEstablished)
                            .count()
                    > floodCount);
            EventLoop loop = transport.getNextEventLoop();
            loop.submit(() -> {
                        for (int number = 0; number <= floodCount; number++) {
                            sockets.get(number)
                                    .getOutputStream()
                                    .write(encodeTable(1 + number, number < floodCount ? floodSize : 1));
                        }
                        return null;
                    })
                    .get();
            Polling.waitUntil(() -> loop.submit(verifier.announcements::size)
                            .syncUninterruptibly()
                            .getNow()
                    > floodCount * floodSize);

            List<Integer> peers =
                    verifier.announcements.stream().map(route -> route.path[0]).toList();
            assertThat(peers.indexOf(1 + floodCount)).isBetween(0, floodCount * floodSize / 3);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Returns about 400 bytes for each route. */
    private static byte[] encodeTable(int peerAsn, int routeCount) {
        return new TableEncoder(64510, routeCount, (index, route) -> {
                    route.clear();
                    route.addAsn(peerAsn);
                    for (int position = 0; position < 80; position++) {
                        route.addAsn(100 + index);
                    }
                    route.ipVersion = 4;
                    route.prefixLength = 24;
                    route.prefixHigh = (0x0A0000L + index) << 40;
                })
                .encodeBmp()
                .bytes();
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, 255", "127.0.0.2, -1"})
    void sendsItsOpenOnlyToConfiguredRouters(String configuredRouter, int expectedFirstByte) throws IOException {
        BgpSettings settings = BgpSettings.of(64510, List.of(new Address("127.0.0.1", 0)), List.of(configuredRouter));
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
                RouterListener listener = BgpSpeaker.start(
                        settings,
                        RouterContext.create(
                                new ManualVerifier(), transport, RouterMemory.createForHeap(), NOPLogger.NOP_LOGGER));
                Socket socket = new Socket()) {
            socket.connect(listener.getAddresses().get(0).resolve());
            socket.setSoTimeout(60_000);
            assertThat(socket.getInputStream().read()).isEqualTo(expectedFirstByte);
        }
    }
}
