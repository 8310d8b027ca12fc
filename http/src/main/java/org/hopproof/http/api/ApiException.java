package org.hopproof.http.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;

/** An error response: thrown by a handler to send one, and by {@link ApiClient} on receiving one. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;

    private final int statusCode;
    private final transient JsonNode body;

    public ApiException(HttpResponseStatus status, String message) {
        this(status, message, MissingNode.getInstance());
    }

    ApiException(HttpResponseStatus status, String message, JsonNode body) {
        super(message);
        this.body = body;
        statusCode = status.code();
    }

    /** Returns the body of a received response, which for a refused change is the report of its dry run. */
    public JsonNode getBody() {
        return body;
    }

    public int getStatusCode() {
        return statusCode;
    }
}
