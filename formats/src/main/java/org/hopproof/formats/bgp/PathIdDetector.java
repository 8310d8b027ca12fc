package org.hopproof.formats.bgp;

/**
 * Detects whether the prefix lists of one recorded session carry path identifiers (RFC 7911). Routers write them into MRT
 * and BMP where none is declared, and omit declared ones, and the wrong reading often yields well-formed prefixes such
 * as 0.0.0.0/0. So each list is read both ways, and a list that only one reading fits decides later ambiguous ones.
 *
 * <p>Not thread-safe.
 */
public final class PathIdDetector {
    private enum Fit {
        MALFORMED,
        /** Well-formed, but with a repeated default route, host bits, or a block that is never routed. */
        IMPLAUSIBLE,
        PLAUSIBLE
    }

    private static final int MIN_ROUTED_LENGTH = 8;

    private final ByteReader scratch = new ByteReader();
    private int confirmedFamilies;
    private int confirmedPathIdFamilies;
    private int prefixCount;

    /** Returns what earlier lists have confirmed. It is 0 for a new session. */
    public int getState() {
        return confirmedPathIdFamilies << Byte.SIZE | confirmedFamilies;
    }

    /** Continues the session for which {@link #getState} returned {@code state}. */
    public void setState(int state) {
        confirmedPathIdFamilies = state >> Byte.SIZE;
        confirmedFamilies = state & 0xFF;
    }

    /** @throws MalformedMessageException if {@code list} fits neither reading, or both equally */
    boolean detectPathIds(ByteReader list, Family family, boolean isDeclared) {
        boolean isConfirmed = family.isIn(confirmedFamilies);
        boolean isExpected = isConfirmed ? family.isIn(confirmedPathIdFamilies) : isDeclared;
        Fit expected = measureFit(list, family, isExpected);
        Fit other = measureFit(list, family, !isExpected);
        if (other != Fit.PLAUSIBLE) {
            return expected == Fit.PLAUSIBLE ? confirmReading(family, isExpected) : isExpected;
        }
        if (expected == Fit.PLAUSIBLE) {
            // FRR reports one prefix a message and omits its identifier; a long one can pass for an identifier and a
            // shorter prefix.
            return isExpected && (isConfirmed || prefixCount > 1);
        }
        boolean startsWithSmallId = scratch.copyRange("prefix list", list).readUnsignedByte() == 0;
        if (expected == Fit.MALFORMED || isExpected || startsWithSmallId) {
            return confirmReading(family, !isExpected);
        }
        if (isConfirmed) {
            return false;
        }
        throw new MalformedMessageException(
                "the prefixes can be read both with and without ADD-PATH identifiers, and none is declared");
    }

    private boolean confirmReading(Family family, boolean hasPathIds) {
        confirmedFamilies |= family.getMask();
        confirmedPathIdFamilies = (confirmedPathIdFamilies & ~family.getMask()) | (hasPathIds ? family.getMask() : 0);
        return hasPathIds;
    }

    private Fit measureFit(ByteReader list, Family family, boolean hasPathIds) {
        scratch.copyRange("prefix list", list);
        int idLength = hasPathIds ? Integer.BYTES : 0;
        int defaultRouteCount = 0;
        boolean isPlausible = true;
        for (prefixCount = 0; scratch.hasRemaining(); prefixCount++) {
            if (scratch.getRemaining() <= idLength) {
                return Fit.MALFORMED;
            }
            scratch.skip(idLength);
            int length = scratch.readUnsignedByte();
            if (length > family.addressBitCount || Prefixes.getByteCount(length) > scratch.getRemaining()) {
                return Fit.MALFORMED;
            }
            isPlausible &= length == 0 ? hasPathIds || ++defaultRouteCount == 1 : readPlausibleAddress(family, length);
        }
        return isPlausible ? Fit.PLAUSIBLE : Fit.IMPLAUSIBLE;
    }

    private boolean readPlausibleAddress(Family family, int length) {
        int firstByte = scratch.readUnsignedByte();
        int lastByte = firstByte;
        if (length > Byte.SIZE) {
            scratch.skip(Prefixes.getByteCount(length) - 2);
            lastByte = scratch.readUnsignedByte();
        }
        boolean hasHostBits = (lastByte & ((1 << (-length & 7)) - 1)) != 0;
        // IPv6 is routed in 2000::/3 and fc00::/7.
        boolean isRoutedBlock = family == Family.IPV4 ? firstByte != 0 : firstByte >> 5 == 1 || firstByte >> 1 == 0x7E;
        return length >= MIN_ROUTED_LENGTH && !hasHostBits && isRoutedBlock;
    }
}
