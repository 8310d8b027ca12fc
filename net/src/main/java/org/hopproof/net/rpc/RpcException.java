package org.hopproof.net.rpc;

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
        MALFORMED,
        /** This server lacks the requested data. Another may have it. */
        NOT_FOUND
    }

    private final Code code;

    private final boolean isShed;

    public RpcException(Code code, String message) {
        this(code, message, false);
    }

    RpcException(Code code, String message, boolean isShed) {
        super(message);
        this.code = code;
        this.isShed = isShed;
    }

    /** Returns whether the server accepted the connection and ended it before any response, as a busy replica does. */
    public boolean isShed() {
        return isShed;
    }

    public static RpcException createUnavailable(String message) {
        return new RpcException(Code.UNAVAILABLE, message);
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
