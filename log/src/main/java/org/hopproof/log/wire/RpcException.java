package org.hopproof.log.wire;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.hopproof.core.BadInputException;

/** A failed request to a replica. */
public final class RpcException extends IOException {
    private static final long serialVersionUID = 1;

    /** The first byte of a response. */
    public enum Code {
        OK,
        /** Not a response: the replica is alive and still working on this connection's requests. */
        PROGRESS,
        /** Another replica may succeed. An append may still take effect. */
        UNAVAILABLE,
        /** A rate limit was reached; the request had no effect. */
        OVERLOADED,
        DENIED,
        MALFORMED
    }

    /** Part of the protocol: replicas of all versions report a missing block by this text alone. */
    private static final String MISSING_BLOCK_MESSAGE = "its history has no block ";

    private final Code code;

    public RpcException(Code code, String message) {
        super(message);
        this.code = code;
    }

    public static RpcException createUnavailable(String message) {
        return new RpcException(Code.UNAVAILABLE, message);
    }

    public static RpcException createMissingBlock(long height) {
        return createUnavailable(MISSING_BLOCK_MESSAGE + height);
    }

    public boolean isMissingBlock() {
        return String.valueOf(getMessage()).contains(MISSING_BLOCK_MESSAGE);
    }

    /** Classifies the failure of a future. */
    public static RpcException from(Throwable failure) {
        if (failure instanceof RpcException exception) {
            return exception;
        }
        if ((failure instanceof CompletionException || failure instanceof ExecutionException)
                && failure.getCause() != null) {
            return from(failure.getCause());
        }
        if (failure instanceof TimeoutException) {
            return createUnavailable("timeout while waiting for a majority of the replicas");
        }
        String message = failure.getMessage() == null ? failure.getClass().getSimpleName() : failure.getMessage();
        return new RpcException(failure instanceof BadInputException ? Code.MALFORMED : Code.UNAVAILABLE, message);
    }

    public Code getCode() {
        return code;
    }
}
