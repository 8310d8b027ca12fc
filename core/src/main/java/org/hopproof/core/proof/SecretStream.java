package org.hopproof.core.proof;

import static org.hopproof.core.crypto.Blake3Lanes.BLOCK_WORD_COUNT;
import static org.hopproof.core.proof.TreeHashes.SECRET_WORD_COUNT;

import org.hopproof.core.crypto.Blake3Lanes;
import org.hopproof.core.crypto.LaneSelector;

/**
 * Reads a tree's secrets from the extended output of a keyed hash under its seed: 16 bytes for each position. Positions
 * 0 and 1 are no leaves, and give the decoy key. Not thread-safe.
 */
final class SecretStream {
    private static final int SECRETS_PER_BLOCK = BLOCK_WORD_COUNT / SECRET_WORD_COUNT;
    private static final int INPUT_WORD_COUNT = 6;

    private final LaneSelector selector;

    SecretStream(LaneSelector.Mode mode) {
        selector = new LaneSelector(
                mode, laneCount -> Blake3Lanes.createKeyedHash(laneCount, INPUT_WORD_COUNT * Integer.BYTES));
    }

    /** Writes the secrets of {@code count} consecutive positions to {@code secrets}, 4 words each. */
    void readSecrets(TreeSpec spec, int firstPosition, int count, int[] secrets) {
        int firstBlock = firstPosition / SECRETS_PER_BLOCK;
        int blockCount = (firstPosition + count - 1) / SECRETS_PER_BLOCK - firstBlock + 1;
        Blake3Lanes lanes = selector.selectLanes(blockCount);
        lanes.fillKey(spec.seed());
        lanes.fillMessageWord(0, TreeHashes.LABEL);
        lanes.fillMessageWord(1, TreeHashes.SECRETS);
        lanes.fillMessageWord(2, spec.network());
        lanes.fillMessageWord(3, spec.epoch());
        lanes.fillMessageWord(4, spec.shape().getNumber());
        lanes.fillMessageWord(5, spec.leafCount());
        for (int block = firstBlock, index = 0; index < count; block += lanes.getLaneCount()) {
            for (int lane = 0; lane < lanes.getLaneCount(); lane++) {
                lanes.setOutputBlock(lane, block + lane);
            }
            lanes.compress();
            int endIndex = Math.min(count, (block + lanes.getLaneCount()) * SECRETS_PER_BLOCK - firstPosition);
            for (; index < endIndex; index++) {
                int position = firstPosition + index;
                int lane = position / SECRETS_PER_BLOCK - block;
                int word = position % SECRETS_PER_BLOCK * SECRET_WORD_COUNT;
                int target = index * SECRET_WORD_COUNT;
                secrets[target] = lanes.getOutputWord(lane, word);
                secrets[target + 1] = lanes.getOutputWord(lane, word + 1);
                secrets[target + 2] = lanes.getOutputWord(lane, word + 2);
                secrets[target + 3] = lanes.getOutputWord(lane, word + 3);
            }
        }
    }

    byte[] readBytes(TreeSpec spec, int firstPosition, int count) {
        int[] secrets = new int[count * SECRET_WORD_COUNT];
        readSecrets(spec, firstPosition, count, secrets);
        byte[] bytes = new byte[count * Proofs.SECRET_LENGTH];
        for (int word = 0; word < secrets.length; word++) {
            Blake3Lanes.INT.set(bytes, word * Integer.BYTES, secrets[word]);
        }
        return bytes;
    }
}
