package org.hopproof.log.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Binary;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShapeRecordTest {
    private static final int ASN = 1;
    private static final int LISTED_COUNT = 1500;

    private final InMemoryLog log = new InMemoryLog();
    private final NetworkKeys keys = NetworkKeys.generate();

    @BeforeEach
    void listNetworks() {
        log.listAsns(createRange(1, LISTED_COUNT));
        log.admit(List.of(keys.createAdmission(ASN)));
    }

    private static int[] createRange(int firstAsn, int count) {
        return IntStream.range(firstAsn, firstAsn + count).toArray();
    }

    private Outcome append(Command command) {
        return log.append(List.of(command)).join().get(0);
    }

    private TreeShape setShape(int[] asns) {
        assertThat(append(Commands.setShape(log.getDirectory(), log.getFederationKey(), asns)))
                .isEqualTo(Outcome.APPLIED);
        return log.getDirectory().getCurrentShape();
    }

    private Outcome appendUncutShape(int... asns) {
        byte[] encodedAsns = Binary.encode(output -> IntStream.of(asns).forEach(output::writeInt));
        return append(Command.sign(log.getFederation(), log.getFederationKey(), new SetShape(0, encodedAsns)));
    }

    private Outcome commit(int shapeNumber, int leafCount) {
        Directory directory = log.getDirectory();
        return append(Commands.commit(
                directory, ASN, keys, directory.getLastEpoch(0) + 1, shapeNumber, leafCount, new byte[32]));
    }

    @ParameterizedTest
    @CsvSource({"128,128", "255,128", "256,256", "1152,1152", "1279,1152", "1280,1280", "1500,1372"})
    void commandCutsTheListSoThatNoTierIsSmall(int candidateCount, int expectedCount) {
        assertThat(setShape(createRange(1, candidateCount)).getRankedCount()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"1", "127", "129", "255", "1153", "1279", "1373", "1500"})
    void logRejectsASmallTier(int rankedCount) {
        assertThat(appendUncutShape(createRange(1, rankedCount)).message()).contains("fewer than 128 subjects");
    }

    @Test
    void logRejectsAnUnlistedOrRepeatedAsn() {
        assertThat(appendUncutShape(createRange(1400, 128)).message()).contains("AS1501, which is not listed");
        assertThat(appendUncutShape(7, 7).message()).contains("AS7 twice");
    }

    @Test
    void numberMeansOneListAcrossAForcedRecovery() {
        Directory earlier = log.getDirectory();
        int lostNumber = setShape(createRange(1, 128)).getNumber();

        log.rollBack(earlier);

        assertThat(setShape(createRange(2, 128)).getNumber()).isNotEqualTo(lostNumber);
        assertThat(commit(lostNumber, LISTED_COUNT).message()).contains("no shape " + lostNumber);
        assertThat(setShape(createRange(1, 128)).getNumber()).isEqualTo(lostNumber);
    }

    @Test
    void earlierCommandCannotBeReplayed() {
        Command first = Commands.setShape(log.getDirectory(), log.getFederationKey(), createRange(1, 128));
        append(first);
        assertThat(append(first)).isEqualTo(Outcome.DUPLICATE);
        setShape(createRange(2, 128));

        assertThat(append(first).message()).contains("revision 2, not 0");
    }

    @Test
    void leafCountMustCoverTheShapeAndAFullLastTier() {
        int highNumber = setShape(createRange(1000, 128)).getNumber();
        int lowNumber = setShape(createRange(1, 128)).getNumber();

        assertThat(commit(highNumber, 1126).message()).contains("does not cover");
        assertThat(commit(lowNumber, 255).message()).contains("fewer than 128 subjects");
        assertThat(commit(lowNumber, 256)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void snapshotKeepsTheCitedThePreviousAndTheCurrentShape() {
        TreeShape cited = setShape(createRange(1, 128));
        commit(cited.getNumber(), LISTED_COUNT);
        TreeShape unused = setShape(createRange(2, 128));
        TreeShape previous = setShape(createRange(3, 128));
        TreeShape current = setShape(createRange(4, 128));

        Directory restored = Binary.decode(Binary.encode(log.getDirectory()::writeTo), Directory::readFrom);

        assertThat(restored.findRootShape(0).encodeAsns()).isEqualTo(cited.encodeAsns());
        assertThat(restored.findShape(unused.getNumber())).isNull();
        assertThat(restored.findShape(previous.getNumber())).isNotNull();
        assertThat(restored.getCurrentShape().getNumber()).isEqualTo(current.getNumber());
        assertThat(new StateHasher().computeDigest(restored))
                .isEqualTo(new StateHasher().computeDigest(log.getDirectory()));
    }

    @Test
    void rootOfFormat1HasNoShapeAndNoCurrentEpoch() {
        assertThat(log.getDirectory().findRootShape(0)).isNull();
        commit(Operation.Commit.FORMAT_1, LISTED_COUNT);
        assertThat(log.getDirectory().findRootShape(0)).isNull();
        assertThat(log.getDirectory().getEpoch(0)).isZero();
        assertThat(log.getDirectory().getLastEpoch(0)).isEqualTo(1);
        commit(0, LISTED_COUNT);
        assertThat(log.getDirectory().findRootShape(0)).isSameAs(TreeShape.UNRANKED);
    }
}
