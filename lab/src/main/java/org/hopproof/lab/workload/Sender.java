package org.hopproof.lab.workload;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Asn;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.lab.workload.LoadReport.RouterTotals;
import org.hopproof.lab.workload.Workload.Operation;

/** One driver thread's share of one run. It sends each update when it is due, whether or not results are coming. */
final class Sender implements Runnable {
    /** A sender that is behind still reads its sockets after this many updates. */
    private static final int MAX_BURST_SIZE = 2048;

    final CompletableFuture<LoadReport> completion = new CompletableFuture<>();
    private final DriverThread thread;
    private final Workload workload;
    private final EncodedUpdates updates;
    private final ResultInspector inspector;
    private final LoadReport report = new LoadReport();

    /** By router slot plus 1; the first element takes the verifiers without a node. */
    private final RouterTotals[] routerTotals;

    private long startNanos;
    private long tagBase;
    private int nextPosition;
    private int endPosition;
    private int completedCount;

    Sender(DriverThread thread, Workload workload, EncodedUpdates updates, ResultInspector inspector) {
        this.thread = thread;
        this.workload = workload;
        this.updates = updates;
        this.inspector = inspector;
        endPosition = updates.indices.length;
        routerTotals = new RouterTotals[thread.getRouterCount() + 1];
        Arrays.setAll(
                routerTotals,
                index -> index == 0 ? new RouterTotals() : report.addRouter(thread.getRouter(index - 1).asn));
    }

    /** May be called on any thread, like {@link #truncateAt}. Every other method runs on the driver thread. */
    void start(long runStartNanos) {
        thread.eventLoop.execute(() -> {
            startNanos = runStartNanos;
            tagBase = thread.addSender(this);
            completeIfDone();
            run();
        });
    }

    /** Leaves out the updates that are due at {@code endNanos} from the start or later, unless they have been sent. */
    void truncateAt(long endNanos) {
        thread.eventLoop.execute(() -> {
            while (endPosition > nextPosition && updates.dueNanos[endPosition - 1] >= endNanos) {
                endPosition--;
            }
            completeIfDone();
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
        if (nextPosition == endPosition || completion.isDone()) {
            return;
        }
        long elapsedNanos = System.nanoTime() - startNanos;
        long[] dueNanos = updates.dueNanos;
        report.recordSendLag(dueNanos[nextPosition], elapsedNanos - dueNanos[nextPosition], nextPosition == 0);
        int burstEnd = nextPosition + Math.min(MAX_BURST_SIZE, endPosition - nextPosition);
        while (nextPosition < burstEnd && dueNanos[nextPosition] <= elapsedNanos) {
            sendUpdate(nextPosition++);
        }
        if (nextPosition < endPosition) {
            long nextNanos = dueNanos[nextPosition];
            long wakeNanos =
                    nextNanos > elapsedNanos ? Math.max(nextNanos, elapsedNanos + thread.sendIntervalNanos) : 0;
            thread.eventLoop.schedule(this, startNanos + wakeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void sendUpdate(int position) {
        int routerSlot = updates.routerSlots[position];
        DriverThread.Router router = routerSlot < 0 ? null : thread.getRouter(routerSlot);
        int operation = updates.operations[position];
        if (operation == Operation.WITHDRAW.ordinal()) {
            if (router != null) {
                router.session.withdraw(updates.routeIds[position]);
            }
            completedCount++;
            completeIfDone();
        } else if (router == null) {
            String detail = "verifier " + Asn.format(workload.getVerifier(updates.indices[position])) + " has no node";
            recordResult(routerSlot, updates.indices[position], Result.refuse(Reason.UNREACHABLE, detail));
        } else {
            boolean isAnnounce = operation == Operation.ANNOUNCE.ordinal();
            if (isAnnounce) {
                router.table.recordRoute(updates, position);
            }
            router.session.sendEncoded(
                    isAnnounce,
                    tagBase | updates.indices[position],
                    updates.routeIds[position],
                    updates.getBlock(position),
                    updates.getStartOffset(position),
                    updates.getEndOffset(position));
        }
    }

    /** Reads nothing of {@link #updates}, which has left the processor's cache by then. */
    void recordResult(int routerSlot, int index, Result result) {
        try {
            long dueNanos = workload.getTimeNanos(index);
            long latencyNanos = System.nanoTime() - startNanos - dueNanos;
            report.recordResult(routerTotals[routerSlot + 1], result, dueNanos, latencyNanos);
            inspector.onResult(index, result, latencyNanos);
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
        completedCount++;
        completeIfDone();
    }

    private void completeIfDone() {
        if (completedCount == endPosition) {
            thread.removeSender(tagBase);
            completion.complete(report);
        }
    }
}
