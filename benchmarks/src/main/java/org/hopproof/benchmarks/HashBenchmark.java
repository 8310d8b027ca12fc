package org.hopproof.benchmarks;

import org.hopproof.core.crypto.Sha256;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;

/** SHA-256 of a leaf (46 bytes) and of nodes with 2, 3 and 4 children. Each input depends on the previous hash. */
public class HashBenchmark extends Microbenchmark {
    @Param({"46", "65", "97", "129"})
    public int length;

    private final Sha256 sha256 = new Sha256();
    private final byte[] buffer = new byte[256];

    @Benchmark
    public byte[] computeHash() {
        sha256.hash(buffer, 0, length, buffer, 1);
        return buffer;
    }
}
