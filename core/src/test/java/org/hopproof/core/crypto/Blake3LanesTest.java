package org.hopproof.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.hopproof.core.crypto.Blake3Lanes.BLOCK_LENGTH;
import static org.hopproof.core.crypto.Blake3Lanes.HASH_LENGTH;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.digests.Blake3Digest;
import org.bouncycastle.crypto.params.Blake3Parameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

class Blake3LanesTest {
    private static final byte[] OFFICIAL_KEY = "whats the Elvish word for friend".getBytes(StandardCharsets.US_ASCII);
    private static final String OFFICIAL_CONTEXT = "BLAKE3 2019-12-27 16:29:52 test vectors context";

    static IntStream getLaneCounts() {
        return IntStream.of(1, VectorSupport.getLaneCount()).distinct();
    }

    @ParameterizedTest
    @CsvFileSource(resources = "blake3-vectors.csv")
    void everyLaneMatchesTheOfficialVectors(int inputLength, String keyedHash, String derivedKey) {
        byte[] input = new byte[BLOCK_LENGTH];
        for (int index = 0; index < inputLength; index++) {
            input[index] = (byte) index;
        }
        getLaneCounts().forEach(laneCount -> {
            Blake3Lanes keyed = Blake3Lanes.createKeyedHash(laneCount, inputLength);
            keyed.fillKey(OFFICIAL_KEY);
            Blake3Lanes derivation = Blake3Lanes.createKeyDerivation(laneCount, OFFICIAL_CONTEXT, inputLength);
            for (int lane = 0; lane < laneCount; lane++) {
                assertThat(computeThreeBlocks(keyed, lane, input)).startsWith(keyedHash);
                assertThat(computeThreeBlocks(derivation, lane, input)).startsWith(derivedKey);
            }
        });
    }

    @ParameterizedTest
    @MethodSource("getLaneCounts")
    void independentLanesMatchBouncyCastle(int laneCount) {
        Random random = new Random(1);
        for (int inputLength = 0; inputLength <= BLOCK_LENGTH; inputLength++) {
            Blake3Lanes lanes = Blake3Lanes.createKeyedHash(laneCount, inputLength);
            byte[][] expected = new byte[laneCount][];
            for (int lane = 0; lane < laneCount; lane++) {
                byte[] key = createBytes(random, HASH_LENGTH);
                byte[] input = createBytes(random, inputLength);
                int blockIndex = random.nextInt(300);
                for (int word = 0; word < Blake3Lanes.HASH_WORD_COUNT; word++) {
                    lanes.setKeyWord(lane, word, (int) Blake3Lanes.INT.get(key, word * Integer.BYTES));
                }
                setInput(lanes, lane, Arrays.copyOf(input, BLOCK_LENGTH));
                lanes.setOutputBlock(lane, blockIndex);
                expected[lane] = computeExpectedBlock(key, input, blockIndex);
            }
            lanes.compress();
            for (int lane = 0; lane < laneCount; lane++) {
                assertThat(getOutput(lanes, lane)).isEqualTo(expected[lane]);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("getLaneCounts")
    void eachLaneOrdersItsOwnChildren(int laneCount) {
        Random random = new Random(2);
        Blake3Lanes lanes = Blake3Lanes.createKeyedHash(laneCount, BLOCK_LENGTH);
        int[] siblings = new int[Blake3Lanes.HASH_WORD_COUNT * laneCount];
        lanes.compress();
        for (int round = 0; round < 20; round++) {
            byte[][] expected = new byte[laneCount][];
            for (int lane = 0; lane < laneCount; lane++) {
                int position = random.nextInt(256);
                byte[] children = createBytes(random, BLOCK_LENGTH);
                System.arraycopy(getOutput(lanes, lane), 0, children, position % 2 * HASH_LENGTH, HASH_LENGTH);
                lanes.setKeyWord(lane, 0, position);
                lanes.readWords(lane, children, (1 - position % 2) * HASH_LENGTH, HASH_LENGTH, siblings);
                byte[] parentKey = new byte[HASH_LENGTH];
                parentKey[0] = (byte) (position / 2);
                expected[lane] = computeExpectedBlock(parentKey, children, 0);
            }
            lanes.compressParents(0, siblings, 0, null);
            for (int lane = 0; lane < laneCount; lane++) {
                assertThat(getOutput(lanes, lane)).isEqualTo(expected[lane]);
            }
        }
    }

    @Test
    void inputsOfMoreThanOneBlockAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> Blake3Lanes.createKeyedHash(1, 65));
        assertThatIllegalArgumentException().isThrownBy(() -> Blake3Lanes.createKeyDerivation(1, "x".repeat(65), 1));
        assertThatIllegalArgumentException().isThrownBy(() -> Blake3Lanes.createKeyedHash(3, 64));
    }

    private static String computeThreeBlocks(Blake3Lanes lanes, int lane, byte[] input) {
        setInput(lanes, lane, input);
        StringBuilder output = new StringBuilder();
        for (int block = 0; block < 3; block++) {
            lanes.setOutputBlock(lane, block);
            lanes.compress();
            output.append(HexFormat.of().formatHex(getOutput(lanes, lane)));
        }
        return output.toString();
    }

    private static void setInput(Blake3Lanes lanes, int lane, byte[] block) {
        lanes.setMessageBytes(lane, 0, block, 0);
        lanes.setMessageBytes(lane, Blake3Lanes.HASH_WORD_COUNT, block, HASH_LENGTH);
    }

    private static byte[] getOutput(Blake3Lanes lanes, int lane) {
        byte[] output = new byte[BLOCK_LENGTH];
        for (int word = 0; word < Blake3Lanes.BLOCK_WORD_COUNT; word += 4) {
            lanes.writeOutput(lane, word, output, word * Integer.BYTES);
        }
        return output;
    }

    private static byte[] computeExpectedBlock(byte[] key, byte[] input, int blockIndex) {
        Blake3Digest digest = new Blake3Digest();
        digest.init(Blake3Parameters.key(key));
        digest.update(input, 0, input.length);
        byte[] output = new byte[(blockIndex + 1) * BLOCK_LENGTH];
        digest.doFinal(output, 0, output.length);
        return Arrays.copyOfRange(output, blockIndex * BLOCK_LENGTH, output.length);
    }

    private static byte[] createBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
