package org.hopproof.formats.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.text.SkippedInput;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * Finds the routes in a JSON value: updates, lists of ASNs, RIS Live messages, {@link VendorJson}, and the output of
 * bgpkit-parser, FRR, GoBGP and OpenBGPD, at any depth.
 * Each is rewritten as an update, so that {@link UpdateJson} checks all values.
 */
final class JsonRoutes {
    private static final List<String> PATH_FIELDS = List.of("as_path", "aspath", "path");
    private static final Pattern PREFIX = Pattern.compile("[\\p{XDigit}.:]+/\\d+");
    private static final int AS_PATH_TYPE = 2;
    private static final int LARGE_COMMUNITY_TYPE = 32;

    private JsonRoutes() {}

    static void addRoutes(JsonNode value, RouteQueue routes) {
        if (value.isArray() && value.path(0).isValueNode()) {
            addUpdate(Json.MAPPER.createObjectNode().set("as_path", value), routes);
        } else if (!findRoutes(value, null, routes)) {
            routes.addError("as_path is missing; expected an update, a RIS Live message, or the JSON of bgpkit-parser,"
                    + " pmacct, Junos, EOS, FRR, GoBGP or OpenBGPD");
        }
    }

    static InputRecord addUpdate(ObjectNode update, RouteQueue routes) {
        return routes.addRoute(record -> record.loadLine(UpdateJson.parseLine(update.toString())));
    }

    /** Returns whether {@code value} holds a route or an item that was counted as skipped. */
    private static boolean findRoutes(JsonNode value, @Nullable String outerPrefix, RouteQueue routes) {
        String type = value.path("type").asText();
        if (type.equals("WITHDRAW")) {
            routes.skipped.countItem(SkippedInput.WITHDRAWALS);
            return true;
        }
        if (type.startsWith("ris_") || value.has("announcements") || value.has("withdrawals")) {
            addRisMessage(value.has("data") ? value.get("data") : value, routes);
            return true;
        }
        if (VendorJson.addRoutes(value, outerPrefix, routes)) {
            return true;
        }
        String prefix = findPrefix(value, outerPrefix);
        ObjectNode update = convertRoute(value);
        if (update != null) {
            addUpdate(prefix == null ? update : update.put("prefix", prefix), routes);
            return true;
        }
        boolean hasRoute = false;
        for (Map.Entry<String, JsonNode> field : value.properties()) {
            hasRoute |= findRoutes(
                    field.getValue(), PREFIX.matcher(field.getKey()).matches() ? field.getKey() : prefix, routes);
        }
        for (int index = 0; value.isArray() && index < value.size(); index++) {
            hasRoute |= findRoutes(value.get(index), prefix, routes);
        }
        return hasRoute;
    }

    private static @Nullable String findPrefix(JsonNode value, @Nullable String outerPrefix) {
        for (JsonNode candidate : List.of(value.path("network"), value.path("prefix"), value.at("/nlri/prefix"))) {
            if (PREFIX.matcher(candidate.asText()).matches()) {
                return candidate.asText();
            }
        }
        return outerPrefix;
    }

    /** Returns null unless {@code value} is a route. */
    private static @Nullable ObjectNode convertRoute(JsonNode value) {
        if (!(value instanceof ObjectNode route)) {
            return null;
        }
        if (route.has("attrs")) {
            return convertGobgpRoute(route.get("attrs"));
        }
        for (String field : PATH_FIELDS) {
            if (route.hasNonNull(field)) {
                ObjectNode update = route.deepCopy();
                JsonNode path = route.get(field);
                update.set("as_path", path.has("string") ? path.get("string") : path);
                if (route.path("largeCommunity").has("list")) {
                    update.set("large_communities", route.at("/largeCommunity/list"));
                }
                return update;
            }
        }
        return null;
    }

    private static ObjectNode convertGobgpRoute(JsonNode attributes) {
        ObjectNode update = Json.MAPPER.createObjectNode();
        ArrayNode path = update.putArray("as_path");
        for (JsonNode attribute : attributes) {
            if (attribute.path("type").asInt() == AS_PATH_TYPE) {
                attribute.path("as_paths").forEach(segment -> appendSegment(segment, path));
            } else if (attribute.path("type").asInt() == LARGE_COMMUNITY_TYPE) {
                ArrayNode communities = update.putArray("large_communities");
                attribute.path("value").forEach(parts -> parts.forEach(communities.addArray()::add));
            }
        }
        return update;
    }

    private static void appendSegment(JsonNode segment, ArrayNode path) {
        int type = segment.path("segment_type").asInt();
        if (type == RouteDecoder.AS_SEQUENCE) {
            segment.path("asns").forEach(path::add);
        } else if (type < RouteDecoder.AS_CONFED_SEQUENCE || !path.isEmpty()) {
            path.addArray();
        }
    }

    private static void addRisMessage(JsonNode message, RouteQueue routes) {
        message.path("withdrawals").forEach(prefix -> routes.skipped.countItem(SkippedInput.WITHDRAWALS));
        if (message.path("announcements").isEmpty()
                && message.path("withdrawals").isEmpty()) {
            routes.skipped.countItem(SkippedInput.SESSION_EVENTS);
        }
        for (JsonNode announcement : message.path("announcements")) {
            for (JsonNode prefix : announcement.path("prefixes")) {
                ObjectNode update = Json.MAPPER.createObjectNode();
                update.set("prefix", prefix);
                update.set("as_path", message.get("path"));
                update.set("peer_asn", message.get("peer_asn"));
                addUpdate(update, routes).recorder = InputRecord.Recorder.COLLECTOR;
            }
        }
    }
}
