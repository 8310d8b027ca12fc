package org.hopproof.log.storage;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The content of a snapshot that this replica has taken. The first thread that needs its bytes computes them. Thread-safe. */
public final class DeferredSnapshot {
    private final FutureTask<byte[]> task;

    /** {@code encoder} first makes durable what the snapshot refers to. */
    public DeferredSnapshot(Callable<byte[]> encoder) {
        task = new FutureTask<>(encoder);
    }

    /** Returns the bytes of a snapshot chunk's operation, which is an instance of this class or the bytes themselves. */
    public static byte[] getBytes(Object operation) {
        if (!(operation instanceof DeferredSnapshot snapshot)) {
            return (byte[]) operation;
        }
        snapshot.task.run();
        try {
            return snapshot.task.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("cannot take the snapshot: " + e.getCause(), e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the snapshot", e);
        }
    }
}
