package org.hopproof.leaks.aspa;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.verdict.Answer;
import org.hopproof.leaks.aspa.AspaStatus.State;
import org.hopproof.net.Clock;
import org.hopproof.net.WallClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class AspaSourceTest {
    private static final String RECORDS = "\"aspas\": [{\"customer\": \"AS1\", \"providers\": [\"AS2\"]}]";

    @TempDir
    private Path directory;

    private final AtomicLong nowSeconds = new AtomicLong(Instant.now().getEpochSecond());
    private final AtomicReference<AspaRecords> records = new AtomicReference<>(AspaRecords.EMPTY);

    private AspaSource startSource(String source) {
        Clock clock = new WallClock(() -> 1000 * nowSeconds.get());
        return new AspaSource(new AspaSettings(source, 1, 3600, false), directory::resolve, clock, records::set);
    }

    private void awaitAnswer(int customer, int subject, Answer expected) throws Exception {
        waitUntil(() -> records.get().getAnswer(customer, subject), answer -> answer == expected);
    }

    @Test
    void followsAFileThroughChangesCorruptionAndRemoval() throws Exception {
        Path file = directory.resolve("rpki.json");
        try (AspaSource source = startSource("rpki.json")) {
            assertThat(source.getStatus().state()).isEqualTo(State.MISSING);
            assertThat(source.getStatus().error()).contains("no such file", "rpki.json");
            Files.writeString(file, "{" + RECORDS + "}");
            awaitAnswer(1, 3, Answer.NOT_PROVIDER);

            Files.writeString(file, "{\"aspas\": [{\"customer\": 1, \"providers\": [3]}, {\"custo");
            assertThat(waitUntil(source::getStatus, status -> status.error() != null)
                            .state())
                    .isEqualTo(State.CURRENT);
            assertThat(records.get().getAnswer(1, 3)).isEqualTo(Answer.NOT_PROVIDER);

            Files.delete(file);
            awaitAnswer(1, 3, Answer.NONE);
            assertThat(source.getStatus().state()).isEqualTo(State.MISSING);
        }
    }

    @Test
    void dropsExpiredRecordsAndThenTheStaleDocument() throws Exception {
        Files.writeString(directory.resolve("rpki.json"), """
                {"metadata": {"buildtime": "%s"}, "provider_authorizations": {
                  "ipv4": [{"customer_asid": 1, "providers": [2]}, {"customer_asid": 5, "providers": [0]}],
                  "ipv6": [{"customer_asid": 1, "providers": [3], "expires": %d}]}}
                """.formatted(
                        Instant.ofEpochSecond(nowSeconds.get() - 3000), nowSeconds.get() + 100));
        try (AspaSource source = startSource("rpki.json")) {
            assertThat(source.getStatus()).isEqualTo(new AspaStatus(State.CURRENT, 2, 3000L, null));
            assertThat(records.get().getAnswer(1, 2)).isEqualTo(Answer.PROVIDER);
            assertThat(records.get().getAnswer(1, 3)).isEqualTo(Answer.PROVIDER);
            nowSeconds.addAndGet(100);
            awaitAnswer(1, 3, Answer.NOT_PROVIDER);
            assertThat(records.get().getAnswer(1, 2)).isEqualTo(Answer.PROVIDER);
            assertThat(records.get().getAnswer(5, 1)).isEqualTo(Answer.NOT_PROVIDER);
            nowSeconds.addAndGet(500);
            awaitAnswer(5, 1, Answer.NONE);
            assertThat(source.getStatus()).isEqualTo(new AspaStatus(State.STALE, 0, 3600L, null));
            nowSeconds.addAndGet(-600);
            awaitAnswer(1, 3, Answer.PROVIDER);
        }
    }

    @Test
    void recordThatIsExpiredFailedOrEmptyHasNoEffect() throws Exception {
        Files.writeString(directory.resolve("rpki.json"), """
                {"aspas": [
                  {"customer_asid": 1, "providers": [3], "expires": 1700000000},
                  {"customer_asid": 1, "providers": [2]},
                  {"customer_asid": 1, "providers": [4], "validation": "Failed"},
                  {"customer_asid": 1, "providers": []},
                  {"customer_asid": 5, "providers": []}],
                 "aspa": {"AS6": []}}
                """);
        try (AspaSource source = startSource("rpki.json")) {
            assertThat(source.getStatus().recordCount()).isEqualTo(1);
            assertThat(List.of(2, 3, 4))
                    .map(subject -> records.get().getAnswer(1, subject))
                    .containsExactly(Answer.PROVIDER, Answer.NOT_PROVIDER, Answer.NOT_PROVIDER);
        }
    }

    @Test
    void plainHttpIsAcceptedOnlyFromLoopbackUnlessAllowed() {
        for (String host : List.of("192.0.2.1", "[2001:db8::1]", "validator.example", "127.0.0.1.example")) {
            assertThatThrownBy(() -> AspaSettings.of("HTTP://" + host + "/json"))
                    .hasMessageContaining("plain HTTP");
            assertThat(AspaSettings.of("https://" + host + "/json").refreshSeconds())
                    .isEqualTo(300);
            assertThat(new AspaSettings("http://" + host, null, null, true).refreshSeconds())
                    .isEqualTo(300);
        }
        for (String host : List.of("127.0.0.2", "[::1]", "localhost")) {
            assertThat(AspaSettings.of("http://" + host + ":8323/json").refreshSeconds())
                    .isEqualTo(300);
        }
    }

    /** The address 0.0.0.0 reaches the same server, and is no loopback address. */
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "0.0.0.0"})
    void followsARedirectOverPlainHttpOnlyToLoopback(String host) throws Exception {
        HttpServer validator = startValidator(exchange -> {
            int port = exchange.getLocalAddress().getPort();
            exchange.getResponseHeaders().set("Location", "http://" + host + ":" + port + "/moved");
            exchange.sendResponseHeaders(302, -1);
            exchange.close();
        });
        validator.createContext("/moved", exchange -> sendTagged(exchange, "{" + RECORDS + "}", Integer.MAX_VALUE));
        try (AspaSource source = startSource(formatUrl(validator))) {
            AspaStatus status = waitUntil(source::getStatus, next -> next.error() != null || next.recordCount() > 0);
            assertThat(status.toString()).contains(host.equals("0.0.0.0") ? "is plain HTTP" : "recordCount=1");
        } finally {
            validator.stop(0);
        }
    }

    @Test
    void followsAUrlAndKeepsItsRecordsOnlyUntilTheyAreStale() throws Exception {
        AtomicReference<String> body = new AtomicReference<>("{" + RECORDS + "}");
        HttpServer validator = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        validator.createContext("/json", exchange -> {
            byte[] content = body.get().getBytes(UTF_8);
            exchange.sendResponseHeaders(content.length == 0 ? 503 : 200, 0);
            exchange.getResponseBody().write(content);
            exchange.close();
        });
        validator.start();
        try (AspaSource source =
                startSource("http://127.0.0.1:" + validator.getAddress().getPort() + "/json")) {
            awaitAnswer(1, 2, Answer.PROVIDER);
            body.set("");
            assertThat(waitUntil(source::getStatus, status -> status.error() != null)
                            .error())
                    .contains("503");
            assertThat(records.get().getSize()).isEqualTo(1);
            nowSeconds.addAndGet(3600);
            awaitAnswer(1, 2, Answer.NONE);
            body.set("{\"metadata\": {\"generated\": " + nowSeconds + "}, " + RECORDS.replace("AS2", "AS3") + "}");
            awaitAnswer(1, 2, Answer.NOT_PROVIDER);
            assertThat(source.getStatus()).isEqualTo(new AspaStatus(State.CURRENT, 1, 0L, null));
        } finally {
            validator.stop(0);
        }
    }

    @Test
    void reportsOutputWithoutAspaRecordsAndRefusesBadSettings() throws Exception {
        Files.writeString(directory.resolve("rpki.json"), "{\"roas\": []}");
        try (AspaSource source = startSource("rpki.json")) {
            assertThat(source.getStatus().error()).contains("--enable-aspa");
        }
        assertThatThrownBy(() -> AspaSettings.of("rtr://validator:323")).hasMessageContaining("https://host/path");
        assertThatThrownBy(() -> new AspaSettings("rpki.json", 60, 60, false)).hasMessageContaining("max_age_seconds");
    }

    @Test
    void downloadsEachVersionOnceAndKeepsItsRecordsThroughDocumentsWithoutAny() throws Exception {
        AtomicReference<String> body = new AtomicReference<>("{" + RECORDS + "}");
        List<String> responses = new CopyOnWriteArrayList<>();
        HttpServer validator = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        validator.createContext("/json", exchange -> {
            String content = body.get();
            String tag = "\"" + content.hashCode() + "\"";
            exchange.getResponseHeaders().set("ETag", tag);
            if (tag.equals(exchange.getRequestHeaders().getFirst("If-None-Match"))) {
                exchange.sendResponseHeaders(304, -1);
            } else {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(content.getBytes(UTF_8));
            }
            responses.add(exchange.getResponseCode() + content);
            exchange.close();
        });
        validator.start();
        try (AspaSource source =
                startSource("http://127.0.0.1:" + validator.getAddress().getPort() + "/json")) {
            awaitAnswer(1, 2, Answer.PROVIDER);
            nowSeconds.addAndGet(1000);
            waitUntil(source::getStatus, new AspaStatus(State.CURRENT, 1, 0L, null)::equals);
            for (String content : List.of("{\"roas\": []}", "{\"aspas\": []}")) {
                body.set(content);
                waitUntil(() -> responses, sent -> sent.contains(304 + content));
                assertThat(source.getStatus().error()).contains("ASPA record");
                assertThat(records.get().getAnswer(1, 2)).isEqualTo(Answer.PROVIDER);
            }
            assertThat(responses)
                    .filteredOn(response -> response.startsWith("200"))
                    .hasSize(3);
            nowSeconds.addAndGet(3600);
            awaitAnswer(1, 2, Answer.NONE);
        } finally {
            validator.stop(0);
        }
    }

    @Test
    void backsOffToTheRefreshIntervalAndExpiresAfterTwoHoursByDefault() {
        assertThat(IntStream.of(1, 2, 3, 5, 6, 1000).mapToLong(count -> AspaSource.computeRetrySeconds(300, count)))
                .containsExactly(10L, 20L, 40L, 160L, 300L, 300L);
        assertThat(AspaSettings.of("rpki.json").maxAgeSeconds()).isEqualTo(7200);
        assertThat(new AspaSettings("rpki.json", 10_000, null, false).maxAgeSeconds())
                .isEqualTo(20_000);
    }

    private static HttpServer startValidator(HttpHandler handler) throws IOException {
        HttpServer validator = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        validator.createContext("/json", handler);
        validator.start();
        return validator;
    }

    private static String formatUrl(HttpServer validator) {
        return "http://127.0.0.1:" + validator.getAddress().getPort() + "/json";
    }

    /** Responds with a constant tag, and sends at most {@code maxLength} bytes of {@code body}. */
    private static void sendTagged(HttpExchange exchange, String body, int maxLength) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("ETag", "\"1\"");
            if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
                exchange.sendResponseHeaders(304, -1);
                return;
            }
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8), 0, Math.min(maxLength, body.length()));
            exchange.getResponseBody().flush();
            if (maxLength < body.length()) {
                throw new IOException("the server closes the connection when its handler fails");
            }
        }
    }

    /** The body ends before its first value, or after the first of two. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 35})
    void downloadsTheDocumentAgainAfterAnInterruptedResponse(int sentLength) throws Exception {
        String body = "\n{\"customer\": 7, \"providers\": [8]}\n{\"customer\": 1, \"providers\": [2]}";
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer validator = startValidator(exchange ->
                sendTagged(exchange, body, requestCount.getAndIncrement() == 0 ? sentLength : body.length()));
        try (AspaSource source = startSource(formatUrl(validator))) {
            awaitAnswer(1, 2, Answer.PROVIDER);
            assertThat(source.getStatus().error()).isNull();
        } finally {
            validator.stop(0);
        }
    }

    @Test
    void followsTheTimestampOfAValidatorWhoseTagDoesNotChange() throws Exception {
        HttpServer validator = startValidator(exchange -> sendTagged(
                exchange, "{\"metadata\": {\"generated\": " + nowSeconds + "}, " + RECORDS + "}", Integer.MAX_VALUE));
        try (AspaSource source = startSource(formatUrl(validator))) {
            awaitAnswer(1, 2, Answer.PROVIDER);
            nowSeconds.addAndGet(1800);
            waitUntil(source::getStatus, new AspaStatus(State.CURRENT, 1, 0L, null)::equals);
        } finally {
            validator.stop(0);
        }
    }

    @Test
    void abandonsADownloadAtItsDeadline() throws Exception {
        AtomicLong nowNanos = new AtomicLong();
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer validator = startValidator(exchange -> {
            if (requestCount.getAndIncrement() > 0) {
                sendTagged(exchange, "{" + RECORDS + "}", Integer.MAX_VALUE);
                return;
            }
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            }
        });
        Clock clock = new Clock() {
            @Override
            public long getMonotonicNanos() {
                return nowNanos.get();
            }

            @Override
            public long getWallMillis() {
                return 1000 * nowSeconds.get();
            }
        };
        try (AspaSource source = new AspaSource(
                new AspaSettings(formatUrl(validator), 1, 3600, false), directory::resolve, clock, records::set)) {
            awaitAnswer(1, 2, Answer.PROVIDER);
            assertThat(source.getStatus().error()).isNull();
        } finally {
            validator.stop(0);
        }
    }
}
