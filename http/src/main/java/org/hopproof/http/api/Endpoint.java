package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import org.hopproof.prover.store.Access;

/**
 * One operation on a network, served at {@code /v1/networks/{asn}/} followed by {@code path}. The server checks the
 * bearer credential against that network and {@code access} before it reads the request body.
 */
public record Endpoint(HttpMethod method, String path, Access access, Handler handler) {
    /** Runs on a worker thread, so it may block briefly. */
    @FunctionalInterface
    public interface Handler {
        /**
         * Returns an {@link ApiResponse}, a value to send as JSON, or a {@code CompletionStage} of either. A {@code
         * BadInputException} becomes status 400, and an {@link ApiException} its own status.
         */
        Object handleRequest(ApiRequest request) throws IOException;
    }
}
