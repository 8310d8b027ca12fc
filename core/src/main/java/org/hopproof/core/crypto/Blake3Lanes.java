package org.hopproof.core.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hopproof.simd.ScalarBlake3;
import org.hopproof.simd.VectorBlake3;
import org.jspecify.annotations.Nullable;

/**
 * BLAKE3 of one input of at most 64 bytes in each lane, with any 64 bytes of its extended output. An instance with one
 * lane is the scalar path, so callers are written once for every lane count. Keys, messages and counters keep their
 * values between compressions, and unused lanes compute on stale data. Not thread-safe.
 *
 * <p>Words are little-endian. In an {@code int[]}, word {@code w} of lane {@code l} is at {@code w * laneCount + l}.
 */
public final class Blake3Lanes {
    public static final int HASH_LENGTH = 32;
    public static final int HASH_WORD_COUNT = 8;
    public static final int BLOCK_LENGTH = 64;
    public static final int BLOCK_WORD_COUNT = 16;

    public static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    public static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int[] IV = {
        0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19
    };

    /** CHUNK_START, CHUNK_END and ROOT. */
    private static final int SINGLE_BLOCK_FLAGS = 1 | 2 | 8;

    /** An access with this constant in place of {@link #laneCount} takes a third of the instructions. */
    private static final int VECTOR_LANE_COUNT = VectorSupport.getLaneCount();

    private static final int[] ZERO_PADS = new int[BLOCK_WORD_COUNT * VECTOR_LANE_COUNT];

    private static final int KEYED_HASH = 16;
    private static final int DERIVE_KEY_CONTEXT = 32;
    private static final int DERIVE_KEY_MATERIAL = 64;
    private static final int COUNTER_WORD = 12;
    private static final int LENGTH_WORD = 14;
    private static final int FLAGS_WORD = 15;

    private final int laneCount;
    private final int[] state;
    private final int[] message;
    private final int[] output;

    private Blake3Lanes(int laneCount, int[] key, int inputLength, int modeFlag) {
        if (inputLength < 0 || inputLength > BLOCK_LENGTH) {
            throw new IllegalArgumentException("inputLength " + inputLength + " is outside 0 to " + BLOCK_LENGTH);
        }
        if (laneCount != 1 && laneCount != VectorSupport.getLaneCount()) {
            throw new IllegalArgumentException("laneCount " + laneCount + " is not supported by this JVM");
        }
        this.laneCount = laneCount;
        state = new int[BLOCK_WORD_COUNT * laneCount];
        message = new int[state.length];
        output = new int[state.length];
        for (int word = 0; word < COUNTER_WORD; word++) {
            fillKeyWord(word, word < HASH_WORD_COUNT ? key[word] : IV[word - HASH_WORD_COUNT]);
        }
        fillKeyWord(LENGTH_WORD, inputLength);
        fillKeyWord(FLAGS_WORD, SINGLE_BLOCK_FLAGS | modeFlag);
    }

    /** Returns {@code keyed_hash} with a key of zeros. Message bytes from {@code inputLength} on must stay zero. */
    public static Blake3Lanes createKeyedHash(int laneCount, int inputLength) {
        return new Blake3Lanes(laneCount, new int[HASH_WORD_COUNT], inputLength, KEYED_HASH);
    }

    /** Returns {@code derive_key} for a {@code context} of at most 64 bytes. The message is the key material. */
    public static Blake3Lanes createKeyDerivation(int laneCount, String context, int inputLength) {
        byte[] contextBytes = context.getBytes(StandardCharsets.UTF_8);
        Blake3Lanes contextHash = new Blake3Lanes(1, IV, contextBytes.length, DERIVE_KEY_CONTEXT);
        byte[] block = Arrays.copyOf(contextBytes, BLOCK_LENGTH);
        contextHash.setMessageBytes(0, 0, block, 0);
        contextHash.setMessageBytes(0, HASH_WORD_COUNT, block, HASH_LENGTH);
        contextHash.compress();
        return new Blake3Lanes(laneCount, contextHash.output, inputLength, DERIVE_KEY_MATERIAL);
    }

    public int getLaneCount() {
        return laneCount;
    }

    public void setKeyWord(int lane, int word, int value) {
        state[word * laneCount + lane] = value;
    }

    public void fillKeyWord(int word, int value) {
        Arrays.fill(state, word * laneCount, (word + 1) * laneCount, value);
    }

    /** Sets the key of every lane to the 32 bytes of {@code key}. */
    public void fillKey(byte[] key) {
        for (int word = 0; word < HASH_WORD_COUNT; word++) {
            fillKeyWord(word, (int) INT.get(key, word * Integer.BYTES));
        }
    }

    /** Selects the output bytes from {@code 64 * blockIndex} on. */
    public void setOutputBlock(int lane, int blockIndex) {
        state[COUNTER_WORD * laneCount + lane] = blockIndex;
    }

    public void fillOutputBlock(int blockIndex) {
        fillKeyWord(COUNTER_WORD, blockIndex);
    }

    public void setMessageWord(int lane, int word, int value) {
        message[word * laneCount + lane] = value;
    }

    public void fillMessageWord(int word, int value) {
        Arrays.fill(message, word * laneCount, (word + 1) * laneCount, value);
    }

