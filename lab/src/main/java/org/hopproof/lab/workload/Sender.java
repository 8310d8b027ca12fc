package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.StreamSession;
import org.hopproof.lab.workload.Workload.Operation;

/** One driver thread's share of one run. It sends each update when it is due, whether or not results are coming. */
final class Sender implements Runnable {
    /** Updates that fall due within this time are sent together, and the wait counts towards their latency. */
    private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A sender that is behind still reads its sockets after this many updates. */
    private static final int MAX_BURST_SIZE = 2048;

    final CompletableFuture<LoadReport> completion = new CompletableFuture<>();
    private final DriverThread thread;
    private final Workload workload;
    private final IntArrayList indices;
    private final ResultInspector inspector;
    private final LoadReport report = new LoadReport();
    private final Update update = new Update();
    private long startNanos;
    private long tagBase;
    private int position;
    private int remainingCount;

    Sender(DriverThread thread, Workload workload, IntArrayList indices, ResultInspector inspector) {
        this.thread = thread;
        this.workload = workload;
        this.indices = indices;
        this.inspector = inspector;
        remainingCount = indices.size();
    }

    /** May be called on any thread. Every other method runs on the driver thread. */
    void start(long runStartNanos) {
        thread.eventLoop.execute(() -> {
            startNanos = runStartNanos;
            if (remainingCount == 0) {
                completion.complete(report);
            } else {
                tagBase = thread.addSender(this);
                run();
            }
        });
    }

    @Override
    public void run() {
        try {
            sendDueUpdates();
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
    }

    private void sendDueUpdates() {
        long elapsedNanos = System.nanoTime() - startNanos;
        for (int sentCount = 0; position < indices.size() && !completion.isDone(); sentCount++) {
            int index = indices.getInt(position);
            long dueNanos = workload.getTimeNanos(index);
            if (dueNanos > elapsedNanos || sentCount == MAX_BURST_SIZE) {
                long wakeNanos = dueNanos > elapsedNanos ? Math.max(dueNanos, elapsedNanos + MIN_SLEEP_NANOS) : 0;
                thread.eventLoop.schedule(this, startNanos + wakeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                return;
            }
            position++;
            sendUpdate(index);
        }
    }

    private void sendUpdate(int index) {
        int verifier = workload.getVerifier(index);
        StreamSession session = thread.findSession(verifier);
        Operation operation = workload.getOperation(index);
        if (operation == Operation.WITHDRAW) {
            if (session != null) {
                session.withdraw(workload.getRouteId(index));
            }
            countCompletion();
        } else if (session == null) {
            recordResult(index, Result.refuse(Reason.UNREACHABLE, "verifier " + Asn.format(verifier) + " has no node"));
        } else {
            update.clear();
            workload.readUpdate(index, update);
            if (operation == Operation.VERIFY) {
                session.verify(tagBase | index, update, false);
            } else {
                session.announce(tagBase | index, workload.getRouteId(index), update);
            }
        }
    }

    void recordResult(int index, Result result) {
        try {
            long receivedNanos = System.nanoTime() - startNanos;
            long latencyNanos = receivedNanos - workload.getTimeNanos(index);
            report.recordResult(result, latencyNanos, receivedNanos);
            inspector.onResult(index, result, latencyNanos);
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
        countCompletion();
    }

    private void countCompletion() {
        if (--remainingCount == 0) {
            thread.removeSender(tagBase);
            completion.complete(report);
        }
    }
}
