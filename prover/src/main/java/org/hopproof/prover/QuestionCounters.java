package org.hopproof.prover;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The number of questions that each prover of a host has received. Each event loop counts in an array of its own, so
 * that a question needs no atomic instruction and writes no shared cache line. Thread-safe.
 */
final class QuestionCounters {
    /** The counters that one thread writes. */
    static final class Shard {
        private final AtomicLongArray counts;

        private Shard(int proverCount) {
            counts = new AtomicLongArray(proverCount);
        }

        void countQuestion(int proverIndex) {
            counts.setOpaque(proverIndex, counts.getPlain(proverIndex) + 1);
        }
    }

    private final List<Shard> shards = new CopyOnWriteArrayList<>();
    private final int proverCount;

    QuestionCounters(int proverCount) {
        this.proverCount = proverCount;
    }

    Shard createShard() {
        Shard shard = new Shard(proverCount);
        shards.add(shard);
        return shard;
    }

    long getCount(int proverIndex) {
        return shards.stream().mapToLong(shard -> shard.counts.get(proverIndex)).sum();
    }
}
