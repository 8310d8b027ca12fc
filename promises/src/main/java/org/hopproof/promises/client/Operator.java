package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Topology;
import org.jspecify.annotations.Nullable;

/** An operator's HTTP requests to one host. No change is ever sent twice. */
final class Operator {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String LIMIT_FIELD = "max_unrouted_prefixes";

    /** Longer than the 20 s for which a host waits for an acknowledgement. */
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(25);

    /** {@code status} is 0 if no response arrived. */
    record Response(int status, JsonNode body) {}

    private final Profile profile;
    private final Consumer<Event> history;
    private final Duration readTimeout;
    private final HttpClient client;
    private volatile boolean isConnectionRefused;

    Operator(Profile profile, Duration readTimeout, Consumer<Event> history) {
        this.readTimeout = readTimeout;
        this.profile = profile;
        this.history = history;
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(profile.tls())
                .connectTimeout(readTimeout)
                .build();
    }

    boolean isConnectionRefused() {
        return isConnectionRefused;
    }

    Event.Host getHost() {
        return profile.host();
    }

    Response sendRequest(String method, String path, @Nullable Map<String, ?> body) throws InterruptedException {
        return sendRequest(method, path, body, profile.credential());
    }

    private Response sendRequest(String method, String path, @Nullable Map<String, ?> body, String credential)
            throws InterruptedException {
        String address = profile.httpAddress().getAddress().getHostAddress() + ":"
                + profile.httpAddress().getPort();
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        "https://" + address + "/v1/networks/" + profile.host().asn() + "/" + path))
                .header("Authorization", "Bearer " + credential)
                .header("Content-Type", "application/json")
                .timeout(method.equals("GET") ? readTimeout : CHANGE_TIMEOUT)
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(
                                        JSON.valueToTree(body).toString()))
                .build();
        try {
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            isConnectionRefused = false;
            return new Response(response.statusCode(), JSON.readTree(response.body()));
        } catch (IOException e) {
            isConnectionRefused = e instanceof ConnectException;
            return new Response(
                    0, JSON.createObjectNode().put("error", e.getClass().getSimpleName()));
        }
    }

    /** Sends the change that {@link Event.Change} describes, and returns whether it was acknowledged. */
    boolean changePolicy(int marker, @Nullable Set<Integer> providers) throws InterruptedException {
        Map<String, Object> body = new HashMap<>(Map.of("add_customers", List.of(marker + 1)));
        if (providers != null) {
            body.put("providers", providers);
            body.put("add_peers", List.of(marker));
        }
        long sentMs = getTimeMs();
        Response response = sendRequest("PATCH", "policy?force=true", body);
        JsonNode report = response.body();
        history.accept(new Event.Change(
                profile.host(),
                marker,
                providers,
                sentMs,
                getTimeMs(),
                response.status(),
                report.path("epoch").asInt(),
                report.path("error").asText()));
        return response.status() == 200;
    }

    boolean readPolicy() throws InterruptedException {
        long sentMs = getTimeMs();
        Response response = sendRequest("GET", "policy", null);
        JsonNode policy = response.body();
        if (response.status() == 200) {
            history.accept(new Event.PolicyRead(
                    profile.host(),
                    sentMs,
                    getTimeMs(),
                    policy.path("epoch").asInt(),
                    toAsns(policy.path("providers")),
                    toAsns(policy.path("peers")),
                    toAsns(policy.path("customers"))));
        }
        return response.status() == 200;
    }

    void readBudget() throws InterruptedException {
        long sentMs = getTimeMs();
        Response response = sendRequest("GET", "budget", null);
        if (response.status() == 200) {
            List<Integer> subjects = new ArrayList<>();
            for (JsonNode querier : response.body().path("queriers")) {
                querier.path("subjects").forEach(subject -> subjects.add(subject.asInt()));
            }
            history.accept(new Event.BudgetRead(
                    profile.host(),
                    sentMs,
                    getTimeMs(),
                    subjects,
                    response.body().path("spent_guess_count").asInt()));
        }
    }

    void readReports() throws InterruptedException {
        long sentMs = getTimeMs();
        Response response = sendRequest("GET", "reports", null);
        if (response.status() == 200) {
            List<Event.MemberReport> reports = new ArrayList<>();
            for (JsonNode report : response.body().path("reports")) {
                reports.add(new Event.MemberReport(
                        report.path("kind").asText(),
                        report.path("sender").asInt(),
                        report.path("accused").asInt(),
                        report.path("prefix").textValue()));
            }
            history.accept(new Event.ReportRead(profile.host(), sentMs, getTimeMs(), reports));
        }
    }

    void changeLimit(int limit) throws InterruptedException {
        long sentMs = getTimeMs();
        Response response = sendRequest("PUT", "enforcement/limit", Map.of(LIMIT_FIELD, limit));
        history.accept(new Event.LimitChange(profile.host(), sentMs, getTimeMs(), limit, response.status() == 200));
    }

    void readLimit() throws InterruptedException {
        long sentMs = getTimeMs();
        Response response = sendRequest("GET", "enforcement", null);
        if (response.status() == 200) {
            history.accept(new Event.LimitRead(
                    profile.host(),
                    sentMs,
                    getTimeMs(),
                    response.body().path(LIMIT_FIELD).asInt()));
        }
    }

    boolean useFirstRouterCredential() throws InterruptedException {
        long sentMs = getTimeMs();
        boolean accepted = sendRequest("GET", "leaks?limit=1", null, profile.routerCredential())
                                .status()
                        == 200
                || sendRequest("GET", "verify?path=" + Topology.PROBE_SUBJECT, null, profile.routerCredential())
                        .body()
                        .path("verdict")
                        .asText()
                        .equals("valid");
        history.accept(new Event.CredentialUse(profile.host(), sentMs, getTimeMs(), accepted));
        return accepted;
    }

    /** Omits the hidden customers, which never change. */
    private static Set<Integer> toAsns(JsonNode array) {
        Set<Integer> asns = new TreeSet<>();
        array.forEach(asn -> asns.add(asn.asInt()));
        asns.removeIf(Topology::isHiddenCustomer);
        return asns;
    }
}
