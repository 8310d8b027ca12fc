package org.hopproof.leaks.aspa;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.DefaultRedirectStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.AspaJson;
import org.hopproof.leaks.OutboundHttp;
import org.hopproof.net.Clock;
import org.hopproof.net.HttpUrls;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the ASPA records in a validator's JSON output. A document is used whole or not at all. After a failed refresh
 * the last one stays in use until it is stale; a file that is removed takes its records with it. Thread-safe.
 */
public final class AspaSource implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AspaSource.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int FIRST_RETRY_SECONDS = 10;
    private static final int MAX_RETRY_SECONDS = 300;

    /**
     * The last complete response, which status 304 repeats.
     *
     * @param conditions the headers of a conditional request
     * @param modifiedMillis 0 without a Last-Modified header
     * @param document null if it is JSON without a list of ASPA records
     */
    private record Download(
            Map<String, String> conditions, long modifiedMillis, AspaJson.@Nullable Document document) {}

    /** @param generatedSeconds the Unix time that the document states, or else that of its file or its download */
    private record Snapshot(AspaJson.Document document, long generatedSeconds) {}

    /** Applies the rule for the configured URL to each that a validator redirects to. */
    private final class CheckedRedirects extends DefaultRedirectStrategy {
        @Override
        public URI getLocationURI(HttpRequest request, HttpResponse response, HttpContext context)
                throws HttpException {
            URI location = super.getLocationURI(request, response, context);
            AspaSettings.checkUrl("the redirect of source", location.toString(), settings.allowPlainHttp());
            return location;
        }
    }

    /** One thread refreshes, and the other expires records even while a download hangs. */
    private final ScheduledExecutorService executor =
            Executors.newScheduledThreadPool(2, new DefaultThreadFactory("aspa", true));

    private final AspaSettings settings;
    private final @Nullable Path file;
    private final Clock clock;
    private final Consumer<AspaRecords> listener;

    /** Identifies the version of the file that was parsed last. Only the refresh uses this and the next two. */
    private List<Object> fileVersion = List.of();

    private Download lastDownload = new Download(Map.of(), 0, null);
    private int failureCount;

    private @Nullable Snapshot snapshot;
    private @Nullable String error;
    private AspaRecords records = AspaRecords.EMPTY;
    private AspaStatus.State state = AspaStatus.State.MISSING;

    /** The Unix time at which {@link #records} must be computed again. */
    private long nextChangeSeconds = Long.MAX_VALUE;

    /** The Unix time for which they were computed. A clock that is corrected may return to before it. */
    private long publishedSeconds;

    /**
     * Reads a file before it returns, and a URL in the background.
     *
     * @param listener receives the records in use whenever they change
     */
    public AspaSource(
            AspaSettings settings, Function<String, Path> pathResolver, Clock clock, Consumer<AspaRecords> listener) {
        this.settings = settings;
        this.clock = clock;
        this.listener = listener;
        file = HttpUrls.hasHttpScheme(settings.source()) ? null : pathResolver.apply(settings.source());
        if (file == null) {
            executor.execute(this::refreshSource);
        } else {
            refreshSource();
        }
        executor.scheduleWithFixedDelay(TaskGuard.guardTask(this::expireRecords), 1, 1, TimeUnit.SECONDS);
    }

    private void refreshSource() {
        long delaySeconds = settings.refreshSeconds();
        try {
            if (file == null) {
                refreshUrl();
            } else {
                refreshFile(file);
            }
            failureCount = 0;
        } catch (NoSuchFileException e) {
            fileVersion = List.of();
            setSnapshot(null, "no such file: " + file);
        } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
            setError(e instanceof BadInputException ? String.valueOf(e.getMessage()) : e.toString());
            delaySeconds = computeRetrySeconds(settings.refreshSeconds(), file == null ? ++failureCount : 1);
        }
        if (!executor.isShutdown()) {
            executor.schedule(this::refreshSource, delaySeconds, TimeUnit.SECONDS);
        }
    }

    /** The delay doubles with each consecutive failure. */
    static long computeRetrySeconds(int refreshSeconds, int failureCount) {
        long firstSeconds = Math.min(refreshSeconds, FIRST_RETRY_SECONDS);
        return Math.min(
                firstSeconds << Math.min(failureCount - 1, Integer.SIZE), Math.max(refreshSeconds, MAX_RETRY_SECONDS));
    }

    private void refreshFile(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        List<Object> version = Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
        if (!version.equals(fileVersion)) {
            try (InputStream input = Files.newInputStream(path)) {
                fileVersion = version;
                setSnapshot(
                        createSnapshot(
                                readDocument(input),
                                attributes.lastModifiedTime().toInstant()),
                        null);
            } catch (IOException e) {
                // The same version may be readable at the next attempt.
                fileVersion = List.of();
                throw e;
            }
        }
    }

    private void refreshUrl() throws IOException {
        HttpGet request = new HttpGet(HttpUrls.parse("source", settings.source()));
        request.setHeader("Accept", "application/json");
        request.setHeader("Accept-Encoding", "gzip");
        if (!isTimestampDue()) {
            lastDownload.conditions().forEach(request::setHeader);
        }
        // Closing the client aborts the connection. Closing the response would read the rest of its body.
        try (CloseableHttpClient client = OutboundHttp.createBuilder(TIMEOUT)
                .setRedirectStrategy(new CheckedRedirects())
                .build()) {
            ClassicHttpResponse response = client.executeOpen(null, request, null);
            if (response.getCode() == HttpStatus.SC_OK) {
                lastDownload = readDownload(response);
            } else if (response.getCode() != HttpStatus.SC_NOT_MODIFIED) {
                throw new BadInputException("the validator responded with HTTP status " + response.getCode());
            }
        }
        AspaJson.Document document = lastDownload.document();
        if (document == null) {
            throw new BadInputException(AspaJson.NO_RECORDS_MESSAGE);
        }
        long modifiedMillis = lastDownload.modifiedMillis();
        setSnapshot(
                createSnapshot(
                        document, Instant.ofEpochMilli(modifiedMillis == 0 ? clock.getWallMillis() : modifiedMillis)),
                null);
    }

    /** A validator's tag may stay the same while its timestamp advances, which only a full download shows. */
    private boolean isTimestampDue() {
        Long ageSeconds = getStatus().ageSeconds();
        return lastDownload.document() != null
                && ageSeconds != null
                && ageSeconds + settings.refreshSeconds() >= settings.maxAgeSeconds() / 2;
    }

    /** Throws unless the body is complete JSON, so that no tag is cached with a part of its document. */
    private Download readDownload(ClassicHttpResponse response) throws IOException {
        Map<String, String> conditions = new HashMap<>();
        if (response.containsHeader("ETag")) {
            conditions.put("If-None-Match", response.getFirstHeader("ETag").getValue());
        }
        Instant modified = DateUtils.parseStandardDate(response, "Last-Modified");
        // The document can change again within the second of its modification.
        if (modified != null && !modified.equals(DateUtils.parseStandardDate(response, "Date"))) {
            conditions.put(
                    "If-Modified-Since",
                    response.getFirstHeader("Last-Modified").getValue());
        }
        InputStream body = new ResponseBody(response.getEntity().getContent(), clock);
        AspaJson.Document document = AspaJson.findDocument(TextLines.createReader(body));
        return new Download(conditions, modified == null ? 0 : modified.toEpochMilli(), document);
    }

    private static AspaJson.Document readDocument(InputStream input) throws IOException {
        return AspaJson.readDocument(TextLines.createReader(input));
    }

    private static Snapshot createSnapshot(AspaJson.Document document, Instant defaultTime) {
        if (document.attestationsByCustomer().isEmpty()) {
            throw new BadInputException("the list of ASPA records is empty; check that the validator processes ASPA");
        }
        return new Snapshot(
                document,
                Objects.requireNonNullElse(document.generated(), defaultTime).getEpochSecond());
    }

    private synchronized void setSnapshot(@Nullable Snapshot newSnapshot, @Nullable String newError) {
        snapshot = newSnapshot;
        setError(newError);
        publishRecords();
    }

    private synchronized void setError(@Nullable String newError) {
        if (newError != null && !newError.equals(error)) {
            LOG.warn("Cannot refresh the ASPA records: {}", newError);
        }
        error = newError;
    }

    private synchronized void expireRecords() {
        long nowSeconds = getNowSeconds();
        if (nowSeconds >= nextChangeSeconds || nowSeconds < publishedSeconds) {
            publishRecords();
        }
    }

    private void publishRecords() {
        long nowSeconds = getNowSeconds();
        Map<Integer, int[]> providersByCustomer = Map.of();
        publishedSeconds = nowSeconds;
        nextChangeSeconds = Long.MAX_VALUE;
        if (snapshot == null) {
            state = AspaStatus.State.MISSING;
        } else if (nowSeconds - snapshot.generatedSeconds() >= settings.maxAgeSeconds()) {
            state = AspaStatus.State.STALE;
        } else {
            state = AspaStatus.State.CURRENT;
            providersByCustomer = snapshot.document().computeProviders(nowSeconds);
            nextChangeSeconds = Math.min(
                    snapshot.generatedSeconds() + settings.maxAgeSeconds(),
                    snapshot.document().findNextExpiry(nowSeconds));
        }
        AspaRecords newRecords = AspaRecords.of(providersByCustomer);
        if (newRecords.findChangedCustomers(records).length > 0) {
            records = newRecords;
            listener.accept(newRecords);
        }
    }

    private long getNowSeconds() {
        return clock.getWallMillis() / 1000;
    }

    public synchronized AspaStatus getStatus() {
        Long ageSeconds = snapshot == null ? null : Math.max(0, getNowSeconds() - snapshot.generatedSeconds());
        return new AspaStatus(state, records.getSize(), ageSeconds, error);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
