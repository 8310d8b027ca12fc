package org.hopproof.benchmarks;

import org.hopproof.benchmarks.ProofFixture.Answer;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.AnswerBatch;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.TokenKind;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * A verifier's cryptography for one answer. A sealed answer's time covers deriving its id,
 * decrypting and checking. Every answer must be valid. {@code -XX:UseAVX=2} gives 8 lanes.
 */
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
public class ProofCheckBenchmark extends Microbenchmark {
    /** A multiple of every batch size. The answers fit the L2 cache, as those of a receive buffer do. */
    private static final int ANSWER_COUNT = 384;

    private static final int LEAF_COUNT = ProofFixture.LEAF_COUNT;
    private static final int MAX_LENGTH = Proofs.getPaddedLength(LEAF_COUNT);

    @Param({"1", "2", "4", "16", "64"})
    public int batchSize;

    @Param({"AUTOMATIC", "SCALAR"})
    public LaneSelector.Mode mode = LaneSelector.Mode.AUTOMATIC;

    private final byte[] buffer = new byte[AnswerBatch.CAPACITY * MAX_LENGTH];
    private final byte[] ids = new byte[AnswerBatch.CAPACITY * LookupIdBatch.ID_LENGTH];
    private final LeafAddress address = new LeafAddress();
    private Answer[] answers = new Answer[0];
    private LookupIdBatch lookups = new LookupIdBatch(mode);
    private AnswerBatch batch = new AnswerBatch(mode);

    @Setup
    public void createAnswers() {
        if (!VectorSupport.warmUp() && mode != LaneSelector.Mode.SCALAR) {
            throw new IllegalStateException("this JVM does not compile the vector code");
        }
        answers = ProofFixture.createAnswers(ANSWER_COUNT);
        lookups = new LookupIdBatch(mode);
        batch = new AnswerBatch(mode);
    }

    /** Includes a copy of each answer, because opening overwrites it. */
    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void openSealedAnswers() {
        for (int first = 0; first < ANSWER_COUNT; first += batchSize) {
            for (int index = 0; index < batchSize; index++) {
                Answer answer = answers[first + index];
                lookups.addLookup(
                        setAddress(answer),
                        TokenKind.LINK,
                        answer.firstHalf(),
                        answer.secondHalf(),
                        ids,
                        index * LookupIdBatch.ID_LENGTH);
            }
            lookups.writeIds();
            for (int index = 0, offset = 0; index < batchSize; index++) {
                Answer answer = answers[first + index];
                byte[] sealed = answer.proof().sealed();
                System.arraycopy(sealed, 0, buffer, offset, sealed.length);
                batch.addSealedAnswer(
                        setAddress(answer),
                        TokenKind.LINK,
                        answer.firstHalf(),
                        answer.secondHalf(),
                        buffer,
                        offset,
                        sealed.length);
                offset += sealed.length;
            }
            checkMask(batch.checkAnswers());
        }
    }

    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void checkLiveAnswers() {
        for (int first = 0; first < ANSWER_COUNT; first += batchSize) {
            for (int index = first; index < first + batchSize; index++) {
                byte[] proof = answers[index].proof().live();
                batch.addLiveAnswer(setAddress(answers[index]), proof, 0, proof.length);
            }
            checkMask(batch.openAnswers());
        }
    }

    private LeafAddress setAddress(Answer answer) {
        return address.setTree(
                        answer.prover(),
                        ProofFixture.EPOCH,
                        ProofFixture.SHAPE,
                        LEAF_COUNT,
                        answer.proof().root(),
                        0)
                .setSubject(ProofFixture.getAsn(answer.subjectIndex()), answer.subjectIndex());
    }

    private void checkMask(long validMask) {
        if (Long.bitCount(validMask) != batchSize) {
            throw new IllegalStateException("only " + Long.bitCount(validMask) + " answers are valid");
        }
    }
}
