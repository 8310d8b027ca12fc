package org.hopproof.transport;

import java.util.Arrays;

/** Accepts each message counter at most once, in any order within a window behind the highest. Thread-safe. */
final class ReplayWindow {
    private static final int WORD_COUNT = 16;

    /** A counter that is less than this far behind the highest is still accepted. */
    static final int SIZE = (WORD_COUNT - 1) * Long.SIZE;

    private final long[] words = new long[WORD_COUNT];
    private long highestWord;

    /** Call it only for an authenticated message. */
    synchronized boolean acceptCounter(long counter) {
        long word = counter >>> 6;
        if (word - highestWord >= WORD_COUNT) {
            Arrays.fill(words, 0);
            highestWord = word;
        }
        while (highestWord < word) {
            words[(int) (++highestWord % WORD_COUNT)] = 0;
        }
        int index = (int) (word % WORD_COUNT);
        long bit = 1L << counter;
        if (highestWord - word >= WORD_COUNT || (words[index] & bit) != 0) {
            return false;
        }
        words[index] |= bit;
        return true;
    }
}
