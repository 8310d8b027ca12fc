package org.hopproof.gateway.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.gateway.bgp.BgpSettings;
import org.hopproof.gateway.bgp.BgpSpeaker;
import org.hopproof.gateway.daemon.NodeConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterListenerTest {
    @ParameterizedTest
    @CsvSource({"127.0.0.1, 255", "127.0.0.2, -1"})
    void sendsItsOpenOnlyToConfiguredRouters(String configuredRouter, int expectedFirstByte) throws IOException {
        BgpSettings settings = BgpSettings.of(64510, List.of(new Address("127.0.0.1", 0)), List.of(configuredRouter));
        try (Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
                RouterListener listener = BgpSpeaker.start(settings, new ManualVerifier(transport.getNextEventLoop()));
                Socket socket = new Socket()) {
            socket.connect(listener.getAddresses().get(0).resolve());
            socket.setSoTimeout(60_000);
            assertThat(socket.getInputStream().read()).isEqualTo(expectedFirstByte);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "[[bgp]];asn = 64510|routers is missing",
                "[[bmp]];routers = ['::1']|asn is missing",
                "[[bmp]];asn = 1;routers = ['router.example']|'router.example' is not an IP address",
                "[[bgp]];asn = 1;routers = ['::1'];max_routes = 0|max_routes 0 is outside"
            })
    void namesTheUnusableSetting(String lines, String expectedError, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("node.toml"), lines.replace(';', '\n'));
        assertThatThrownBy(() -> NodeConfig.load(file))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedError);
    }
}
