package org.hopproof.gateway.client;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import org.hopproof.core.crypto.Sha256;

/**
 * A thread's array for the variable part of one message. Each call on a {@code ByteBuf} is virtual and checked, so
 * one bulk copy through this array is several times faster than a call for each field.
 */
final class StagingArray {
    private static final int INITIAL_LENGTH = 1024;

    /** A null, which only a new thread would see, would discard the compiled code of every codec. */
    private static final FastThreadLocal<byte[]> ARRAY = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[INITIAL_LENGTH];
        }
    };

    private StagingArray() {}

    /** Returns an array of at least {@code length} bytes, which is valid until this thread's next call. */
    static byte[] getArray(int length) {
        byte[] array = ARRAY.get();
        if (array.length < length) {
            array = new byte[length];
            ARRAY.set(array);
        }
        return array;
    }

    /** Returns this thread's array, which starts with the bytes of {@code input} from {@code start} to {@code end}. */
    static byte[] copyRange(ByteBuf input, int start, int end) {
        byte[] array = getArray(end - start);
        input.getBytes(start, array, 0, end - start);
        return array;
    }

    /** Reads {@code count} big-endian values from {@code offset} on, two at a time. */
    static void getInts(byte[] array, int offset, int[] values, int count) {
        int index = 0;
        for (; index + 1 < count; index += 2) {
            long pair = (long) Sha256.LONG.get(array, offset + Integer.BYTES * index);
            values[index] = (int) (pair >>> Integer.SIZE);
            values[index + 1] = (int) pair;
        }
        if (index < count) {
            values[index] = (int) Sha256.INT.get(array, offset + Integer.BYTES * index);
        }
    }

    /** Writes the first {@code count} of {@code values}, big-endian, and returns the offset after them. */
    static int putInts(byte[] array, int offset, int[] values, int count) {
        for (int index = 0; index < count; index++) {
            Sha256.INT.set(array, offset + Integer.BYTES * index, values[index]);
        }
        return offset + Integer.BYTES * count;
    }
}
