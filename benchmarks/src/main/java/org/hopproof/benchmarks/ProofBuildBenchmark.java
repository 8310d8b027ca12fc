package org.hopproof.benchmarks;

import java.util.Random;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** A prover's work: building a tree, and proving a non-neighbor, which it has not stored. */
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
public class ProofBuildBenchmark extends Microbenchmark {
    @Param({"true", "false"})
    public boolean hasSmallSubtrees;

    @Param({"true", "false"})
    public boolean usesVectors;

    private final Random random = new Random(1);
    private final TreeSpec spec = ProofFixture.createSpec(1, new int[] {0, 8, 800, 8000, 60_002}, 2, random);
    private TieredTree tree = buildTree();

    @Setup
    public void prepareTree() {
        if (usesVectors && !VectorSupport.warmUp()) {
            throw new IllegalStateException("this JVM does not compile the vector code");
        }
        tree = buildTree();
    }

    @Benchmark
    public final TieredTree buildTree() {
        return TieredTree.build(
                spec,
                ProofFixture::getAsn,
                hasSmallSubtrees ? TieredTree.SMALL_SUBTREE_HEIGHT : TieredTree.LARGE_SUBTREE_HEIGHT);
    }

    @Benchmark
    public byte[] createProof() {
        return tree.createProof(random.nextInt(ProofFixture.LEAF_COUNT), ProofFixture::getAsn);
    }
}
