package org.hopproof.http.api;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.hopproof.net.Json;
import org.hopproof.node.Node;
import org.hopproof.prover.store.Access;

/** An authenticated request to one network, with its whole body. Immutable. */
public final class ApiRequest {
    private final Node node;
    private final Access access;
    private final Query query;
    private final byte[] body;
    private final List<Address> unreachableHosts;

    ApiRequest(Node node, Access access, Query query, byte[] body, List<Address> unreachableHosts) {
        this.node = node;
        this.access = access;
        this.query = query;
        this.body = body;
        this.unreachableHosts = unreachableHosts;
    }

    public Node getNode() {
        return node;
    }

    /** Returns what the presented credential grants. */
    public Access getAccess() {
        return access;
    }

    public Query getQuery() {
        return query;
    }

    public byte[] getBody() {
        return body;
    }

    /** Returns the other hosts of the network that the read barrier could not ask. */
    List<Address> getUnreachableHosts() {
        return unreachableHosts;
    }

    /** Maps the JSON body to {@code type}. Unknown or repeated fields, and an empty body, are bad input. */
    public <T> T readBody(Class<T> type) throws IOException {
        try {
            T value = Json.MAPPER
                    .readerFor(type)
                    .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(body);
            if (value == null) {
                throw new BadInputException("request body: expected a JSON object, not null");
            }
            return value;
        } catch (JacksonException e) {
            throw new BadInputException("request body: " + Json.describeError(e), e);
        }
    }
}
