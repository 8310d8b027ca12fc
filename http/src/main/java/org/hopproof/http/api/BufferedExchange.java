package org.hopproof.http.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Collects the body of an authenticated request, runs a handler on a worker thread and sends one response. */
final class BufferedExchange implements Exchange {
    static final int MAX_BODY_LENGTH = 4 << 20;
    static final int HANDLER_TIMEOUT_SECONDS = 120;

    /** The buffer doubles as it grows, and the handler gets a copy. */
    private static final long BYTES_PER_BODY_BYTE = 3;

    /** Returns what an {@link Endpoint.Handler} may return. */
    @FunctionalInterface
    interface BodyHandler {
        Object handleBody(byte[] body, Caller caller) throws IOException;
    }

    private final HttpConnection connection;
    private final Executor workers;
    private final BodyHandler handler;
    private final Quota.Reservation memory;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private boolean isHandlerStarted;

    BufferedExchange(HttpConnection connection, Executor workers, BodyHandler handler) {
        this.connection = connection;
        this.workers = workers;
        this.handler = handler;
        memory = connection.createReservation();
    }

    @Override
    public void onContent(ByteBuf content) {
        int length = body.size() + content.readableBytes();
        try {
            if (length > MAX_BODY_LENGTH) {
                throw new ApiException(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                        "the request body exceeds the limit of " + MAX_BODY_LENGTH + " bytes");
            }
            memory.resize(BYTES_PER_BODY_BYTE * length);
            body.writeBytes(ByteBufUtil.getBytes(content));
        } catch (ApiException e) {
            memory.release();
            connection.rejectRequest(e);
        }
    }

    @Override
    public void onRequestEnd() {
        isHandlerStarted = true;
        connection.cancelTimeout();
        Caller caller = connection.createCaller();
        // The event loop first reads a close that has arrived with the request.
        CompletableFuture.runAsync(() -> {}, connection.getChannel().eventLoop())
                .thenApplyAsync(unused -> callHandler(handler, body.toByteArray(), caller), workers)
                .thenCompose(stage -> stage)
                .thenApplyAsync(BufferedExchange::toResponse, workers)
                .orTimeout(HANDLER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(ApiResponse::ofFailure)
                .thenAcceptAsync(this::sendResponse, connection.getChannel().eventLoop());
    }

    /** A running handler keeps its share of the quota, so that closing connections cannot queue work without limit. */
    @Override
    public void onAbort() {
        if (!isHandlerStarted) {
            memory.release();
            connection.releaseQuota();
        }
    }

    private void sendResponse(ApiResponse response) {
        memory.release();
        connection.sendResponse(response);
    }

    static CompletionStage<?> callHandler(BodyHandler handler, byte[] body, Caller caller) {
        try {
            Object value = handler.handleBody(body, caller);
            return value instanceof CompletionStage<?> stage ? stage : CompletableFuture.completedFuture(value);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private static ApiResponse toResponse(Object value) {
        return value instanceof ApiResponse response ? response : ApiResponse.ofJson(HttpResponseStatus.OK, value);
    }
}
