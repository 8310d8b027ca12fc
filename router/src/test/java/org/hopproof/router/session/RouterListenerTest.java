package org.hopproof.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.hopproof.net.Address;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bgp.BgpSpeaker;
import org.hopproof.router.bmp.BmpListener;
import org.hopproof.router.bmp.BmpSettings;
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
