package org.hopproof.router.enforcement;

import java.util.Objects;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;

/** A prefix as the key of a map or a set. In its order, a prefix is followed by all of its more specific ones. */
public record PrefixKey(int ipVersion, int length, long high, long low) implements Comparable<PrefixKey> {
    /** Returns the prefix of {@code length} bits that covers {@code route}. */
    public static PrefixKey create(Update route, int length) {
        return new PrefixKey(
                route.ipVersion,
                length,
                maskBits(route.prefixHigh, length),
                maskBits(route.prefixLow, length - Long.SIZE));
    }

    public void copyTo(Update route) {
        route.ipVersion = ipVersion;
        route.prefixLength = length;
        route.prefixHigh = high;
        route.prefixLow = low;
    }

    public String format() {
        Update route = new Update();
        copyTo(route);
        return Objects.requireNonNull(PrefixText.format(route));
    }

    public boolean contains(PrefixKey other) {
        return other.ipVersion == ipVersion
                && other.length >= length
                && maskBits(other.high, length) == high
                && maskBits(other.low, length - Long.SIZE) == low;
    }

    @Override
    public int compareTo(PrefixKey other) {
        if (ipVersion != other.ipVersion) {
            return Integer.compare(ipVersion, other.ipVersion);
        }
        if (high != other.high) {
            return Long.compareUnsigned(high, other.high);
        }
        return low != other.low ? Long.compareUnsigned(low, other.low) : Integer.compare(length, other.length);
    }

    private static long maskBits(long bits, int keptCount) {
        return keptCount <= 0 ? 0 : keptCount >= Long.SIZE ? bits : bits & -1L << (Long.SIZE - keptCount);
    }
}
