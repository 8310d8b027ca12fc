package org.hopproof.core.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.hopproof.core.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeShapeTest {
    private static int findIndex(int asn) {
        return asn >= 1 && asn <= 100_000 ? asn - 1 : -1;
    }

    private static TreeShape createFullShape() {
        return TreeShape.create(
                1, IntStream.rangeClosed(1, TreeShape.MAX_RANKED_COUNT).toArray(), TreeShapeTest::findIndex);
    }

    @ParameterizedTest
    @CsvSource({
        "0,0,273",
        "127,0,273",
        "128,1,401",
        "1151,1,401",
        "1152,2,529",
        "9343,2,529",
        "9344,3,657",
        "78642,3,657"
    })
    void theRankFixesTierAndLength(int subjectIndex, int tier, int length) {
        int position = createFullShape().findPosition(subjectIndex, 78_643);
        assertThat(TreeShape.getTier(position)).isEqualTo(tier);
        assertThat(Proofs.getLength(position)).isEqualTo(length);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "2,2", "128,128", "129,129", "1153,1153", "5000,1200", "9344,9344", "20000,9344", "20000,0"})
    void noLeafIsAnotherOrItsAncestor(int leafCount, int rankedCount) {
        TreeShape shape =
                ExampleNetwork.generate(leafCount, rankedCount, 1).spec().shape();
        Set<Integer> leaves = new HashSet<>();
        Set<Integer> ancestors = new HashSet<>();
        for (int index = 0; index < leafCount; index++) {
            int position = shape.findPosition(index, leafCount);
            leaves.add(position);
            assertThat(Proofs.getLength(position)).isLessThanOrEqualTo(Proofs.getPaddedLength(leafCount));
            for (int ancestor = position / 2; ancestor > 0; ancestor /= 2) {
                ancestors.add(ancestor);
            }
        }
        leaves.removeAll(ancestors);
        assertThat(leaves).hasSize(leafCount);
    }

    @Test
    void aLeafCountThatPredatesTheShapeGivesNoLeaves() {
        TreeShape shape = TreeShape.create(1, new int[] {50, 3}, TreeShapeTest::findIndex);
        assertThat(shape.allowsLeafCount(49)).isFalse();
        assertThat(shape.allowsLeafCount(50)).isTrue();
        assertThat(shape.allowsLeafCount(TreeShape.MAX_LEAF_COUNT + 1)).isFalse();
        assertThat(TreeShape.UNRANKED.allowsLeafCount(0)).isFalse();
        assertThat(shape.findPosition(2, 49)).isEqualTo(TreeShape.NO_POSITION);
        assertThat(shape.findPosition(50, 50)).isEqualTo(TreeShape.NO_POSITION);
        assertThat(shape.findPosition(-1, 50)).isEqualTo(TreeShape.NO_POSITION);
    }

    @Test
    void theEncodingKeepsTheOrder() {
        byte[] encoded = TreeShape.create(4, new int[] {65_537, 2}, TreeShapeTest::findIndex)
                .encodeAsns();
        assertThat(HexFormat.of().formatHex(encoded)).isEqualTo("0001000100000002");
        TreeShape decoded = TreeShape.decode(4, encoded, TreeShapeTest::findIndex);
        assertThat(decoded.getNumber()).isEqualTo(4);
        assertThat(decoded.findPosition(65_536, 70_000)).isEqualTo(0b100);
        assertThat(decoded.findPosition(1, 70_000)).isEqualTo(0b101);
    }

    @Test
    void invalidShapesNameTheCause() {
        assertRefused(() -> TreeShape.create(1, new int[] {7, 8, 7}, TreeShapeTest::findIndex), "AS7 twice");
        assertRefused(() -> TreeShape.create(1, new int[] {7, -2}, TreeShapeTest::findIndex), "AS4294967294, which");
        assertRefused(() -> TreeShape.create(0, new int[] {7}, TreeShapeTest::findIndex), "number 0");
        assertRefused(() -> TreeShape.decode(1, new byte[5], TreeShapeTest::findIndex), "5 bytes");
        assertRefused(() -> TreeShape.decode(1, new byte[4 * 9345], TreeShapeTest::findIndex), "9345 ASNs");
    }

    @Test
    void pathsRankTheEndWithMoreNeighbors() {
        ShapeRanking ranking = new ShapeRanking();
        int[][] paths = {{10, 20, 21}, {22, 20, 20, 10}, {10, 11}, {10, 12, 12}, {10, 13}, {0, 13}, {14}};
        Arrays.stream(paths).forEach(path -> ranking.addPath(path, path.length));
        for (int count = 0; count < 100; count++) {
            ranking.addPath(new int[] {20, 21, 99}, 2);
        }
        assertThat(ranking.rankAsns(asn -> true)).containsExactly(10, 20);
        assertThat(ranking.rankAsns(asn -> asn != 10)).containsExactly(20);
    }

    @Test
    void aStatedProviderOutranksTheGuessFromDegrees() {
        ShapeRanking ranking = new ShapeRanking();
        ranking.addPath(new int[] {-5, 1, 6}, 3);
        assertThat(ranking.rankAsns(asn -> true)).containsExactly(1);
        ranking.addProviderLink(-5, 1);
        ranking.addProviderLink(6, 1);
        assertThat(ranking.rankAsns(asn -> true)).containsExactly(6, -5);
    }

    @Test
    void aRankingOfManyProvidersFitsAShape() {
        ShapeRanking ranking = new ShapeRanking();
        IntStream.rangeClosed(1, 10_000).forEach(provider -> ranking.addProviderLink(provider, 50_000 + provider));
        assertThat(ranking.rankAsns(asn -> true)).hasSize(TreeShape.MAX_RANKED_COUNT);
    }

    private static void assertRefused(ThrowingCallable call, String expectedText) {
        assertThatExceptionOfType(BadInputException.class).isThrownBy(call).withMessageContaining(expectedText);
    }
}
