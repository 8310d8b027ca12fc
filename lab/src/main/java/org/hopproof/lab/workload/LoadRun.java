package org.hopproof.lab.workload;

import java.util.List;

/** A workload that a {@link LoadDriver} has prepared. Start it once. Thread-safe. */
public final class LoadRun {
    private final List<Sender> senders;
    private volatile long startNanos;

    LoadRun(List<Sender> senders) {
        this.senders = senders;
    }

    /** Sends each update at its time after the {@link System#nanoTime} {@code runStartNanos}, which may have passed. */
    public void start(long runStartNanos) {
        startNanos = runStartNanos;
        senders.forEach(sender -> sender.start(runStartNanos));
    }

    /** Ends a started run early: updates scheduled at {@code endNanos} from the start or later are not sent. */
    public void truncateAt(long endNanos) {
        senders.forEach(sender -> sender.truncateAt(endNanos));
    }

    /** Returns the {@link System#nanoTime} from which the workload's times count. */
    public long getStartNanos() {
        return startNanos;
    }

    public boolean isDone() {
        return senders.stream().allMatch(sender -> sender.completion.isDone());
    }

    /**
     * Waits until every update has its result. What the inspectors wrote is then visible to the caller. An exception
     * from the workload or an inspector is thrown here as the cause of a CompletionException.
     */
    public LoadReport awaitReport() {
        LoadReport report = new LoadReport();
        senders.forEach(sender -> report.addReport(sender.completion.join()));
        return report;
    }
}
