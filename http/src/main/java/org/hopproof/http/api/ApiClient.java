package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyJson;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Json;
import org.hopproof.net.PinnedTls;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of one network's HTTP API, always over TLS pinned to the host key. A path that starts with
 * {@code /} is taken as it is; any other is relative to {@code /v1/networks/{asn}/}. Status 400 is thrown as {@link
 * BadInputException} and any other error status as {@link ApiException}.
 *
 * <p>Thread-safe and cheap to create. Each call has its own connection, so there is nothing to close.
 */
public final class ApiClient {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final Map<Fingerprint, SslContext> TLS_CONTEXTS = new ConcurrentHashMap<>();

    /** A filter is one string, which for a leak of a full table exceeds Jackson's default of 20,000,000 characters. */
    private static final JsonFactory RESPONSE_FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build()
            .setCodec(Json.MAPPER);

    private final ClientProfile profile;
    private final Duration timeout;

    public ApiClient(ClientProfile profile) {
        this(profile, DEFAULT_TIMEOUT);
    }

    /** @param timeout the longest wait for the response head, and for each part of the body */
    public ApiClient(ClientProfile profile, Duration timeout) {
        this.profile = profile;
        this.timeout = timeout;
    }

    public ClientProfile getProfile() {
        return profile;
    }

    public <T> T get(String path, Class<T> responseType) throws IOException {
        return send(HttpMethod.GET, path, null, responseType);
    }

    public <T> T post(String path, @Nullable Object body, Class<T> responseType) throws IOException {
        return send(HttpMethod.POST, path, body, responseType);
    }

    /** Sends {@code body} as JSON and maps the response to {@code responseType}. */
    public <T> T send(HttpMethod method, String path, @Nullable Object body, Class<T> responseType) throws IOException {
        try (ClientCall call = startCall(method, path, body)) {
            return parseResponse(call.readAllBytes(), responseType);
        }
    }

    static <T> T parseResponse(byte[] body, Class<T> responseType) throws IOException {
        // A node of a later version may add fields.
        return Json.MAPPER
                .readerFor(responseType)
                .with(RESPONSE_FACTORY)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(body);
    }

    /** Opens a response that is read line by line with no timeout, such as {@code events}. The caller closes it. */
    public BufferedReader openLines(String path) throws IOException {
        ClientCall call = startCall(HttpMethod.GET, path, null);
        call.clearTimeout();
        return new BufferedReader(new InputStreamReader(call, UTF_8));
    }

    /** Sends updates in JSON Lines and returns the stream of their result lines. The caller closes it. */
    public InputStream postBatch(byte[] updateLines) throws IOException {
        return startCall(HttpMethod.POST, "batch", updateLines);
    }

    public Policy getPolicy() throws IOException {
        return PolicyJson.read(get("policy", JsonNode.class));
    }

    /**
     * Applies {@code change} atomically and returns the epoch once the log has acknowledged it. The change is forced, since
     * labs drop providers whose routes are in use.
     */
    public int changePolicy(PolicyChange change) throws IOException {
        return sendPolicyChange(change, false, true).path("epoch").asInt();
    }

    /** Applies {@code change}, or with {@code isDryRun} only evaluates it, and returns the node's report. */
    public JsonNode sendPolicyChange(PolicyChange change, boolean isDryRun) throws IOException {
        return sendPolicyChange(change, isDryRun, false);
    }

    /** @param isForced whether to apply a change that the node would otherwise refuse with status 409 */
    public JsonNode sendPolicyChange(PolicyChange change, boolean isDryRun, boolean isForced) throws IOException {
        return send(
                HttpMethod.PATCH, "policy?dry_run=" + isDryRun + "&force=" + isForced, change.toJson(), JsonNode.class);
    }

    /** Returns readiness, the log's state and the counters of the whole host. */
    public HostStatus getHostStatus() throws IOException {
        return get("/status", HostStatus.class);
    }

    public NetworkStatus getNetworkStatus() throws IOException {
        return get("status", NetworkStatus.class);
    }

    private ClientCall startCall(HttpMethod method, String path, @Nullable Object body) throws IOException {
        SslContext tls = TLS_CONTEXTS.computeIfAbsent(
                profile.hostFingerprint(), pinned -> PinnedTls.createClientContext(null, pinned::equals));
        byte[] content =
                body == null ? new byte[0] : body instanceof byte[] raw ? raw : Json.MAPPER.writeValueAsBytes(body);
        ClientCall call = new ClientCall(
                profile.httpAddress(), tls, createRequest(method, path, content.length), content, timeout);
        try {
            HttpResponseStatus status = call.readStatus();
            if (status.equals(HttpResponseStatus.OK)) {
                return call;
            }
            JsonNode error = Json.MAPPER.readTree(call.readAllBytes());
            String message = error.path("error").asText("HTTP status " + status);
            if (status.equals(HttpResponseStatus.BAD_REQUEST)) {
                throw new BadInputException(message);
            }
            throw new ApiException(status, message, error);
        } catch (IOException | RuntimeException e) {
            call.close();
            throw e;
        }
    }

    private HttpRequest createRequest(HttpMethod method, String path, int contentLength) {
        String uri = path.startsWith("/") ? path : "/v1/networks/" + Asn.toLong(profile.asn()) + "/" + path;
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, uri);
        request.headers()
                .set(HttpHeaderNames.HOST, HttpSettings.HOST_KEY_SERVER_NAME)
                .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + profile.credential())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, contentLength);
        return request;
    }
}
