package org.hopproof.leaks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.hopproof.core.Labels;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the due notifications of incidents, one at a time and in order. The body names no relationship and holds no
 * citation, because its receiver is often another company's service. Confined to the tracker's thread, except for the
 * getters.
 */
final class Webhook {
    static final int MAX_ATTEMPT_COUNT = 8;

    private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
    private static final ThreadFactory THREADS = new DefaultThreadFactory("webhook", true);
    private static final int MAX_DIGEST_COUNT = 1000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_RETRY_AFTER = Duration.ofHours(1);
    private static final Set<Integer> RETRYABLE_CLIENT_STATUSES = Set.of(408, 429);

    /** @param retryAfterMillis 0 if the receiver asked for no delay */
    private record Failure(String message, boolean isRetryable, long retryAfterMillis) {}

    /** @param completion follows the last attempt, and returns whether the message was still due */
    private record Delivery(Supplier<ObjectNode> body, BooleanSupplier completion) {}

    private final URI url;
    private final ScheduledExecutorService executor;
    private final Duration firstRetryDelay;
    private final Consumer<Incident> changeListener;
    private final Set<Notification> queue = new LinkedHashSet<>();

    /** At most one for each network in ten minutes arrives. They wait for the incidents, and do not survive a restart. */
    private final Queue<ObjectNode> digests = new ArrayDeque<>();

    private boolean isSending;
    private volatile long failureCount;
    private volatile @Nullable String lastError;

    /** @param changeListener receives an incident once one of its notifications is no longer due */
    Webhook(URI url, ScheduledExecutorService executor, Duration firstRetryDelay, Consumer<Incident> changeListener) {
        this.url = url;
        this.executor = executor;
        this.firstRetryDelay = firstRetryDelay;
        this.changeListener = changeListener;
    }

    void enqueueNotifications(List<Notification> notifications) {
        queue.addAll(notifications);
        sendNext();
    }

    /** Cancels the notifications of an incident that was evicted from the history. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void dropIncident(Incident incident) {
        queue.removeIf(notification -> notification.incident().id == incident.id);
        if (incident.isStartNotificationDue || incident.isEndNotificationDue) {
            failureCount++;
        }
    }

    void enqueueDigests(List<ObjectNode> bodies) {
        bodies.stream().limit(MAX_DIGEST_COUNT - digests.size()).forEach(digests::add);
        sendNext();
    }

    private void sendNext() {
        if (isSending) {
            return;
        }
        isSending = !queue.isEmpty() || !digests.isEmpty();
        if (!queue.isEmpty()) {
            Notification notification = queue.iterator().next();
            sendAttempt(new Delivery(() -> createBody(notification), () -> finishNotification(notification)), 1);
        } else if (!digests.isEmpty()) {
            ObjectNode body = digests.remove();
            sendAttempt(new Delivery(() -> body, () -> true), 1);
        }
    }

    private void sendAttempt(Delivery delivery, int attemptNumber) {
        ObjectNode body = delivery.body().get();
        HttpPost request = new HttpPost(url);
        request.setHeader("Idempotency-Key", body.path("key").asText());
        request.setEntity(new ByteArrayEntity(body.toString().getBytes(UTF_8), ContentType.create("application/json")));
        CompletableFuture.<@Nullable Failure>supplyAsync(
                        () -> sendRequest(request),
                        task -> THREADS.newThread(task).start())
                // A receiver that keeps sending its header never trips the timeout of a read.
                .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(error -> {
                    request.cancel();
                    return describeError(
                            error instanceof CompletionException ? requireNonNull(error.getCause()) : error);
                })
                .thenAcceptAsync(failure -> finishAttempt(delivery, attemptNumber, failure), executor);
    }

    private static @Nullable Failure sendRequest(HttpPost request) {
        // Closing the client aborts the connection, so the body is never read.
        try (CloseableHttpClient client =
                OutboundHttp.createBuilder(TIMEOUT).disableRedirectHandling().build()) {
            return classifyResponse(client.executeOpen(null, request, null));
        } catch (IOException e) {
            return describeError(e);
        }
    }

    /** The client's own messages quote the URL's host, and the URL is a secret. */
    private static Failure describeError(Throwable error) {
        return new Failure(
                error instanceof SSLHandshakeException
                        ? error.toString()
                        : error.getClass().getSimpleName(),
                true,
                0);
    }

