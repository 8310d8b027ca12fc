package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.log.register.LogRequest;

/**
 * The proposals that wait at the leader. It limits the public bytes of all members together with a token bucket, and
 * orders the accounts by self-clocked fair queuing, so one that sends little is served at once while others saturate the
 * limit. The federation operator's proposals are exempt. It has no thread or clock, and is not thread-safe.
 */
final class ProposalQueue {
    static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    static final int TARGET_ENTRY_LENGTH = 1 << 20;

    /** Every host receives a public byte, and only the replicas the others, which therefore count for less. */
    private static final int ENTRY_BYTES_PER_PUBLIC_BYTE = 64;

    static final class Waiting {
        final Proposal proposal;
        final CompletableFuture<List<LogRequest.Result>> results = new CompletableFuture<>();
        private final long arrivalNanos;

        /** The virtual times at which it starts and finishes; assigned when it becomes its account's first. */
        private long startTag;

        private long finishTag;

        private long sequence;

        private Waiting(Proposal proposal, long arrivalNanos) {
            this.proposal = proposal;
            this.arrivalNanos = arrivalNanos;
        }

        private int getLimitedLength() {
            return proposal.account() == ClientLimits.OPERATOR_ACCOUNT ? 0 : proposal.publicLength();
        }
    }

    private static final Comparator<Waiting> TAG_ORDER = Comparator.<Waiting>comparingLong(waiting -> waiting.finishTag)
            .thenComparingLong(waiting -> waiting.sequence);

    private final Set<Waiting> byArrival = new LinkedHashSet<>();
    private final Int2ObjectMap<Deque<Waiting>> byAccount = new Int2ObjectOpenHashMap<>();

    /** The first proposal of each account, in two sets, so that one which waits for the limit delays no exempt one. */
    private final NavigableSet<Waiting> limited = new TreeSet<>(TAG_ORDER);

    private final NavigableSet<Waiting> exempt = new TreeSet<>(TAG_ORDER);

    private long virtualTime;
    private long lastSequence;

    /** When the bucket is full again. */
    private long fullNanos;

    ProposalQueue(long nowNanos) {
        fullNanos = nowNanos;
    }

    boolean isEmpty() {
        return byArrival.isEmpty();
    }

    Waiting addProposal(Proposal proposal, long nowNanos) {
        Waiting waiting = new Waiting(proposal, nowNanos);
        byArrival.add(waiting);
        Deque<Waiting> queue = byAccount.computeIfAbsent(proposal.account(), account -> new ArrayDeque<>(1));
        queue.add(waiting);
        if (queue.size() == 1) {
            assignTags(waiting, virtualTime);
        }
        return waiting;
    }

    private void assignTags(Waiting waiting, long startTag) {
        waiting.startTag = startTag;
        waiting.finishTag = startTag
                + 1
                + waiting.getLimitedLength()
                + waiting.proposal.requests().length / ENTRY_BYTES_PER_PUBLIC_BYTE;
        waiting.sequence = ++lastSequence;
        getSet(waiting).add(waiting);
    }

    private NavigableSet<Waiting> getSet(Waiting waiting) {
        return waiting.getLimitedLength() > 0 ? limited : exempt;
    }

    /** Removes and returns the proposals of the next entry; none if the limit admits none yet. */
    List<Waiting> takeEntry(long nowNanos, long publicBytesPerSecond) {
        if (fullNanos - nowNanos < 0) {
            fullNanos = nowNanos;
        }
        List<Waiting> entry = new ArrayList<>();
        for (long length = 0; length < TARGET_ENTRY_LENGTH; ) {
            boolean isLimitedNext = fullNanos - nowNanos < BURST_NANOS
                    && !limited.isEmpty()
                    && (exempt.isEmpty() || TAG_ORDER.compare(limited.first(), exempt.first()) < 0);
            if (!isLimitedNext && exempt.isEmpty()) {
                break;
            }
            Waiting next = isLimitedNext ? limited.first() : exempt.first();
            fullNanos += TimeUnit.SECONDS.toNanos(next.getLimitedLength()) / publicBytesPerSecond;
            length += next.proposal.requests().length;
            // An exempt proposal that overtakes the limited ones must not move later arrivals behind them.
            virtualTime = Math.max(
                    virtualTime,
                    limited.isEmpty() ? next.finishTag : Math.min(next.finishTag, limited.first().finishTag));
            removeFirstOfAccount(next, virtualTime);
            entry.add(next);
        }
        return entry;
    }

    /** Removes and returns the proposals that have waited for {@link #TIMEOUT_NANOS}. */
    List<Waiting> takeExpired(long nowNanos) {
        List<Waiting> expired = new ArrayList<>();
        while (!isEmpty() && nowNanos - byArrival.iterator().next().arrivalNanos >= TIMEOUT_NANOS) {
            Waiting oldest = byArrival.iterator().next();
            // The successor inherits the start, or an account whose proposals keep expiring would never be served.
            removeFirstOfAccount(oldest, oldest.startTag);
            expired.add(oldest);
        }
        return expired;
    }

    List<Waiting> takeAll() {
        List<Waiting> all = List.copyOf(byArrival);
        all.forEach(waiting -> removeFirstOfAccount(waiting, virtualTime));
        return all;
    }

    private void removeFirstOfAccount(Waiting first, long nextStartTag) {
        byArrival.remove(first);
        getSet(first).remove(first);
        Deque<Waiting> queue = byAccount.get(first.proposal.account());
        queue.remove();
        if (queue.isEmpty()) {
            byAccount.remove(first.proposal.account());
        } else {
            assignTags(queue.element(), nextStartTag);
        }
    }
}
