package org.hopproof.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** Collects a request body, runs a handler on a worker thread and sends one response. */
final class BufferedExchange implements Exchange {
    /** Returns what an {@link Endpoint.Handler} may return. */
    @FunctionalInterface
    interface BodyHandler {
        Object handleBody(byte[] body) throws IOException;
    }

    private final HttpConnection connection;
    private final Executor workers;
    private final int maxBodyLength;
    private final BodyHandler handler;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    BufferedExchange(HttpConnection connection, Executor workers, int maxBodyLength, BodyHandler handler) {
        this.connection = connection;
        this.workers = workers;
        this.maxBodyLength = maxBodyLength;
        this.handler = handler;
    }

    @Override
    public void onContent(ByteBuf content) {
        if (body.size() + content.readableBytes() > maxBodyLength) {
            connection.rejectRequest(new ApiException(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the request body exceeds the limit of " + maxBodyLength + " bytes"));
        } else {
            body.writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    @Override
    public void onRequestEnd() {
        connection.cancelTimeout();
        CompletableFuture.supplyAsync(this::callHandler, workers)
                .thenCompose(stage -> stage)
                .thenApplyAsync(BufferedExchange::toResponse, workers)
                .exceptionally(ApiResponse::ofFailure)
                .thenAcceptAsync(
                        connection::sendResponse, connection.getChannel().eventLoop());
    }

    private CompletionStage<?> callHandler() {
        try {
            Object value = handler.handleBody(body.toByteArray());
            return value instanceof CompletionStage<?> stage ? stage : CompletableFuture.completedFuture(value);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private static ApiResponse toResponse(Object value) {
        return value instanceof ApiResponse response ? response : ApiResponse.ofJson(HttpResponseStatus.OK, value);
    }
}
