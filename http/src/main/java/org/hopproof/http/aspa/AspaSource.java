package org.hopproof.http.aspa;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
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
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.AspaJson;
import org.hopproof.net.Clock;
import org.hopproof.net.HttpUrls;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the ASPA records in a validator's JSON output. A document is used whole or not at all. After a failed refresh
 * the last one stays in use until it is stale; a file that is removed takes its records with it. Thread-safe.
 */
public final class AspaSource implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AspaSource.class);
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int MAX_RETRY_SECONDS = 10;

    /** @param generatedSeconds the Unix time that the document states, or else that of its file or its download */
    private record Snapshot(AspaJson.Document document, long generatedSeconds) {}

    /** One thread refreshes, and the other expires records even while a download hangs. */
    private final ScheduledExecutorService executor =
            Executors.newScheduledThreadPool(2, new DefaultThreadFactory("aspa", true));

    private final AspaSettings settings;
    private final @Nullable Path file;
    private final Clock clock;
    private final Consumer<AspaRecords> listener;

    /** Identifies the version of the file that was parsed last. Used only by the refresh. */
    private List<Object> fileVersion = List.of();

    private @Nullable Snapshot snapshot;
    private @Nullable String error;
    private AspaRecords records = AspaRecords.EMPTY;
    private AspaStatus.State state = AspaStatus.State.MISSING;

    /** The Unix time at which {@link #records} must be computed again. */
    private long nextChangeSeconds = Long.MAX_VALUE;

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
        executor.scheduleWithFixedDelay(this::expireRecords, 1, 1, TimeUnit.SECONDS);
    }

    private void refreshSource() {
        int delaySeconds = settings.refreshSeconds();
        try {
            if (file == null) {
                setSnapshot(downloadDocument(), null);
            } else {
                refreshFile(file);
            }
        } catch (NoSuchFileException e) {
            fileVersion = List.of();
            setSnapshot(null, "no such file: " + file);
        } catch (IOException | RuntimeException e) {
            setError(e instanceof BadInputException ? String.valueOf(e.getMessage()) : e.toString());
            delaySeconds = Math.min(delaySeconds, MAX_RETRY_SECONDS);
        }
        if (!executor.isShutdown()) {
            executor.schedule(this::refreshSource, delaySeconds, TimeUnit.SECONDS);
        }
    }

    private void refreshFile(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        List<Object> version = Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
        if (!version.equals(fileVersion)) {
            try (InputStream input = Files.newInputStream(path)) {
                fileVersion = version;
                setSnapshot(readSnapshot(input, attributes.lastModifiedTime().toInstant()), null);
            }
        }
    }

    /** The JDK's newer HTTP client has no timeout for a body that stalls. */
    private Snapshot downloadDocument() throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                HttpUrls.parse("source", settings.source()).toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setRequestProperty("Accept", "application/json");
        connection.setRequestProperty("Accept-Encoding", "gzip");
        try {
            if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                throw new BadInputException("the validator responded with HTTP status " + connection.getResponseCode());
            }
            long modifiedMillis = connection.getHeaderFieldDate("Last-Modified", clock.getWallMillis());
            return readSnapshot(connection.getInputStream(), Instant.ofEpochMilli(modifiedMillis));
        } finally {
            connection.disconnect();
        }
    }

    private static Snapshot readSnapshot(InputStream input, Instant defaultTime) throws IOException {
        AspaJson.Document document = AspaJson.readDocument(TextLines.createReader(input));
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
        if (getNowSeconds() >= nextChangeSeconds) {
            publishRecords();
        }
    }

    private void publishRecords() {
        long nowSeconds = getNowSeconds();
        Map<Integer, int[]> providersByCustomer = new HashMap<>();
        nextChangeSeconds = Long.MAX_VALUE;
        if (snapshot == null) {
            state = AspaStatus.State.MISSING;
        } else if (nowSeconds - snapshot.generatedSeconds() >= settings.maxAgeSeconds()) {
            state = AspaStatus.State.STALE;
        } else {
            state = AspaStatus.State.CURRENT;
            nextChangeSeconds = snapshot.generatedSeconds() + settings.maxAgeSeconds();
            snapshot.document().attestationsByCustomer().forEach((customer, attestation) -> {
                if (attestation.expirySeconds() > nowSeconds) {
                    providersByCustomer.put(customer, attestation.providers());
                    nextChangeSeconds = Math.min(nextChangeSeconds, attestation.expirySeconds());
                }
            });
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
