package org.hopproof.lab.workload;

import java.util.List;

/** A workload that a {@link LoadDriver} is sending. Thread-safe. */
public final class LoadRun {
    private final long startNanos;
    private final List<Sender> senders;

    LoadRun(long startNanos, List<Sender> senders) {
        this.startNanos = startNanos;
        this.senders = senders;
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
