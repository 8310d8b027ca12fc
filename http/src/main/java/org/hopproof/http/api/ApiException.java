package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;

/** An error response: thrown by a handler to send one, and by {@link ApiClient} on receiving one. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;

    private final int statusCode;

    public ApiException(HttpResponseStatus status, String message) {
        super(message);
        statusCode = status.code();
    }

    public int getStatusCode() {
        return statusCode;
    }
}
