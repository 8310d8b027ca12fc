package org.hopproof.benchmarks;

import java.util.Random;
import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.OperationsPerInvocation;

/** A verifier's cryptography for one sealed answer at 40,000 networks. Its time does not depend on the bytes. */
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
public class SealedAnswerBenchmark extends Microbenchmark {
    private static final int LEAF_COUNT = 40_000;
    private static final int SEALED_LENGTH = SealedAnswerCipher.getSealedLength(LEAF_COUNT);
    private static final int OPENING_LENGTH = OpeningVerifier.getOpeningLength(LEAF_COUNT);

    private final SealedAnswerCipher cipher = new SealedAnswerCipher();
    private final OpeningBatch batch = new OpeningBatch();
    private final int[] subjects =
            new Random(1).ints(OpeningBatch.CAPACITY, 0, LEAF_COUNT).toArray();
    private final byte[] answers = new byte[OpeningBatch.CAPACITY * SEALED_LENGTH];
    private final byte[] plaintext = new byte[SEALED_LENGTH];
    private final byte[] root = new byte[32];
    private final byte[] idAndKey = new byte[32];
    private long token;

    @Benchmark
    public byte[] deriveAndDecrypt() {
        cipher.deriveIdAndKey(++token, token, 1, 2, root, idAndKey, 0);
        cipher.applyKeyStream(idAndKey, SealedAnswerCipher.ID_LENGTH, answers, 0, SEALED_LENGTH, plaintext, 0);
        return plaintext;
    }

    @Benchmark
    @OperationsPerInvocation(OpeningBatch.CAPACITY)
    public long verifyWithVectors() {
        return verifyBatch(1);
    }

    @Benchmark
    @OperationsPerInvocation(OpeningBatch.CAPACITY)
    public long verifyWithMessageDigest() {
        return verifyBatch(OpeningBatch.SCALAR_ONLY);
    }

    private long verifyBatch(int minVectorCount) {
        for (int index = 0; index < subjects.length; index++) {
            batch.addOpening(
                    1, 1, 2, subjects[index], LEAF_COUNT, root, answers, index * SEALED_LENGTH, OPENING_LENGTH);
        }
        return batch.verifyOpenings(minVectorCount);
    }
}
