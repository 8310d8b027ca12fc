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
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;

/** Reads an exchange's member list in the IX-F Member Export schema. */
public final class IxfMemberList {
    /** The schema leaves a connection's state free, and optional. */
    private static final Set<String> ACTIVE_STATES = Set.of("", "active", "connected", "operational");

    private IxfMemberList() {}

    /** Returns the other members that use the route server of an exchange at which {@code owner} uses it too. */
    public static int[] readRouteServerPeers(Reader input, int owner) throws IOException {
        JsonNode members;
        try (JsonParser parser = JsonObjects.COMMENTED_READER.createParser(input)) {
            JsonNode document = parser.readValueAsTree();
            members = document == null ? null : document.get("member_list");
        } catch (JacksonException e) {
            throw new BadInputException(Json.describeError(e), e);
        }
        if (members == null || !members.isArray()) {
            throw new BadInputException("expected an IX-F member export: a JSON object with member_list");
        }
        Map<Integer, Set<String>> exchangesByAsn = new HashMap<>();
        for (JsonNode member : members) {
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
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }

    /** Returns the {@code ixp_id} of each active connection to a route server. The exchange's own services have none. */
    private static Set<String> listExchanges(JsonNode member) {
        if (member.path("member_type").asText().equals("ixp")) {
            return Set.of();
        }
        return member.path("connection_list")
                .valueStream()
                .filter(connection -> ACTIVE_STATES.contains(
                        connection.path("state").asText("").toLowerCase(Locale.ROOT)))
                .filter(connection -> connection
                        .path("vlan_list")
                        .valueStream()
                        .flatMap(vlan -> Stream.of(vlan.path("ipv4"), vlan.path("ipv6")))
                        .anyMatch(address -> address.path("routeserver").asBoolean()
                                && address.path("services").isEmpty()))
                .map(connection -> connection.path("ixp_id").asText())
                .collect(Collectors.toSet());
    }
}
