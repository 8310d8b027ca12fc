package org.hopproof.router.filters;

/** Regular expressions for routers that match an AS path as text, in the notation that they are set to print (RFC 5396). */
public final class AsnPatterns {
    /** Matches any one ASN. */
    static final String ANY_ASN = "[0-9.]+";

    private AsnPatterns() {}

    /** Matches {@code asn} in asplain, asdot and asdot+. The result has at most 26 characters. */
    public static String formatPattern(long asn) {
        long high = asn >>> Short.SIZE;
        return high == 0 ? "(0[.])?" + asn : "(%d|%d[.]%d)".formatted(asn, high, asn & 0xFFFF);
    }
}
