package org.hopproof.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.warmup.PrivateFederation;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.session.RouterListener;
import org.hopproof.router.session.RouterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;

class SubnetRouterFileTest {
    private static final int[] NONE = {};
    private static final BmpSettings SETTINGS = new BmpSettings(
            1, List.of(new Address("127.0.0.1", 0)), List.of("127.0.1.0/24"), null, List.of(), List.of(), Map.of());

    @TempDir
    Path directory;

    private static void applyConfig(RouterServer server, NodeConfig config, PrivateFederation federation)
            throws IOException {
        var host = federation.getDaemon().getHost();
        try (Enforcement enforcement =
                new Enforcement(asn -> host.findNode(asn).getProver().getView(), host.getClock())) {
            server.applyConfig(config, enforcement, asn -> {
                throw new AssertionError("no RTR listener is configured");
            });
        }
    }

    private static RouterServer createServer(PrivateFederation federation) {
        return new RouterServer(federation.getDaemon().getHost(), NOPLogger.NOP_LOGGER);
    }

    @Test
    void routerOfASubnetStaysKnownAcrossARestartUntilAReload() throws Exception {
        NodeConfig config = new NodeConfig();
        config.dataDirectory = directory.toString();
        config.bmp = List.of(SETTINGS);
        try (var federation = new PrivateFederation(List.of(new Policy(1, NONE, NONE, NONE)), 0, Environment.SYSTEM)) {
            Path file = directory.resolve("routers.txt");
            try (RouterServer server = createServer(federation);
                    Socket router = new Socket()) {
                RouterListener listener = server.listen(SETTINGS);
                applyConfig(server, config, federation);
                router.bind(new InetSocketAddress("127.0.1.1", 0));
                router.connect(listener.getAddresses().get(0).resolve());
                waitUntil(() -> Files.exists(file));
            }
            try (RouterServer server = createServer(federation)) {
                applyConfig(server, config, federation);
                assertThat(server.getStatuses()).map(RouterStatus::address).containsExactly("127.0.1.1");
                applyConfig(server, config, federation);
                waitUntil(() -> Files.readString(file).isBlank());
            }
            try (RouterServer server = createServer(federation)) {
                applyConfig(server, config, federation);
                assertThat(server.getStatuses()).isEmpty();
            }
        }
    }
}
