package org.hopproof.formats.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.formats.text.SkippedInput;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/** Rewrites the routes in the JSON of Junos, EOS and pmacct as updates. Stateless. */
final class VendorJson {
    private static final Pattern DESTINATION = Pattern.compile(RouteListingText.DESTINATION);
    private static final Pattern JUNOS_PATH = Pattern.compile("(?s)\\s*(?:.*Merged\\[\\d+]:|AS path:)?([^\\n]*).*");

    private VendorJson() {}

    /** Returns whether {@code value} is a record of one of these formats. */
    static boolean addRoutes(JsonNode value, @Nullable String outerPrefix, RouteQueue routes) {
        if (value.has("rt-destination")) {
            addJunosRoutes(value, routes);
        } else if (value.has("asPathEntry")) {
            addEosRoute(value, outerPrefix, routes);
        } else if (isPmacctRoute(value)) {
            addPmacctRoute(value, routes);
        } else if (value.path("event_type").asText().matches("(?:log|dump)(?:_init|_close)?")
                && !value.has("as_path")) {
            routes.skipped.countItem(SkippedInput.SESSION_EVENTS);
        } else {
            return false;
        }
        return true;
    }

    static boolean isPmacctRoute(JsonNode value) {
        return value.hasNonNull("ip_prefix") && !value.hasNonNull("prefix");
    }

    private static void addJunosRoutes(JsonNode destination, RouteQueue routes) {
        String length = destination.at("/rt-prefix-length/0/data").asText();
        String address = destination.at("/rt-destination/0/data").asText();
        Matcher prefix = DESTINATION.matcher(address.contains("/") ? address : address + "/" + length);
        boolean isIpPrefix = prefix.matches();
        for (JsonNode entry : destination.path("rt-entry")) {
            JsonNode path = entry.at("/as-path/0/data");
            if (!isIpPrefix) {
                routes.skipped.countItem(SkippedInput.OTHER_FAMILIES);
            } else if (path.isTextual()) {
                ObjectNode update = createUpdate(
                        prefix.group(1), JUNOS_PATH.matcher(path.asText()).replaceFirst("$1"));
                ArrayNode communities = update.putArray("large_communities");
                entry.path("communities").findValuesAsText("data").stream()
                        .filter(community -> community.startsWith("large:"))
                        .forEach(community -> communities.add(community.substring("large:".length())));
                JsonRoutes.addUpdate(update, routes);
            } else if (entry.at("/protocol-name/0/data").asText("BGP").equals("BGP")) {
                routes.addError("the route of " + prefix.group(1) + " has no as-path");
            } else {
                routes.skipped.countItem("routes of other protocols");
            }
        }
    }

    private static void addEosRoute(JsonNode route, @Nullable String prefix, RouteQueue routes) {
        if (prefix == null) {
            routes.skipped.countItem(SkippedInput.OTHER_FAMILIES);
            return;
        }
        ObjectNode update = createUpdate(prefix, route.at("/asPathEntry/asPath").asText(""));
        update.set("large_communities", route.findValue("largeCommunityList"));
        JsonRoutes.addUpdate(update, routes);
    }

    private static void addPmacctRoute(JsonNode route, RouteQueue routes) {
        if (route.path("safi").asInt(1) != 1) {
            routes.skipped.countItem(SkippedInput.OTHER_FAMILIES);
        } else if (route.path("is_out").asInt() != 0) {
            routes.skipped.countItem(SkippedInput.SENT_MESSAGES);
        } else if (route.path("log_type").asText().matches("withdraw|delete")) {
            routes.skipped.countItem(SkippedInput.WITHDRAWALS);
        } else {
            ObjectNode update = createUpdate(route.get("ip_prefix").asText(), joinValues(route.path("as_path")));
            update.set("peer_asn", route.get("peer_asn"));
            ArrayNode communities = update.putArray("large_communities");
            Pattern.compile(" +")
                    .splitAsStream(joinValues(route.path("lcomms")))
                    .filter(text -> !text.isEmpty())
                    .forEach(communities::add);
            JsonRoutes.addUpdate(update, routes).recorder = InputRecord.Recorder.VERIFIER;
        }
    }

    /** pmacct writes a list as one string or, by an option, as an array. */
    private static String joinValues(JsonNode list) {
        return list.isArray()
                ? String.join(
                        " ",
                        list.valueStream()
                                .map(value -> value.isValueNode() ? value.asText() : "{}")
                                .toList())
                : list.asText("");
    }

    private static ObjectNode createUpdate(String prefix, String path) {
        return Json.MAPPER.createObjectNode().put("prefix", prefix).put("as_path", path);
    }
}
