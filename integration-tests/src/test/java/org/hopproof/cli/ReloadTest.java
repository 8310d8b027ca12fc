package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.daemon.ReloadSocket;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.junit.jupiter.api.Test;

class ReloadTest extends OperatorTestBase {
    private static final String RELOAD = "reload --config @first/node.toml";

    private static String formatTable(String protocol, long asn, String address, String routers) {
        return "\n[[%s]]\nasn = %d\nlisten = [\"%s\"]\nrouters = [\"%s\"]\n".formatted(protocol, asn, address, routers);
    }

    private static Socket connect(String address, String source) throws IOException {
        Address target = Address.parse(address);
        Socket socket = new Socket(target.host(), target.port(), InetAddress.getByName(source), 0);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private String readRouters() throws IOException {
        return readJson("first", "status").path("routers").toString();
    }

    @Test
    void changesListenersWhileOtherSessionsContinueAndRefusesAMistakeWithoutEffect() throws Exception {
        stopDaemons("first");
        assertThat(tryRun(RELOAD).err()).contains("cannot reach the node");
        Path file = root.resolve("first/node.toml");
        String bmpAddress = takeAddress();
        String bgpAddress = takeAddress();
        String base = "warm_up_seconds = 0\n" + Files.readString(file).replaceAll("(?m)^warm_up_seconds.*$", "");
        String bmpTable = formatTable("bmp", 64500, bmpAddress, "127.0.1.0/24");
        Files.writeString(file, base + bmpTable);
        try (NodeDaemon daemon = NodeDaemon.start(NodeConfig.load(file), Environment.SYSTEM);
                ReloadSocket unused = ReloadSocket.start(file, () -> daemon.reloadRouters(file));
                Socket bmpSession = connect(bmpAddress, "127.0.1.1");
                ServerSocket otherProgram = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            waitForState("first", "ready");
            Polling.waitUntil("the BMP session", TIMEOUT, () -> readRouters().contains("127.0.1.1"));
            String routersBefore = readRouters();

            String[][] mistakes = {
                {formatTable("bgp", 64500, bgpAddress, "router1"), "'router1' is not an IP address"},
                {formatTable("bgp", 64999, bgpAddress, "127.0.2.1"), "asn 64999 is not a network of this host"},
                {formatTable("bgp", 64500, "127.0.0.1:" + otherProgram.getLocalPort(), "127.0.2.1"), "cannot listen"},
                {bmpTable + formatTable("bgp", 64500, bmpAddress, "127.0.2.1"), "occurs twice"}
            };
            for (String[] mistake : mistakes) {
                Files.writeString(file, base + mistake[0]);
                CommandOutput output = tryRun(RELOAD);
                assertThat(output.status()).isNotZero();
                assertThat(output.err()).contains(mistake[1]);
            }

            Files.writeString(file, base + bmpTable + formatTable("bgp", 64500, bgpAddress, "127.0.2.1"));
            assertThat(run(RELOAD)).isEqualToIgnoringNewLines("reloaded the routers and their listeners");
            assertThat(runAt("first", "enforcement show --json")).contains("127.0.2.1");
            try (Socket bgpSession = connect(bgpAddress, "127.0.2.1")) {
                assertThat(bgpSession.getInputStream().read()).isEqualTo(0xFF);
                Files.writeString(file, base.replace("warm_up_seconds = 0", "warm_up_seconds = 1") + bmpTable);
                assertThat(run(RELOAD)).contains("need a restart");
                bgpSession.getInputStream().readAllBytes();
            }
            assertThat(runAt("first", "enforcement show --json")).doesNotContain("127.0.2.1");
            assertThat(readRouters()).isEqualTo(routersBefore);

            Files.writeString(file, base);
            run(RELOAD);
            assertThat(bmpSession.getInputStream().read()).isEqualTo(-1);
        }
    }
}
