package org.hopproof.prover;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The trees of one network: the one that the log holds, one being appended, and superseded ones. Not thread-safe. */
final class EpochSet {
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Bounds the memory of a network that changes more than once a second. */
    private static final int MAX_SUPERSEDED_COUNT = 64;

    private record Superseded(CommittedPolicy committed, long sinceNanos) {}

    private final List<Superseded> superseded = new ArrayList<>();
    private @Nullable CommittedPolicy current;
    private @Nullable CommittedPolicy pending;
    private List<CommittedPolicy> all = List.of();

    @Nullable
    CommittedPolicy getCurrent() {
        return current;
    }

    @Nullable
    CommittedPolicy getPending() {
        return pending;
    }

    /** Returns an immutable list in ascending order of epochs. */
    List<CommittedPolicy> getAll() {
        return all;
    }

    /** Sets the tree that is on disk and not yet in the log; null if a takeover has voided it. */
    void setPending(@Nullable CommittedPolicy committed) {
        pending = committed;
        collectAll();
    }

    /** Sets the tree whose root the log holds. There must be no current tree. */
    void setCurrent(CommittedPolicy committed) {
        current = committed;
        collectAll();
    }

    /** Follows the log, whose highest epoch is {@code lastEpoch} and whose current root is {@code root}. */
    void followLog(int lastEpoch, byte[] root, long nowNanos) {
        boolean isChanged = superseded.removeIf(entry -> nowNanos - entry.sinceNanos() >= RETENTION_NANOS);
        if (current != null && !current.hasRoot(root)) {
            if (superseded.size() == MAX_SUPERSEDED_COUNT) {
                superseded.remove(0);
            }
            superseded.add(new Superseded(current, nowNanos));
            current = null;
            isChanged = true;
        }
        if (pending != null && pending.getEpoch() <= lastEpoch) {
            current = pending.hasRoot(root) ? pending : null;
            pending = null;
            isChanged = true;
        }
        if (isChanged) {
            collectAll();
        }
    }

    private void collectAll() {
        List<CommittedPolicy> trees = new ArrayList<>();
        superseded.forEach(entry -> trees.add(entry.committed()));
        if (current != null) {
            current.markLogged();
            trees.add(current);
        }
        if (pending != null) {
            trees.add(pending);
        }
        all = List.copyOf(trees);
    }
}
