package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.hopproof.formats.text.PolicyFile;

/** A policy suggestion as a policy file whose comments explain it. */
final class SuggestionText {
    private SuggestionText() {}

    static String format(JsonNode suggestion) {
        List<String> comments = new ArrayList<>();
        comments.add("Suggested policy of AS" + suggestion.path("policy").path("asn") + ", from the routes of "
                + suggestion.path("neighbors").size() + " neighbors. It is secret.");
        comments.add("Review it, then apply it with 'hopproof policy set FILE'.");
        suggestion
                .path("changes")
                .forEachEntry((name, asns) ->
                        comments.add(name.replace("_", ": ") + " " + RoutesCommand.joinAsns(asns, "AS")));
        for (JsonNode neighbor : suggestion.path("neighbors")) {
            if (neighbor.path("roles").isEmpty()
                    && neighbor.path("relation").asText().equals("none")) {
                comments.add("AS" + neighbor.path("asn") + " sends " + neighbor.path("route_count")
                        + " routes, but no router states its role; add it to one of the lists.");
            } else if (neighbor.path("relation").asText().equals("provider")
                    && !neighbor.path("roles").isEmpty()
                    && neighbor.path("roles")
                            .valueStream()
                            .noneMatch(role -> role.asText().equals("provider"))) {
                comments.add("AS" + neighbor.path("asn") + " stays a provider, although its routes have only the roles "
                        + neighbor.path("roles") + "; remove it if it no longer provides transit.");
            }
        }
        if (!suggestion.path("absent_neighbors").isEmpty()) {
            comments.add("Kept, although no router holds a route from them: "
                    + RoutesCommand.joinAsns(suggestion.path("absent_neighbors"), "AS"));
        }
        return comments.stream().map(comment -> "# " + comment + "\n").collect(Collectors.joining())
                + PolicyFile.formatResponse(suggestion.path("policy"));
    }
}
