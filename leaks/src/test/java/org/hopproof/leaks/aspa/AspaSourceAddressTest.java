package org.hopproof.leaks.aspa;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.net.Polling;
import org.hopproof.net.WallClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM reads {@code jdk.net.hosts.file} only at its start, so the source runs in a child process. */
class AspaSourceAddressTest {
    @TempDir
    private Path directory;

    /** Prints the status after the first download from the URL in {@code arguments}. */
    public static void main(String[] arguments) {
        try (AspaSource source = new AspaSource(
                new AspaSettings(arguments[0], null, null, true),
                Path::of,
                new WallClock(System::currentTimeMillis),
                records -> {})) {
            System.out.println(
                    Polling.waitUntil(source::getStatus, status -> status.error() != null || status.recordCount() > 0));
        }
    }

    @Test
    void downloadsFromTheFirstAddressOfAName() throws Exception {
        assertThat(runDownload("127.0.0.2 validator.example\n127.0.0.3 validator.example\n"))
                .contains("recordCount=1");
    }

    /** A refused connection stands for the IPv4 address to which an IPv6-only machine has no route. */
    @Test
    void downloadsFromTheSecondAddressIfTheFirstFails() throws Exception {
        assertThat(runDownload("127.0.0.3 validator.example\n127.0.0.2 validator.example\n"))
                .contains("recordCount=1");
    }

    /** Returns the child's output. The validator listens on 127.0.0.2 only. */
    private String runDownload(String hostsFileContent) throws Exception {
        byte[] document = "{\"aspas\": [{\"customer\": \"AS1\", \"providers\": [\"AS2\"]}]}".getBytes(UTF_8);
        HttpServer validator = HttpServer.create(new InetSocketAddress("127.0.0.2", 0), 0);
        validator.createContext("/json", exchange -> {
            exchange.sendResponseHeaders(200, document.length);
            exchange.getResponseBody().write(document);
            exchange.close();
        });
        validator.start();
        try {
            Process child = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + Files.writeString(directory.resolve("hosts"), hostsFileContent),
                            "-cp",
                            System.getProperty("java.class.path"),
                            AspaSourceAddressTest.class.getName(),
                            "http://validator.example:" + validator.getAddress().getPort() + "/json")
                    .redirectErrorStream(true)
                    .start();
            return new String(child.getInputStream().readAllBytes(), UTF_8);
        } finally {
            validator.stop(0);
        }
    }
}
