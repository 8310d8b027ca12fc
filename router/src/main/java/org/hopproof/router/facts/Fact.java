package org.hopproof.router.facts;

import org.hopproof.core.crypto.SecretHash;

/** A proof or a public ASPA record shows that {@code candidate} is not a provider of {@code subject}. */
public record Fact(int subject, int candidate) implements Comparable<Fact> {
    private long pack() {
        return (long) subject << Integer.SIZE | Integer.toUnsignedLong(candidate);
    }

    /** A neighbor chooses the ASNs. */
    @Override
    public int hashCode() {
        return (int) SecretHash.hashLong(pack());
    }

    @Override
    public int compareTo(Fact other) {
        return Long.compareUnsigned(pack(), other.pack());
    }
}
