package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.Reader;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** Reads an exchange's member list in the IX-F Member Export schema. */
public final class IxfMemberList {
    /** The schema leaves a connection's state free, and optional. */
    private static final Set<String> ACTIVE_STATES = Set.of("", "active", "connected", "operational");

    /** Schemas 0.4 to 0.6 give the route server a type of its own. */
    private static final Set<String> EXCHANGE_MEMBER_TYPES = Set.of("ixp", "routeserver");

    private IxfMemberList() {}

    /**
     * Returns the other members that use the route server of an exchange at which {@code owner} uses it too. {@code input} may
     * have several exports, each with its own {@code ixp_id} values.
     */
    public static int[] readRouteServerPeers(Reader input, int owner) throws IOException {
        IntStream.Builder peers = IntStream.builder();
        try (JsonParser parser = JsonObjects.COMMENTED_READER.createParser(input)) {
            do {
                JsonNode document = parser.readValueAsTree();
                listPeers(document == null ? null : document.get("member_list"), owner)
                        .forEach(peers);
            } while (parser.nextToken() != null);
        } catch (JacksonException e) {
            throw new BadInputException(Json.describeError(e), e);
        }
        return peers.build().distinct().toArray();
    }

    private static IntStream listPeers(@Nullable JsonNode members, int owner) {
        if (members == null || !members.isArray()) {
            throw new BadInputException("expected an IX-F member export: a JSON object with member_list");
        }
        Map<Integer, Set<String>> exchangesByAsn = new HashMap<>();
        for (JsonNode member : streamObjects("member_list", members).toList()) {
            Set<String> exchanges = listExchanges(member);
            if (!exchanges.isEmpty()) {
                exchangesByAsn
                        .computeIfAbsent(JsonValues.readAsn("asnum", member.path("asnum")), asn -> new HashSet<>())
                        .addAll(exchanges);
            }
        }
        Set<String> ownExchanges = exchangesByAsn.remove(owner);
        if (ownExchanges == null) {
            throw new BadInputException(
                    "member_list has no active connection of " + Asn.format(owner) + " with routeserver true");
        }
        return exchangesByAsn.entrySet().stream()
                .filter(entry -> entry.getKey() != 0 && !Collections.disjoint(entry.getValue(), ownExchanges))
                .mapToInt(Map.Entry::getKey);
    }

    /** Returns the {@code ixp_id} of each active connection to a route server. The exchange's own services have none. */
    private static Set<String> listExchanges(JsonNode member) {
        if (EXCHANGE_MEMBER_TYPES.contains(member.path("member_type").asText())) {
            return Set.of();
        }
        return streamObjects("connection_list", member.path("connection_list"))
                .filter(connection -> ACTIVE_STATES.contains(
                        connection.path("state").asText("").toLowerCase(Locale.ROOT)))
                .filter(connection -> streamObjects("vlan_list", connection.path("vlan_list"))
                        .flatMap(vlan -> Stream.of(vlan.path("ipv4"), vlan.path("ipv6")))
                        .anyMatch(address -> address.path("routeserver").asBoolean()
                                && address.path("services").isEmpty()
                                && !hasServiceType(address.path("service_type"))))
                .map(connection -> connection.path("ixp_id").asText())
                .collect(Collectors.toSet());
    }

    /** Schema 0.7 has {@code service_type} in the place of {@code services}. */
    private static boolean hasServiceType(JsonNode serviceType) {
        return !serviceType.isEmpty() || !serviceType.asText("").isEmpty();
    }

    /** Returns the objects of an optional list. Older IXP Manager releases nest a list in another. */
    private static Stream<JsonNode> streamObjects(String field, JsonNode list) {
        if (list.isMissingNode() || list.isNull()) {
            return Stream.empty();
        }
        if (!list.isContainerNode()) {
            throw new BadInputException(
                    field + ": expected a list of objects, not " + JsonValues.abbreviate(list.toString()));
        }
        return list.valueStream()
                .flatMap(element -> element.isObject() ? Stream.of(element) : streamObjects(field, element));
    }
}
