package org.hopproof.promises.relay;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** A protobuf message whose fields are varints or length-delimited, and do not repeat. */
final class Message {
    private static final int VARINT_TYPE = 0;
    private static final int LENGTH_DELIMITED_TYPE = 2;

    private final Map<Integer, Long> numbers = new TreeMap<>();
    private final Map<Integer, byte[]> byteStrings = new TreeMap<>();

    Message(byte[] encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        while (input.hasRemaining()) {
            int tag = (int) readVarint(input);
            long value = readVarint(input);
            switch (tag & 7) {
                case VARINT_TYPE -> numbers.put(tag >> 3, value);
                case LENGTH_DELIMITED_TYPE -> {
                    byte[] bytes = new byte[(int) value];
                    input.get(bytes);
                    byteStrings.put(tag >> 3, bytes);
                }
                default -> throw new IllegalArgumentException("the tag " + tag + " has an unexpected wire type");
            }
        }
    }

    byte[] getBytes(int fieldNumber) {
        return byteStrings.getOrDefault(fieldNumber, new byte[0]);
    }

    /** Returns the encoded message. An empty {@code value} removes the field. */
    byte[] replaceBytes(int fieldNumber, byte[] value) {
        byteStrings.put(fieldNumber, value);
        byteStrings.values().removeIf(bytes -> bytes.length == 0);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        numbers.forEach((number, content) -> {
            writeVarint(output, number << 3 | VARINT_TYPE);
            writeVarint(output, content);
        });
        byteStrings.forEach((number, content) -> {
            writeVarint(output, number << 3 | LENGTH_DELIMITED_TYPE);
            writeVarint(output, content.length);
            output.writeBytes(content);
        });
        return output.toByteArray();
    }

    private static long readVarint(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte group = input.get();
            value |= (group & 0x7fL) << shift;
            if (group >= 0) {
                return value;
            }
        }
    }

    private static void writeVarint(ByteArrayOutputStream output, long value) {
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            output.write((int) remaining | 0x80);
        }
        output.write((int) remaining);
    }
}
