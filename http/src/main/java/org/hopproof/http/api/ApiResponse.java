package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Json;
import org.hopproof.prover.ProverUnavailableException;
import org.hopproof.prover.state.ChangeFailedException;
import org.hopproof.prover.state.PolicyChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A complete response. */
public record ApiResponse(HttpResponseStatus status, String contentType, byte[] body) {
    private static final Logger LOG = LoggerFactory.getLogger(ApiResponse.class);

    static ApiResponse ofJson(HttpResponseStatus status, Object value) {
        try {
            String text = Json.MAPPER.writeValueAsString(value) + "\n";
            return new ApiResponse(status, "application/json", text.getBytes(UTF_8));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Maps a handler's failure to {@code {"error": message}}. An unexpected one is logged and not disclosed. */
    static ApiResponse ofFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return ofFailure(failure.getCause());
        }
        HttpResponseStatus status;
        String message = String.valueOf(failure.getMessage());
        if (failure instanceof ApiException error) {
            status = HttpResponseStatus.valueOf(error.getStatusCode());
        } else if (failure instanceof BadInputException) {
            status = HttpResponseStatus.BAD_REQUEST;
        } else if (failure instanceof ApiRequest.ReplacedCredentialException) {
            status = HttpResponseStatus.UNAUTHORIZED;
        } else if (failure instanceof PolicyChanges.VersionMismatchException) {
            status = HttpResponseStatus.CONFLICT;
        } else if (failure instanceof ProverUnavailableException || failure instanceof ChangeFailedException) {
            status = HttpResponseStatus.SERVICE_UNAVAILABLE;
        } else if (failure instanceof TimeoutException) {
            status = HttpResponseStatus.SERVICE_UNAVAILABLE;
            message = "the node did not complete the request in time; a change may still take effect";
        } else if (failure instanceof RejectedExecutionException) {
            status = HttpResponseStatus.SERVICE_UNAVAILABLE;
            message = "the node is stopping; a change may still take effect";
        } else {
            LOG.error("HTTP handler failed", failure);
            status = HttpResponseStatus.INTERNAL_SERVER_ERROR;
            message = "internal error; the node's log output has the cause";
        }
        return ofJson(status, Map.of("error", message));
    }
}
