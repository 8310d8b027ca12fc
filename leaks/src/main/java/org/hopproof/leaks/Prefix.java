package org.hopproof.leaks;

import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.jspecify.annotations.Nullable;

/**
 * An IP prefix with the fields of {@link Update}, ordered so that a prefix is directly followed by its more specific
 * ones. {@code ipVersion} is 0 for a route without a prefix.
 */
public record Prefix(byte ipVersion, long high, long low, short length) implements Comparable<Prefix> {
    public static Prefix of(Update route) {
        return new Prefix((byte) route.ipVersion, route.prefixHigh, route.prefixLow, (short) route.prefixLength);
    }

    public static Prefix parse(String text) {
        Update route = new Update();
        PrefixText.parse(text, route);
        return of(route);
    }

    void copyTo(Update route) {
        route.ipVersion = ipVersion;
        route.prefixHigh = high;
        route.prefixLow = low;
        route.prefixLength = length;
    }

    /** Returns whether {@code other} is this prefix or a more specific one. */
    boolean contains(Prefix other) {
        int commonLength = high != other.high
                ? Long.numberOfLeadingZeros(high ^ other.high)
                : Long.SIZE + Long.numberOfLeadingZeros(low ^ other.low);
        return ipVersion == other.ipVersion && length <= Math.min(commonLength, other.length);
    }

    /** The generated method is compiled without the branches that it has not taken, and discards its callers at the first of them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Prefix prefix && compareTo(prefix) == 0;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * ipVersion + Long.hashCode(high)) + Long.hashCode(low)) + length;
    }

    @Override
    public int compareTo(Prefix other) {
        if (ipVersion != other.ipVersion) {
            return ipVersion - other.ipVersion;
        }
        if (high != other.high) {
            return Long.compareUnsigned(high, other.high);
        }
        return low != other.low ? Long.compareUnsigned(low, other.low) : length - other.length;
    }
}
