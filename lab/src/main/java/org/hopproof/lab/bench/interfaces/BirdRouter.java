package org.hopproof.lab.bench.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.hopproof.core.path.Role;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.router.synthetic.TableEncoder;

/** A BIRD process with the shipped enforcement configuration and the four peers of {@code router.conf}. */
final class BirdRouter implements AutoCloseable {
    private static final long FIRST_PEER_ASN = 4_200_000_001L;

    /** In the order of their addresses and ASNs. */
    enum Peer {
        TABLE_FEED,
        LEAK_FEED,
        CUSTOMER,
        OBSERVER
    }

    private final Address address;
    private final Path outputFile;
    private final Process process;

    BirdRouter(Path directory, int asn, Address address, Address nodeAddress) throws IOException {
        this.address = address;
        Files.writeString(directory.resolve("bird-hopproof.conf"), readResource("bird-hopproof.conf"));
        Files.writeString(
                directory.resolve("router.conf"),
                "define HOPPROOF_ASN = %s;\ndefine HOPPROOF_ROUTER_PORT = %d;\ndefine HOPPROOF_PORT = %d;\n%s"
                        .formatted(
                                Integer.toUnsignedString(asn),
                                address.port(),
                                nodeAddress.port(),
                                readResource("router.conf")));
        outputFile = directory.resolve("bird.log");
        // setpriv ends the router with this process, even if that is killed.
        process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "PATH=$PATH:/usr/sbin; exec setpriv --pdeathsig KILL bird -f -c router.conf -s bird.ctl")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }

    private static String readResource(String name) throws IOException {
        try (InputStream input = requireNonNull(BirdRouter.class.getResourceAsStream(name))) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    BgpPeer connectPeer(Peer peer) throws IOException {
        OpenMessage open = TableEncoder.createOpen((int) (FIRST_PEER_ASN + peer.ordinal()), Role.UNSPECIFIED);
        open.holdSeconds = 0;
        return Polling.waitForValue("BIRD", Transfer.TIMEOUT, () -> {
            if (!process.isAlive()) {
                throw new IOException(
                        "the interface bird needs BIRD 2, which did not start: " + Files.readString(outputFile));
            }
            try {
                return Optional.of(new BgpPeer(address, "127.0.1." + (1 + peer.ordinal()), open));
            } catch (ConnectException notListeningYet) {
                return Optional.empty();
            }
        });
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
