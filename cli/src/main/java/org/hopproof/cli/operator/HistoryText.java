package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.formats.text.PolicyList;

/** The text of {@code policy history}. */
final class HistoryText {
    private HistoryText() {}

    /** {@code versions} is newest first. The oldest one shows only the sizes of its lists. */
    static String format(JsonNode versions) {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < versions.size(); index++) {
            JsonNode version = versions.get(index);
            lines.add("version " + version.path("version") + "  "
                    + version.path("changed").asText("imported") + (index == 0 ? "  (current)" : ""));
            for (PolicyList list : PolicyList.values()) {
                String name = list.getFieldName();
                String text = versions.has(index + 1)
                        ? joinMissing(
                                        version.path(name),
                                        versions.get(index + 1).path(name),
                                        " +")
                                + joinMissing(versions.get(index + 1).path(name), version.path(name), " -")
                        : " " + version.path(name).size() + " in all";
                if (!text.isEmpty()) {
                    lines.add("  %-10s%s".formatted(name + ":", text));
                }
            }
        }
        return lines.isEmpty() ? "no policy is committed" : String.join("\n", lines);
    }

    /** Joins the ASNs of {@code asns} that {@code others} lacks. */
    private static String joinMissing(JsonNode asns, JsonNode others, String prefix) {
        Set<Long> excluded = others.valueStream().map(JsonNode::asLong).collect(Collectors.toSet());
        return asns.valueStream()
                .filter(asn -> !excluded.contains(asn.asLong()))
                .map(asn -> prefix + asn)
                .collect(Collectors.joining());
    }
}
