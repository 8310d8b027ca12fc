package org.hopproof.verifier.watch;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Collects what the {@link PolicyPreview} of each table finds. Only the sample of routes is bounded. Thread-safe. */
public final class PreviewFindings {
    private final int maxChangeCount;
    private final List<RouteChange> rejections = new ArrayList<>();
    private final List<RouteChange> otherChanges = new ArrayList<>();
    private final Set<Integer> rejectedNeighbors = new HashSet<>();
    private final Set<Integer> undecidedNeighbors = new HashSet<>();
    private long changeCount;

    public PreviewFindings(int maxChangeCount) {
        this.maxChangeCount = maxChangeCount;
    }

    /** {@code change} is called only if the sample has room. */
    synchronized void addChange(Supplier<RouteChange> change) {
        addToSample(otherChanges, change);
    }

    synchronized void addRejection(int neighbor, Supplier<RouteChange> change) {
        rejectedNeighbors.add(neighbor);
        addToSample(rejections, change);
    }

    synchronized void addUndecidedNeighbor(int neighbor) {
        undecidedNeighbors.add(neighbor);
    }

    private void addToSample(List<RouteChange> sample, Supplier<RouteChange> change) {
        changeCount++;
        if (sample.size() < maxChangeCount) {
            sample.add(change.get());
        }
    }

    public synchronized long getChangeCount() {
        return changeCount;
    }

    /** Returns the sample, the rejections first. */
    public synchronized List<RouteChange> listChanges() {
        return Stream.concat(rejections.stream(), otherChanges.stream())
                .limit(maxChangeCount)
                .toList();
    }

    public synchronized Set<Integer> copyRejectedNeighbors() {
        return Set.copyOf(rejectedNeighbors);
    }

    public synchronized Set<Integer> copyUndecidedNeighbors() {
        return Set.copyOf(undecidedNeighbors);
    }
}
