package org.hopproof.router.enforcement;

import org.hopproof.core.path.Update;

/** A prefix as the key of a map or a set. */
public record PrefixKey(int ipVersion, int length, long high, long low) {
    /** Returns the prefix of {@code length} bits that covers {@code route}. */
    public static PrefixKey create(Update route, int length) {
        return new PrefixKey(
                route.ipVersion,
                length,
                maskBits(route.prefixHigh, length),
                maskBits(route.prefixLow, length - Long.SIZE));
    }

    private static long maskBits(long bits, int keptCount) {
        return keptCount <= 0 ? 0 : keptCount >= Long.SIZE ? bits : bits & -1L << (Long.SIZE - keptCount);
    }
}
