package org.hopproof.core.sealed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.hopproof.core.proof.ExampleNetwork.getAsn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.hopproof.core.proof.ExampleNetwork;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.Proofs;
import org.hopproof.core.proof.ReferenceTree;
import org.hopproof.core.proof.TieredTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens answers that the reference implementation has sealed. */
class AnswerBatchTest {
    private record Prover(ExampleNetwork network, TieredTree tree, ReferenceTree reference) {
        Prover(ExampleNetwork network) {
            this(network, network.buildTree(), network.buildReference());
        }

        LeafAddress createAddress(int subject) {
            return tree.createAddress().setSubject(getAsn(subject), subject);
        }

        byte[] sealAnswer(int subject, TokenKind kind, long firstHalf, long secondHalf) {
            byte[] entry = reference.sealAnswer(getAsn(subject), kind.ordinal(), firstHalf, secondHalf);
            return Arrays.copyOfRange(entry, LookupIdBatch.ID_LENGTH, entry.length);
        }
    }

    private record ExpectedRange(int offset, byte[] bytes) {}

    private static final List<Prover> PROVERS = List.of(
            new Prover(ExampleNetwork.generate(1, 1, 1)),
            new Prover(ExampleNetwork.generate(12, 0, 2)),
            new Prover(ExampleNetwork.generate(300, 140, 3)),
            new Prover(ExampleNetwork.generate(2100, 1400, 4)));

    private final Prover prover = PROVERS.get(2);
    private final AnswerBatch batch = new AnswerBatch(Mode.SCALAR);

    /** Every batch size, with mixed trees, tiers, kinds and faults, and with guard bytes between the answers. */
    static void checkMixedBatches(Mode mode) {
        checkBatches(mode, true, true);
        checkBatches(mode, true, false);
        checkBatches(mode, false, false);
    }

