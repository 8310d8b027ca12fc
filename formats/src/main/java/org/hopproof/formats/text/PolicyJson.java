package org.hopproof.formats.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Json;

/** The JSON form of a whole policy. {@link PolicyChange} is the form for editing one. */
public final class PolicyJson {
    private PolicyJson() {}

    /** Reads a policy. {@code peers} and {@code customers} are optional; unknown fields are ignored. */
    public static Policy read(JsonNode object) {
        int asn = JsonValues.readAsn("asn", object.path("asn"));
        if (!object.hasNonNull("providers")) {
            throw new BadInputException("providers is missing; write an empty list for a network with no provider");
        }
        return new Policy(
                asn,
                JsonValues.readAsns("providers", object.path("providers")),
                JsonValues.readAsns("peers", object.path("peers")),
                JsonValues.readAsns("customers", object.path("customers")));
    }

    public static ObjectNode toJson(Policy policy) {
        ObjectNode object = Json.MAPPER.createObjectNode().put("asn", Asn.toLong(policy.asn()));
        for (PolicyList list : PolicyList.values()) {
            object.set(list.getFieldName(), JsonValues.toSortedArray(list.getAsns(policy)));
        }
        return object;
    }
}
