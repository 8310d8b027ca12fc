package org.hopproof.benchmarks;

import org.hopproof.benchmarks.ProofFixture.Answer;
import org.hopproof.core.commitment.OpeningBatch;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.crypto.LaneSelector;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.sealed.AnswerBatch;
import org.hopproof.core.sealed.LookupIdBatch;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.core.sealed.TokenKind;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * A verifier's cryptography for one answer in both commitment formats. A sealed answer's time covers deriving its id,
 * decrypting and checking. Every answer must be valid. {@code -XX:UseAVX=2} gives 8 lanes.
 */
@Fork(value = 1, jvmArgsPrepend = "--add-modules=jdk.incubator.vector")
public class ProofCheckBenchmark extends Microbenchmark {
    /** A multiple of every batch size. The answers fit the L2 cache, as those of a receive buffer do. */
    private static final int ANSWER_COUNT = 384;

    private static final int LEAF_COUNT = ProofFixture.LEAF_COUNT;
    private static final int OPENING_LENGTH = OpeningVerifier.getOpeningLength(LEAF_COUNT);
    private static final int MAX_LENGTH =
            Math.max(SealedAnswerCipher.getSealedLength(LEAF_COUNT), Proofs.getPaddedLength(LEAF_COUNT));

    @Param({"1", "2", "4", "16", "64"})
    public int batchSize;

    /** With {@code AUTOMATIC}, format 1 takes the vectors for groups that fill half of the lanes. */
    @Param({"AUTOMATIC", "SCALAR"})
    public LaneSelector.Mode mode = LaneSelector.Mode.AUTOMATIC;

    private final byte[] buffer = new byte[AnswerBatch.CAPACITY * MAX_LENGTH];
    private final byte[] ids = new byte[AnswerBatch.CAPACITY * 2 * LookupIdBatch.ID_LENGTH];
    private final LeafAddress address = new LeafAddress();
    private final SealedAnswerCipher cipher = new SealedAnswerCipher();
    private final OpeningBatch openings = new OpeningBatch();
    private Answer[] answers = new Answer[0];
    private LookupIdBatch lookups = new LookupIdBatch(mode);
    private AnswerBatch batch = new AnswerBatch(mode);
    private int minVectorCount;

    @Setup
    public void createAnswers() {
        if (!VectorSupport.warmUp() && mode != LaneSelector.Mode.SCALAR) {
            throw new IllegalStateException("this JVM does not compile the vector code");
        }
        answers = ProofFixture.createAnswers(ANSWER_COUNT);
        lookups = new LookupIdBatch(mode);
        batch = new AnswerBatch(mode);
        minVectorCount =
                mode == LaneSelector.Mode.SCALAR ? OpeningBatch.SCALAR_ONLY : OpeningBatch.getLaneCount() / 2 + 1;
    }

    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void openSealedFormat1() {
        for (int first = 0; first < ANSWER_COUNT; first += batchSize) {
            for (int index = 0; index < batchSize; index++) {
                Answer answer = answers[first + index];
                byte[] sealed = answer.format1().sealed();
                cipher.deriveIdAndKey(
                        answer.firstHalf(),
                        answer.secondHalf(),
                        answer.prover(),
                        ProofFixture.getAsn(answer.subjectIndex()),
                        answer.format1().root(),
                        ids,
                        0);
                cipher.applyKeyStream(
                        ids, SealedAnswerCipher.ID_LENGTH, sealed, 0, sealed.length, buffer, index * MAX_LENGTH);
                addOpening(answer, buffer, index * MAX_LENGTH);
            }
            checkMask(openings.verifyOpenings(minVectorCount));
        }
    }

    /** Includes a copy of each answer, because opening overwrites it. */
    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void openSealedFormat2() {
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
                byte[] sealed = answer.format2().sealed();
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
            checkMask(batch.openAnswers());
        }
    }

    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void checkLiveFormat1() {
        for (int first = 0; first < ANSWER_COUNT; first += batchSize) {
            for (int index = first; index < first + batchSize; index++) {
                addOpening(answers[index], answers[index].format1().live(), 0);
            }
            checkMask(openings.verifyOpenings(minVectorCount));
        }
    }

    @Benchmark
    @OperationsPerInvocation(ANSWER_COUNT)
    public void checkLiveFormat2() {
        for (int first = 0; first < ANSWER_COUNT; first += batchSize) {
            for (int index = first; index < first + batchSize; index++) {
                byte[] proof = answers[index].format2().live();
                batch.addLiveAnswer(setAddress(answers[index]), proof, 0, proof.length);
            }
            checkMask(batch.openAnswers());
        }
    }

    private void addOpening(Answer answer, byte[] bytes, int offset) {
        openings.addOpening(
                answer.prover(),
                ProofFixture.EPOCH,
                ProofFixture.getAsn(answer.subjectIndex()),
                answer.subjectIndex(),
                LEAF_COUNT,
                answer.format1().root(),
                bytes,
                offset,
                OPENING_LENGTH);
    }

    private LeafAddress setAddress(Answer answer) {
        return address.setTree(
                        answer.prover(),
                        ProofFixture.EPOCH,
                        ProofFixture.SHAPE,
                        LEAF_COUNT,
                        answer.format2().root(),
                        0)
                .setSubject(ProofFixture.getAsn(answer.subjectIndex()), answer.subjectIndex());
    }

    private void checkMask(long validMask) {
        if (Long.bitCount(validMask) != batchSize) {
            throw new IllegalStateException("only " + Long.bitCount(validMask) + " answers are valid");
        }
    }
}
