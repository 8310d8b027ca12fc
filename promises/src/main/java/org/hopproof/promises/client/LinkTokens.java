package org.hopproof.promises.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The large communities that the routers on a path would attach. */
final class LinkTokens {
    private record Key(int asn, int neighbor, String field) {}

    private final Map<Key, List<Integer>> communities = new ConcurrentHashMap<>();

    /** Takes the body of {@code GET tokens}. */
    void addTokens(JsonNode response) {
        for (JsonNode link : response.path("links")) {
            link.properties().stream()
                    .filter(field -> field.getKey().endsWith("_community"))
                    .forEach(field -> communities.put(
                            new Key(
                                    response.path("asn").asInt(),
                                    link.path("neighbor").asInt(),
                                    field.getKey()),
                            Arrays.stream(field.getValue().asText().split(":"))
                                    .map(Integer::parseUnsignedInt)
                                    .toList()));
        }
    }

    /** Without the second half, a token opens no sealed answer. */
    List<Integer> getFirstHalf(int asn, int neighbor) {
        return communities.getOrDefault(new Key(asn, neighbor, "export_community"), List.of());
    }

    List<Integer> getCommunities(List<Integer> path) {
        List<Integer> result = new ArrayList<>();
        for (int i = 1; i < path.size(); i++) {
            for (String suffix : List.of("_community", "_second_community")) {
                result.addAll(
                        communities.getOrDefault(new Key(path.get(i - 1), path.get(i), "export" + suffix), List.of()));
                result.addAll(
                        communities.getOrDefault(new Key(path.get(i), path.get(i - 1), "import" + suffix), List.of()));
            }
        }
        return result;
    }
}