    private static void checkBatches(Mode mode, boolean hasLiveAnswers, boolean needsSiblings) {
        AnswerBatch batch = new AnswerBatch(mode);
        Random random = new Random(1);
        for (int size = 0; size <= AnswerBatch.CAPACITY; size++) {
            byte[] buffer = new byte[size * 700];
            List<ExpectedRange> ranges = new ArrayList<>();
            long expectedMask = 0;
            int offset = 0;
            for (int index = 0; index < size; index++) {
                Prover prover = PROVERS.get(random.nextInt(PROVERS.size()));
                int subject = random.nextInt(prover.network.spec().leafCount());
                LeafAddress address = prover.createAddress(subject);
                TokenKind kind = TokenKind.values()[random.nextInt(2)];
                long firstHalf = random.nextLong() >>> 8;
                long secondHalf = random.nextLong() >>> 8;
                boolean isLive = hasLiveAnswers && random.nextInt(4) == 0;
                byte[] proof = prover.reference.createProof(getAsn(subject));
                byte[] answer = isLive ? proof : prover.sealAnswer(subject, kind, firstHalf, secondHalf);
                int length = isLive ? address.getPaddedLength() : proof.length;
                System.arraycopy(Arrays.copyOf(answer, length), 0, buffer, offset, length);
                byte[] peerKey = prover.tree.findPeerKey(subject);
                if (!isLive && kind == TokenKind.LINK && peerKey != null) {
                    proof[0] = Proofs.PEER;
                    System.arraycopy(peerKey, 0, proof, Proofs.SECRET_OFFSET, peerKey.length);
                }
                int fault = random.nextInt(10);
                if (fault == 0) {
                    buffer[offset + random.nextInt(proof.length)] ^= (byte) (1 << random.nextInt(8));
                } else if (fault > 1) {
                    expectedMask |= 1L << index;
                    ranges.add(new ExpectedRange(
                            offset, needsSiblings ? proof : Arrays.copyOf(proof, Proofs.SIBLINGS_OFFSET)));
                }
                int batchIndex = fault == 1
                        ? batch.addRejectedAnswer()
                        : isLive
                                ? batch.addLiveAnswer(address, buffer, offset, length)
                                : batch.addSealedAnswer(address, kind, firstHalf, secondHalf, buffer, offset, length);
                assertThat(batchIndex).isEqualTo(index);
                int guardLength = random.nextInt(40);
                ranges.add(new ExpectedRange(offset + length, new byte[guardLength]));
                offset += length + guardLength;
            }
            assertThat(needsSiblings ? batch.openAnswers() : batch.checkAnswers())
                    .isEqualTo(expectedMask);
            assertThat(batch.getSize()).isZero();
            for (ExpectedRange range : ranges) {
                assertThat(Arrays.copyOfRange(buffer, range.offset, range.offset + range.bytes.length))
                        .isEqualTo(range.bytes);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void mixedBatchesOpenInPlace(Mode mode) {
        checkMixedBatches(mode);
    }

    @Test
    void anotherTokenOrKindOpensNothing() {
        LeafAddress address = prover.createAddress(0);
        int length = address.getProofLength();
        batch.addSealedAnswer(address, TokenKind.LINK, 1, 2, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        batch.addSealedAnswer(address, TokenKind.LINK, 3, 2, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        batch.addSealedAnswer(address, TokenKind.LINK, 1, 3, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        batch.addSealedAnswer(address, TokenKind.LINK, 2, 1, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        batch.addSealedAnswer(address, TokenKind.LOOKUP, 1, 2, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        assertThat(batch.openAnswers()).isEqualTo(1);
    }

    @Test
    void otherLengthsAreRejectedAndLeftUnchanged() {
        int subject = prover.network.rankedIndices()[0];
        LeafAddress address = prover.createAddress(subject);
        byte[] sealed = Arrays.copyOf(prover.sealAnswer(subject, TokenKind.LINK, 1, 2), 600);
        byte[] live = Arrays.copyOf(prover.reference.createProof(getAsn(subject)), 600);
        for (int length = 0; length <= 600; length++) {
            byte[] bytes = Arrays.copyOf(sealed, length);
            batch.addSealedAnswer(address, TokenKind.LINK, 1, 2, bytes, 0, length);
            batch.addLiveAnswer(address, Arrays.copyOf(live, length), 0, length);
            int expectedMask = length == address.getPaddedLength() ? 2 : length == address.getProofLength() ? 1 : 0;
            assertThat(batch.openAnswers()).isEqualTo(expectedMask);
            assertThat(Arrays.equals(bytes, Arrays.copyOf(sealed, length))).isEqualTo(expectedMask != 1);
        }
    }

    @Test
    void aSubjectWithoutALeafIsRejected() {
        LeafAddress address = prover.createAddress(300);
        int length = address.getPaddedLength();
        batch.addSealedAnswer(address, TokenKind.LINK, 1, 2, new byte[length], 0, length);
        batch.addLiveAnswer(address, new byte[length], 0, length);
        assertThat(batch.getSize()).isEqualTo(2);
        assertThat(batch.openAnswers()).isZero();
    }

    @Test
    void onlyALinkTokensAnswerMayHaveAPeerKey() {
        int peer = prover.network.spec().peerIndices()[0];
        LeafAddress address = prover.createAddress(peer);
        int length = address.getPaddedLength();
        byte[] withLock = prover.tree.createProof(peer, ExampleNetwork::getAsn);
        byte[] withKey = withLock.clone();
        withKey[0] = Proofs.PEER;
        System.arraycopy(prover.tree.findPeerKey(peer), 0, withKey, Proofs.SECRET_OFFSET, Proofs.SECRET_LENGTH);
        byte[] forgedEntry = prover.sealAnswer(peer, TokenKind.LOOKUP, 1, 2);
        for (int index = 0; index < length; index++) {
            forgedEntry[index] ^= (byte) (withLock[index] ^ withKey[index]);
        }
        batch.addSealedAnswer(
                address,
                TokenKind.LINK,
                1,
                2,
                prover.sealAnswer(peer, TokenKind.LINK, 1, 2),
                0,
                address.getProofLength());
        batch.addSealedAnswer(address, TokenKind.LOOKUP, 1, 2, forgedEntry, 0, address.getProofLength());
        batch.addLiveAnswer(address, withKey, 0, length);
        assertThat(batch.openAnswers()).isEqualTo(1);
        assertThat(forgedEntry).startsWith(Arrays.copyOf(withKey, address.getProofLength()));
    }

    @Test
    void aFullBatchRefusesMoreAndKeepsItsAnswers() {
        LeafAddress address = prover.createAddress(0);
        int length = address.getProofLength();
        for (int index = 0; index < AnswerBatch.CAPACITY; index++) {
            batch.addSealedAnswer(address, TokenKind.LINK, 1, 2, prover.sealAnswer(0, TokenKind.LINK, 1, 2), 0, length);
        }
        assertThatIllegalStateException()
                .isThrownBy(() -> batch.addSealedAnswer(address, TokenKind.LINK, 1, 2, new byte[length], 0, length));
        assertThat(batch.openAnswers()).isEqualTo(-1L);
    }
}