    /** Sets two words. */
    public void setMessageLong(int lane, int firstWord, long value) {
        writeWordPair(value, message, firstWord * laneCount + lane);
    }

    /** Sets 8 words from the 32 bytes at {@code offset}. */
    public void setMessageBytes(int lane, int firstWord, byte[] bytes, int offset) {
        setMessageLongs(
                lane,
                firstWord,
                (long) LONG.get(bytes, offset),
                (long) LONG.get(bytes, offset + Long.BYTES),
                (long) LONG.get(bytes, offset + 2 * Long.BYTES),
                (long) LONG.get(bytes, offset + 3 * Long.BYTES));
    }

    /** Sets 8 words. */
    public void setMessageLongs(int lane, int firstWord, long first, long second, long third, long last) {
        if (laneCount == 1) {
            ScalarBlake3.writeWords(first, second, third, last, message, firstWord, 1);
        } else {
            ScalarBlake3.writeWords(
                    first, second, third, last, message, firstWord * VECTOR_LANE_COUNT + lane, VECTOR_LANE_COUNT);
        }
    }

    /** Sets the first {@code wordCount} words of every lane from {@code words}. */
    public void setMessages(int[] words, int offset, int wordCount) {
        System.arraycopy(words, offset, message, 0, wordCount * laneCount);
    }

    /** Sets the words from {@code firstWord} on to zero in every lane. */
    public void clearMessages(int firstWord) {
        System.arraycopy(ZERO_PADS, 0, message, firstWord * laneCount, message.length - firstWord * laneCount);
    }

    /** Writes the words of {@code length} bytes, a multiple of 32, to {@code lane} of {@code words}. */
    public void readWords(int lane, byte[] bytes, int offset, int length, int[] words) {
        if (laneCount == 1) {
            ScalarBlake3.readWords(bytes, offset, length, words);
        } else {
            VectorBlake3.readWords(bytes, offset, length, words, lane);
        }
    }

    public void compress() {
        if (laneCount == 1) {
            ScalarBlake3.compress(state, message, output);
        } else {
            VectorBlake3.compress(state, message, output);
        }
    }

    /**
     * Hashes each lane's last hash with its sibling. The key word {@code positionWord} says which is the right child, and is
     * halved first.
     *
     * @param siblings 8 words for each level, from {@link #readWords}
     * @param keyStream if not null, the half {@code level % 2} of its output decrypts the siblings
     */
    public void compressParents(int positionWord, int[] siblings, int level, @Nullable Blake3Lanes keyStream) {
        int rowLength = HASH_WORD_COUNT * laneCount;
        int[] pads = keyStream == null ? ZERO_PADS : keyStream.output;
        int padOffset = (level & 1) * rowLength;
        int positionIndex = positionWord * laneCount;
        if (laneCount == 1) {
            ScalarBlake3.orderChildren(
                    output, siblings, level * rowLength, pads, padOffset, state, positionIndex, message);
        } else {
            VectorBlake3.orderChildren(
                    output, siblings, level * rowLength, pads, padOffset, state, positionIndex, message);
        }
        compress();
    }

    public int getOutputWord(int lane, int word) {
        return output[word * laneCount + lane];
    }

    /** Returns two words. */
    public long getOutputLong(int lane, int firstWord) {
        return readOutputPair(firstWord * laneCount + lane, laneCount);
    }

    /** Returns whether the first 8 output words are the four pairs. */
    public boolean matchesOutput(int lane, long first, long second, long third, long last) {
        return (laneCount == 1
                        ? compareOutput(0, 1, first, second, third, last)
                        : compareOutput(lane, VECTOR_LANE_COUNT, first, second, third, last))
                == 0;
    }

    /** Copies the first {@code wordCount} output words of every lane to {@code words}. */
    public void copyOutputs(int[] words, int offset, int wordCount) {
        System.arraycopy(output, 0, words, offset, wordCount * laneCount);
    }

    /** Writes 4 output words to the 16 bytes at {@code offset}. */
    public void writeOutput(int lane, int firstWord, byte[] bytes, int offset) {
        LONG.set(bytes, offset, getOutputLong(lane, firstWord));
        LONG.set(bytes, offset + Long.BYTES, getOutputLong(lane, firstWord + 2));
    }

    /** XORs 4 output words into the 16 bytes at {@code offset}. */
    public void xorOutput(int lane, int firstWord, byte[] bytes, int offset) {
        int next = offset + Long.BYTES;
        LONG.set(bytes, offset, (long) LONG.get(bytes, offset) ^ getOutputLong(lane, firstWord));
        LONG.set(bytes, next, (long) LONG.get(bytes, next) ^ getOutputLong(lane, firstWord + 2));
    }

    private long readOutputPair(int index, int stride) {
        return Integer.toUnsignedLong(output[index]) | (long) output[index + stride] << Integer.SIZE;
    }

    private long compareOutput(int lane, int stride, long first, long second, long third, long last) {
        return (readOutputPair(lane + 6 * stride, stride) ^ last)
                | (readOutputPair(lane, stride) ^ first)
                | (readOutputPair(lane + 2 * stride, stride) ^ second)
                | (readOutputPair(lane + 4 * stride, stride) ^ third);
    }

    private void writeWordPair(long pair, int[] words, int index) {
        words[index] = (int) pair;
        words[index + laneCount] = (int) (pair >>> Integer.SIZE);
    }
}
