package org.hopproof.benchmarks;

import java.util.Random;
import org.hopproof.core.commitment.CommitmentTree;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** A prover's work in both commitment formats: building a tree, and proving a non-neighbor, which it has not stored. */
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
public class ProofBuildBenchmark extends Microbenchmark {
    @Param({"true", "false"})
    public boolean hasSmallSubtrees;

    @Param({"true", "false"})
    public boolean usesVectors;

    private final Random random = new Random(1);
    private final TreeSpec spec = ProofFixture.createSpec(1, new int[] {0, 8, 800, 8000, 60_002}, 2, random);
    private CommitmentTree oldTree = buildFormat1();
    private TieredTree newTree = buildFormat2();

    @Setup
    public void buildTrees() {
        if (usesVectors && !VectorSupport.warmUp()) {
            throw new IllegalStateException("this JVM does not compile the vector code");
        }
        oldTree = buildFormat1();
        newTree = buildFormat2();
    }

    @Benchmark
    public final CommitmentTree buildFormat1() {
        return CommitmentTree.build(
                ProofFixture.toLeaves(spec),
                ProofFixture::getAsn,
                new CommitmentTree.OpeningBuffer(new int[0], new byte[0], 0, 0),
                hasSmallSubtrees ? CommitmentTree.SMALL_SUBTREE_HEIGHT : CommitmentTree.LARGE_SUBTREE_HEIGHT);
    }

    @Benchmark
    public final TieredTree buildFormat2() {
        return TieredTree.build(
                spec,
                ProofFixture::getAsn,
                hasSmallSubtrees ? TieredTree.SMALL_SUBTREE_HEIGHT : TieredTree.LARGE_SUBTREE_HEIGHT);
    }

    @Benchmark
    public byte[] proveFormat1() {
        return oldTree.createOpening(random.nextInt(ProofFixture.LEAF_COUNT), ProofFixture::getAsn);
    }

    @Benchmark
    public byte[] proveFormat2() {
        return newTree.createProof(random.nextInt(ProofFixture.LEAF_COUNT), ProofFixture::getAsn);
    }
}
