package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.hopproof.promises.history.Event;
import org.jspecify.annotations.Nullable;

/** An operator's HTTP requests to one host. No change is ever sent twice. */
final class Operator {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Longer than the 20 s for which a host waits for an acknowledgement. */
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(25);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    /** {@code status} is 0 if no response arrived. */
    record Response(int status, JsonNode body) {}

    private final Profile profile;
    private final Consumer<Event> history;
    private final HttpClient client;

    Operator(Profile profile, Consumer<Event> history) {
        this.profile = profile;
        this.history = history;
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(profile.tls())
                .connectTimeout(READ_TIMEOUT)
                .build();
    }

    Response sendRequest(String method, String path, @Nullable Map<String, ?> body) throws InterruptedException {
        String address = profile.httpAddress().getAddress().getHostAddress() + ":"
                + profile.httpAddress().getPort();
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        "https://" + address + "/v1/networks/" + profile.host().asn() + "/" + path))
                .header("Authorization", "Bearer " + profile.credential())
                .header("Content-Type", "application/json")
                .timeout(method.equals("GET") ? READ_TIMEOUT : CHANGE_TIMEOUT)
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(
                                        JSON.valueToTree(body).toString()))
                .build();
        try {
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            return new Response(response.statusCode(), JSON.readTree(response.body()));
        } catch (IOException e) {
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
        Response response = sendRequest("PATCH", "policy", body);
        JsonNode report = response.body();
        history.accept(new Event.Change(
                profile.host(),
                marker,
                providers,
                sentMs,
                getTimeMs(),
                response.status(),
                report.path("epoch").asInt(),
                report.path("replicated").asBoolean(),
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
        Response response = sendRequest("GET", "budget", null);
        if (response.status() == 200) {
            Set<Integer> subjects = new TreeSet<>();
            response.body().path("queriers").forEach(querier -> subjects.addAll(toAsns(querier.path("subjects"))));
            history.accept(new Event.BudgetRead(profile.host(), getTimeMs(), subjects));
        }
    }

    private static Set<Integer> toAsns(JsonNode array) {
        Set<Integer> asns = new TreeSet<>();
        array.forEach(asn -> asns.add(asn.asInt()));
        return asns;
    }
}
