package org.hopproof.benchmarks;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.hopproof.core.commitment.CommitmentTree;
import org.hopproof.core.commitment.Leaves;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.crypto.Secrets;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Building a tree, verifying an opening, and a stored opening against a recomputed one. */
@SuppressWarnings("NullAway.Init")
public class TreeBenchmark extends Microbenchmark {
    private static final int SUBJECT_COUNT = 1024;
    private static final IntUnaryOperator ASN_BY_INDEX = IntUnaryOperator.identity();

    @Param({"40000", "100000"})
    public int leafCount;

    @Param({"3", "5"})
    public int subtreeHeight;

    private final OpeningVerifier verifier = new OpeningVerifier();
    private Leaves leaves;
    private CommitmentTree tree;
    private byte[] root;
    private int[] subjects;
    private byte[] openings;
    private byte[] output;
    private int position;

    @Setup
    public void createTree() {
        leaves = new Leaves(1, 1, leafCount, Secrets.generateBytes(Leaves.SEED_LENGTH), new int[] {7, 9000}, new int[] {
            8, 500, 30_000
        });
        subjects = new Random(1)
                .ints(0, leafCount)
                .distinct()
                .limit(SUBJECT_COUNT)
                .sorted()
                .toArray();
        output = new byte[OpeningVerifier.getOpeningLength(leafCount)];
        openings = new byte[SUBJECT_COUNT * output.length];
        tree = CommitmentTree.build(
                leaves,
                ASN_BY_INDEX,
                new CommitmentTree.OpeningBuffer(subjects, openings, 0, output.length),
                subtreeHeight);
        root = tree.getRoot();
    }

    private int advancePosition() {
        position = (position + 389) % SUBJECT_COUNT;
        return position;
    }

    @Benchmark
    @OutputTimeUnit(TimeUnit.MILLISECONDS)
    public CommitmentTree buildTree() {
        return CommitmentTree.build(
                leaves, ASN_BY_INDEX, new CommitmentTree.OpeningBuffer(new int[0], output, 0, 0), subtreeHeight);
    }

    @Benchmark
    public void verifyOpening() {
        int subject = subjects[advancePosition()];
        if (!verifier.verifyOpening(
                1, 1, subject, subject, leafCount, root, openings, position * output.length, output.length)) {
            throw new IllegalStateException("the opening of subject " + subject + " is invalid");
        }
    }

    @Benchmark
    public byte[] copyStoredOpening() {
        System.arraycopy(openings, advancePosition() * output.length, output, 0, output.length);
        return output;
    }

    @Benchmark
    public byte[] recomputeOpening() {
        return tree.createOpening(subjects[advancePosition()], ASN_BY_INDEX);
    }
}
