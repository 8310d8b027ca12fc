package org.hopproof.benchmarks;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.crypto.Sha256;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The hashing and copying of a tree with 40,000 leaves for each arity, on random data. See journal/commitment-tree.md. */
@SuppressWarnings("NullAway.Init")
public class ArityBenchmark extends Microbenchmark {
    private static final int LEAF_COUNT = 40_000;
    private static final int LEAF_INPUT_LENGTH = 46;

    @Param({"2", "3", "4"})
    public int arity;

    private final Sha256 sha256 = new Sha256();
    private final byte[] nodes = new byte[(LEAF_COUNT + 8) * Sha256.LENGTH];
    private final byte[] hash = new byte[Sha256.LENGTH];
    private byte[] input;
    private int depth;
    private int index;

    @Setup
    public void createInput() {
        new Random(1).nextBytes(nodes);
        input = new byte[1 + arity * Sha256.LENGTH];
        for (int capacity = 1; capacity < LEAF_COUNT; capacity *= arity) {
            depth++;
        }
    }

    @Benchmark
    @OutputTimeUnit(TimeUnit.MILLISECONDS)
    public byte[] buildTree() {
        for (int i = 0; i < LEAF_COUNT; i++) {
            System.arraycopy(nodes, i * Sha256.LENGTH, input, 14, Sha256.LENGTH);
            sha256.hash(input, 0, LEAF_INPUT_LENGTH, nodes, i * Sha256.LENGTH);
        }
        for (int count = LEAF_COUNT; count > 1; ) {
            count = (count + arity - 1) / arity;
            for (int i = 0; i < count; i++) {
                System.arraycopy(nodes, i * arity * Sha256.LENGTH, input, 1, arity * Sha256.LENGTH);
                sha256.hash(input, 0, input.length, nodes, i * Sha256.LENGTH);
            }
        }
        return nodes;
    }

    @Benchmark
    public byte[] verifyOpening() {
        index = (index + 7919) % LEAF_COUNT;
        sha256.hash(nodes, 0, LEAF_INPUT_LENGTH, hash, 0);
        int position = index;
        int siblingsLength = (arity - 1) * Sha256.LENGTH;
        for (int level = 0; level < depth; level++) {
            int ownOffset = position % arity * Sha256.LENGTH;
            System.arraycopy(nodes, level * siblingsLength, input, 1, ownOffset);
            System.arraycopy(hash, 0, input, 1 + ownOffset, Sha256.LENGTH);
            System.arraycopy(
                    nodes,
                    level * siblingsLength + ownOffset,
                    input,
                    1 + ownOffset + Sha256.LENGTH,
                    siblingsLength - ownOffset);
            sha256.hash(input, 0, input.length, hash, 0);
            position /= arity;
        }
        return hash;
    }
}
