package org.hopproof.formats.bgp;

import org.hopproof.core.path.Update;

/** The wire form of a prefix: its length in bits, then only the bytes that those bits occupy. */
public final class Prefixes {
    private Prefixes() {}

    public static int readPrefixLength(ByteReader input, Family family) {
        return checkPrefixLength(input.readUnsignedByte(), family);
    }

    public static int checkPrefixLength(int prefixLength, Family family) {
        if (prefixLength > family.addressBitCount) {
            throw new MalformedMessageException(
                    "IPv" + family.ipVersion + " prefix length " + prefixLength + " exceeds " + family.addressBitCount);
        }
        return prefixLength;
    }

    public static int getByteCount(int prefixLength) {
        return (prefixLength + 7) >> 3;
    }

    public static void readPrefix(ByteReader input, Family family, Update route) {
        readAddress(input, family, readPrefixLength(input, family), route);
    }

    /** Reads the address bytes of a prefix into {@code route} and clears the bits after {@code prefixLength}. */
    public static void readAddress(ByteReader input, Family family, int prefixLength, Update route) {
        route.ipVersion = family.ipVersion;
        route.prefixLength = prefixLength;
        route.prefixHigh = readBits(input, Math.min(prefixLength, Long.SIZE));
        route.prefixLow = readBits(input, Math.max(prefixLength - Long.SIZE, 0));
    }

    private static long readBits(ByteReader input, int bitCount) {
        long bits = 0;
        for (int offset = 0; offset < bitCount; offset += 8) {
            bits |= (long) input.readUnsignedByte() << (56 - offset);
        }
        return bitCount == 0 ? 0 : bits & -1L << (Long.SIZE - bitCount);
    }

    public static void writePrefix(ByteWriter output, Update route) {
        output.writeByte(route.prefixLength);
        for (int offset = 0; offset < route.prefixLength; offset += 8) {
            long bits = offset < Long.SIZE ? route.prefixHigh : route.prefixLow;
            output.writeByte((int) (bits >>> (56 - offset % Long.SIZE)));
        }
    }
}
