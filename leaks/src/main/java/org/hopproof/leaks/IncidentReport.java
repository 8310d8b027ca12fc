package org.hopproof.leaks;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An incident as the API returns it and the history stores it. Times are in RFC 3339 form.
 *
 * @param verifier the network whose routers received the routes
 * @param leaker the sender of the leaking link; 0, like {@code receiver}, for the leaks past the limit of incidents
 * @param end null until the incident has ended, or the node has stopped waiting for a client in the state {@code unknown}
 * @param state null only in a stored incident that lacks it
 * @param leakHeld whether one of the routes is only held
 * @param prefixCount the distinct prefixes that leak now
 * @param neighbors the verifier's neighbors that have sent a route of the incident
 */
public record IncidentReport(
        long id,
        long verifier,
        long leaker,
        long receiver,
        String start,
        @Nullable String end,
        @Nullable IncidentState state,
        boolean leakHeld,
        int prefixCount,
        int peakPrefixCount,
        int routeCount,
        List<Long> neighbors,
        Example example) {
    /**
     * One route of the incident, with its proof.
     *
     * @param route the prefix, the AS path and the role, as in an update
     * @param isLeakerCertain false if another network of this path may have caused the leak
     * @param possiblyIncompletePolicies the networks that may have caused it by omitting a provider
     * @param evidence the two hops, with their citations, that prove the leak
     */
    public record Example(
            JsonNode route,
            String explanation,
            boolean isLeakerCertain,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> possiblyIncompletePolicies,
            List<JsonNode> evidence) {
        public Example {
            possiblyIncompletePolicies = Objects.requireNonNullElse(possiblyIncompletePolicies, List.of());
        }
    }
}