    private static @Nullable Failure classifyResponse(HttpResponse response) {
        int status = response.getCode();
        if (status / 100 == 2) {
            return null;
        }
        Header retryAfter = response.getFirstHeader("Retry-After");
        return new Failure(
                "HTTP status " + status,
                status >= 500 || RETRYABLE_CLIENT_STATUSES.contains(status),
                parseRetryAfter(retryAfter == null ? "" : retryAfter.getValue(), System.currentTimeMillis()));
    }

    /** Returns the milliseconds that {@code header} asks for, as seconds or as a date; 0 if it is malformed. */
    static long parseRetryAfter(String header, long nowMillis) {
        Date date = DateFormatter.parseHttpDate(header);
        long delayMillis = header.matches("\\d{1,12}")
                ? TimeUnit.SECONDS.toMillis(Long.parseLong(header))
                : date == null ? 0 : date.toInstant().toEpochMilli() - nowMillis;
        return Math.max(0, Math.min(delayMillis, MAX_RETRY_AFTER.toMillis()));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private void finishAttempt(Delivery delivery, int attemptNumber, @Nullable Failure failure) {
        String error = failure == null ? null : failure.message();
        lastError = error;
        if (failure != null && failure.isRetryable() && attemptNumber < MAX_ATTEMPT_COUNT) {
            executor.schedule(
                    () -> sendAttempt(delivery, attemptNumber + 1),
                    failure.retryAfterMillis() > 0
                            ? failure.retryAfterMillis()
                            : firstRetryDelay.toMillis() << (attemptNumber - 1),
                    TimeUnit.MILLISECONDS);
            return;
        }
        isSending = false;
        if (delivery.completion().getAsBoolean() && error != null) {
            failureCount++;
            LOG.warn(
                    "The webhook failed {} times for {}: {}",
                    attemptNumber,
                    delivery.body().get().path("key").asText(),
                    error);
        }
        sendNext();
    }

    private boolean finishNotification(Notification notification) {
        if (!queue.remove(notification)) {
            return false;
        }
        Incident incident = notification.incident();
        incident.isStartNotificationDue = false;
        incident.isEndNotificationDue &= notification.event() != Notification.Event.INCIDENT_ENDED;
        changeListener.accept(incident);
        return true;
    }

    private static String describeEvent(Notification notification) {
        if (notification.event() == Notification.Event.INCIDENT_STARTED) {
            return "started";
        }
        return switch (notification.incident().getState()) {
            case LEAKING -> "is proven again";
            case HELD -> "stays rejected without a proof, while the log is stale,";
            case UNKNOWN -> "is no longer visible, and may continue,";
            case ENDED -> "ended";
        };
    }

    private static ObjectNode createBody(Notification notification) {
        IncidentReport report = notification.incident().createReport();
        String event = Labels.format(notification.event());
        String key = report.verifier() + "-" + report.id() + "-" + report.start() + "-" + event;
        String link = report.leaker() == 0 ? "further links" : "AS" + report.leaker() + " to AS" + report.receiver();
        String text = "Route leak %s at AS%d: %s, %d prefixes (incident %d)"
                .formatted(describeEvent(notification), report.verifier(), link, report.peakPrefixCount(), report.id());
        String alternatives = report.example().possiblyIncompletePolicies().stream()
                .map(asn -> ", or the policy of AS" + asn + " is incomplete")
                .collect(Collectors.joining());
        ObjectNode incident = Json.MAPPER.valueToTree(report);
        incident.withObjectProperty("example").retain("route", "is_leaker_certain", "possibly_incomplete_policies");
        incident.withObject("/example/route").remove("neighbor_role");
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("version", 1)
                .put("event", event)
                .put("key", notification.updateTime() == null ? key : key + "-" + notification.updateTime())
                .put("text", alternatives.isEmpty() ? text : text + ". Either that is a leak" + alternatives);
        body.set("incident", incident);
        return body;
    }

    long getFailureCount() {
        return failureCount;
    }

    @Nullable
    String getLastError() {
        return lastError;
    }
}
