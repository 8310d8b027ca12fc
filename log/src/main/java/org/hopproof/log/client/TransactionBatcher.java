package org.hopproof.log.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.log.wire.RegisterCodec;
import org.jspecify.annotations.Nullable;

/**
 * Sends the transactions that wait at a client in shared requests, for a host with many networks. The first is sent at
 * once. Thread-safe.
 */
final class TransactionBatcher {
    private static final int MAX_CONCURRENT_COUNT = 4;
    private static final int MAX_BATCH_COUNT = 256;
    private static final int TARGET_BATCH_LENGTH = 1 << 20;

    private record Waiting(Transaction transaction, CompletableFuture<TransactionOutcome> outcome) {}

    private final Function<byte[], CompletableFuture<List<LogRequest.Result>>> sender;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private int concurrentCount;

    /** {@code sender} sends the payload of {@link Method#TRANSACT}. */
    TransactionBatcher(Function<byte[], CompletableFuture<List<LogRequest.Result>>> sender) {
        this.sender = sender;
    }

    CompletableFuture<TransactionOutcome> submitTransaction(Transaction transaction) {
        Waiting waiting = new Waiting(transaction, new CompletableFuture<>());
        synchronized (this) {
            queue.add(waiting);
        }
        sendBatch();
        return waiting.outcome();
    }

    private synchronized List<Waiting> takeBatch() {
        List<Waiting> batch = new ArrayList<>();
        if (concurrentCount < MAX_CONCURRENT_COUNT && !queue.isEmpty()) {
            concurrentCount++;
            for (int length = 0; length < TARGET_BATCH_LENGTH && batch.size() < MAX_BATCH_COUNT && !queue.isEmpty(); ) {
                length += queue.element().transaction().ciphertext().length;
                batch.add(queue.remove());
            }
        }
        return batch;
    }

    private void sendBatch() {
        List<Waiting> batch = takeBatch();
        if (!batch.isEmpty()) {
            sender.apply(RegisterCodec.encodeTransactions(
                            batch.stream().map(Waiting::transaction).toList()))
                    .whenComplete((results, failure) -> completeBatch(batch, results, failure));
        }
    }

    /** A failure follows the client's retries, so the queued transactions fail too, instead of each waiting as long. */
    private void completeBatch(List<Waiting> batch, List<LogRequest.Result> results, @Nullable Throwable failure) {
        synchronized (this) {
            concurrentCount--;
            if (failure != null) {
                batch.addAll(queue);
                queue.clear();
            }
        }
        sendBatch();
        for (int index = 0; index < batch.size(); index++) {
            if (failure == null) {
                batch.get(index).outcome().complete(((LogRequest.WriteResult) results.get(index)).outcome());
            } else {
                batch.get(index).outcome().completeExceptionally(failure);
            }
        }
    }
}
