package org.hopproof.core.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.core.migration.TreeLevels.ARITY;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitmentTreeTest {
    private static final int NETWORK = 0xFA56_EA00;
    private static final int EPOCH = 7;

    private final OpeningVerifier verifier = new OpeningVerifier();

    private static int getAsn(int index) {
        return 0x7FFF_FF00 + index;
    }

    private static Leaves createLeaves(int epoch, int leafCount, int[] providers, int[] peers) {
        byte[] seed = new byte[Leaves.SEED_LENGTH];
        new Random(epoch).nextBytes(seed);
        return new Leaves(NETWORK, epoch, leafCount, seed, providers, peers);
    }

    /** Makes every index that is 0 modulo 3 a provider and every index that is 1 modulo 3 a peer. */
    private static CommitmentTree buildMixedTree(int epoch, int leafCount) {
        int[] providers = IntStream.range(0, leafCount).filter(i -> i % 3 == 0).toArray();
        int[] peers = IntStream.range(0, leafCount).filter(i -> i % 3 == 1).toArray();
        return CommitmentTree.build(createLeaves(epoch, leafCount, providers, peers), CommitmentTreeTest::getAsn);
    }

    private static List<byte[]> createAllOpenings(Leaves leaves) {
        int length = OpeningVerifier.getOpeningLength(leaves.leafCount());
        int[] indices = IntStream.range(0, leaves.leafCount()).toArray();
        byte[] bytes = new byte[indices.length * length];
        CommitmentTree.build(
                leaves,
                CommitmentTreeTest::getAsn,
                new CommitmentTree.OpeningBuffer(indices, bytes, 0, length),
                CommitmentTree.SMALL_SUBTREE_HEIGHT);
        return IntStream.of(indices)
                .mapToObj(i -> Arrays.copyOfRange(bytes, i * length, (i + 1) * length))
                .toList();
    }

    private boolean verifyOpening(CommitmentTree tree, int index, byte[] opening) {
        Leaves leaves = tree.getLeaves();
        return verifier.verifyOpening(
                NETWORK,
                leaves.epoch(),
                getAsn(index),
                index,
                leaves.leafCount(),
                tree.getRoot(),
                opening,
                0,
                opening.length);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 129, 243, 244, 255, 256, 257, 512, 513, 769, 1300})
    void opensEveryLeafWithItsCommittedAnswer(int leafCount) {
        CommitmentTree tree = buildMixedTree(EPOCH, leafCount);
        List<byte[]> openings = createAllOpenings(tree.getLeaves());
        for (int index = 0; index < leafCount; index++) {
            byte[] opening = openings.get(index);
            assertThat(verifyOpening(tree, index, opening))
                    .as("index %d", index)
                    .isTrue();
            assertThat(OpeningVerifier.isProvider(opening, 0)).isEqualTo(index % 3 == 0);
            assertThat(tree.createOpening(index, CommitmentTreeTest::getAsn)).isEqualTo(opening);
            byte[] key = tree.findPeerKey(index);
            assertThat(key != null && verifier.verifyPeerKey(opening, OpeningVerifier.getPeerLockOffset(0), key, 0))
                    .isEqualTo(index % 3 == 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 257, 1300})
    void matchesAReferenceImplementationOfTheDocumentedFormat(int leafCount) throws GeneralSecurityException {
        CommitmentTree tree = buildMixedTree(EPOCH, leafCount);
        Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
        aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(tree.getLeaves().seed(), "AES"));
        MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
        List<byte[]> level = new ArrayList<>();
        for (int i = 0; i < leafCount; i++) {
            byte[] secrets = aes.doFinal(createCounterBlocks(0, i));
            byte[] lock = Arrays.copyOfRange(secrets, 16, 32);
            if (i % 3 == 1) {
                lock = sha256.digest(
                        ByteBuffer.allocate(17).put((byte) 0x12).put(lock).array());
            }
            ByteBuffer input = ByteBuffer.allocate(46)
                    .put((byte) 0x10)
                    .putInt(NETWORK)
                    .putInt(EPOCH)
                    .putInt(getAsn(i));
            level.add(sha256.digest(input.put((byte) (i % 3 == 0 ? 1 : 0))
                    .put(secrets, 0, 16)
                    .put(lock, 0, 16)
                    .array()));
        }
        for (int height = 0; level.size() > 1; height++) {
            for (int i = 0; level.size() % ARITY != 0; i++) {
                level.add(aes.doFinal(createCounterBlocks(1, height * (ARITY - 1L) + i)));
            }
            List<byte[]> parents = new ArrayList<>();
            for (int i = 0; i < level.size(); i += ARITY) {
                sha256.update((byte) 0x11);
                level.subList(i, i + ARITY).forEach(sha256::update);
                parents.add(sha256.digest());
            }
            level = parents;
        }
        assertThat(tree.getRoot()).isEqualTo(level.get(0));
    }

    private static byte[] createCounterBlocks(long domain, long item) {
        return ByteBuffer.allocate(32)
                .putLong(domain)
                .putLong(2 * item)
                .putLong(domain)
                .putLong(2 * item + 1)
                .array();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 599})
    void rejectsAnOpeningWithAnyBitAltered(int index) {
        CommitmentTree tree = buildMixedTree(EPOCH, 600);
        byte[] opening = tree.createOpening(index, CommitmentTreeTest::getAsn);
        for (int bit = 0; bit < opening.length * Byte.SIZE; bit++) {
            byte[] altered = opening.clone();
            altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(verifyOpening(tree, index, altered)).as("bit %d", bit).isFalse();
        }
    }

    @Test
    void rejectsAnotherSubjectIndexNetworkEpochOrRoot() {
        CommitmentTree tree = buildMixedTree(EPOCH, 600);
        byte[] root = tree.getRoot();
        byte[] otherRoot = buildMixedTree(EPOCH + 1, 600).getRoot();
        byte[] opening = tree.createOpening(9, CommitmentTreeTest::getAsn);
        int length = opening.length;

        assertThat(verifier.verifyOpening(NETWORK, EPOCH, getAsn(9), 9, 600, root, opening, 0, length))
                .isTrue();
        assertThat(verifier.verifyOpening(NETWORK + 1, EPOCH, getAsn(9), 9, 600, root, opening, 0, length))
                .isFalse();
        assertThat(verifier.verifyOpening(NETWORK, EPOCH + 1, getAsn(9), 9, 600, root, opening, 0, length))
                .isFalse();
        assertThat(verifier.verifyOpening(NETWORK, EPOCH, getAsn(8), 9, 600, root, opening, 0, length))
                .isFalse();
        assertThat(verifier.verifyOpening(NETWORK, EPOCH, getAsn(9), 9, 600, otherRoot, opening, 0, length))
                .isFalse();
        for (int index : new int[] {-1, 8, 600, 9 + 1024, 9 + Integer.MIN_VALUE}) {
            assertThat(verifier.verifyOpening(NETWORK, EPOCH, getAsn(9), index, 600, root, opening, 0, length))
                    .isFalse();
        }
    }

    @Test
    void rejectsEveryOtherLength() {
        CommitmentTree tree = buildMixedTree(EPOCH, 600);
        byte[] opening = tree.createOpening(9, CommitmentTreeTest::getAsn);
        for (int length = 0; length < 2 * opening.length; length++) {
            assertThat(verifyOpening(tree, 9, Arrays.copyOf(opening, length))).isEqualTo(length == opening.length);
        }
    }

    @Test
    void hasOpeningsWhoseLengthAndShapeDoNotDependOnThePolicy() {
        int height = 0;
        int siblingCount = 0;
        for (int count = 600; count > 1; count = (count + ARITY - 1) / ARITY, height++) {
            // A node whose siblings are all padding is in no opening.
            siblingCount += (count + ARITY - 1) / ARITY * ARITY - (count % ARITY == 1 ? 1 : 0);
        }
        int expectedHeight = height;
        int[] none = {};
        int[] all = IntStream.range(0, 600).toArray();
        for (Leaves leaves : List.of(
                createLeaves(1, 600, none, none), createLeaves(2, 600, all, none), createLeaves(3, 600, none, all))) {
            List<byte[]> openings = createAllOpenings(leaves);
            assertThat(openings).allMatch(opening -> opening.length == 33 + expectedHeight * (ARITY - 1) * 32);
            // Each salt, each lock and each half of a sibling is distinct: no field is constant or repeated.
            assertThat(collectBlocks(openings)).hasSize(2 * 600 + 2 * siblingCount);
        }
    }

    @Test
    void sharesNoHashSaltOrLockBetweenTwoEpochsOfOnePolicy() {
        Set<String> first =
                collectBlocks(createAllOpenings(buildMixedTree(1, 600).getLeaves()));
        Set<String> second =
                collectBlocks(createAllOpenings(buildMixedTree(2, 600).getLeaves()));
        assertThat(first).isNotEmpty().noneMatch(second::contains);
    }

    private static Set<String> collectBlocks(List<byte[]> openings) {
        Set<String> blocks = new HashSet<>();
        for (byte[] opening : openings) {
            for (int offset = 1; offset < opening.length; offset += 16) {
                blocks.add(HexFormat.of().formatHex(opening, offset, offset + 16));
            }
        }
        return blocks;
    }

    @Test
    void rejectsIndicesThatAreUnsortedOrOutsideTheTree() {
        assertThatThrownBy(() -> createLeaves(1, 5, new int[] {5}, new int[0])).hasMessageContaining("providerIndices");
        assertThatThrownBy(() -> createLeaves(1, 5, new int[0], new int[] {2, 1}))
                .hasMessageContaining("peerIndices");
        assertThatThrownBy(() -> buildMixedTree(1, 5).createOpening(5, CommitmentTreeTest::getAsn))
                .hasMessageContaining("subjectIndex 5");
    }
}
