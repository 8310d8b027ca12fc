package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Json;

/** The policy file that operators edit: TOML with comments, one JSON object, or JSON Lines or an array with many networks. */
public final class PolicyFile {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_ASNS_PER_LINE = 8;
    private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^\\h*(?:#|//|```).*");

    /** An object, or an array unless it is the header of a TOML table, after an optional block comment. */
    private static final Pattern JSON_START = Pattern.compile("(?s)\\s*+(?:/\\*.*?\\*/\\s*+)*+(?:\\{|\\[\\s*+[{/#])");

    private PolicyFile() {}

    /**
     * Returns the lists that {@code text} gives for {@code owner}; a list that it omits is left unchanged.
     *
     * @throws BadInputException naming the line or the field; the caller adds the file name
     */
    public static PolicyChange parse(String text, int owner) throws IOException {
        JsonNode object;
        String uncommented = COMMENT_LINE.matcher(text).replaceAll("");
        try {
            object = JSON_START.matcher(uncommented).lookingAt()
                    ? selectJsonObject(uncommented, owner)
                    : Json.TOML.readTree(uncommented);
        } catch (JacksonException e) {
            throw new BadInputException(
                    Json.describeError(e, text) + "; expected lists such as providers = [64501, \"AS64502\"]", e);
        }
        JsonNode version = object instanceof ObjectNode fields ? fields.remove("version") : null;
        if (version != null && version.asInt() != FORMAT_VERSION) {
            throw new BadInputException("version " + version + " is not " + FORMAT_VERSION);
        }
        PolicyChange change = PolicyChange.read(object, owner);
        if (change.isEmpty()) {
            throw new BadInputException("none of providers, peers and customers is given");
        }
        return change;
    }

    private static JsonNode selectJsonObject(String text, int owner) throws IOException {
        List<JsonNode> objects = new ArrayList<>();
        JsonObjects.parseObjects(text, objects::add);
        if (objects.size() == 1) {
            return objects.get(0);
        }
        objects.removeIf(object -> JsonValues.readAsn("asn", object.path("asn")) != owner);
        if (objects.size() != 1) {
            throw new BadInputException("expected one policy for " + Asn.format(owner) + ", found " + objects.size());
        }
        return objects.get(0);
    }

    /** Returns the TOML form, which {@link #parse} reads back. */
    public static String format(Policy policy) {
        StringBuilder text = new StringBuilder();
        text.append("version = ").append(FORMAT_VERSION).append('\n');
        text.append("asn = ").append(Asn.toLong(policy.asn())).append('\n');
        for (PolicyList list : PolicyList.values()) {
            text.append("\n# ").append(describeList(list)).append('\n');
            text.append(list.getFieldName()).append(" = [");
            JsonNode asns = JsonValues.toSortedArray(list.getAsns(policy));
            boolean isWrapped = asns.size() > MAX_ASNS_PER_LINE;
            for (int index = 0; index < asns.size(); index++) {
                text.append(index == 0 ? "" : ",");
                text.append(isWrapped && index % MAX_ASNS_PER_LINE == 0 ? "\n  " : index == 0 ? "" : " ");
                text.append(asns.get(index).longValue());
            }
            text.append(isWrapped ? ",\n]\n" : "]\n");
        }
        return text.toString();
    }

    /** Returns the TOML form of a policy from the HTTP API. */
    public static String formatResponse(JsonNode policy) {
        return format(PolicyJson.read(policy));
    }

    private static String describeList(PolicyList list) {
        return switch (list) {
            case PROVIDERS -> "Transit providers, including standby ones and non-transparent route servers.";
            case PEERS -> "Lateral peers, including the clients of transparent route servers.";
            case CUSTOMERS -> "Not committed. Questions about a listed customer cost no privacy budget.";
        };
    }
}
