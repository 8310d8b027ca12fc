package org.hopproof.formats.bgp;

import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over one of the four prefix lists of an UPDATE. Not thread-safe. */
public final class PrefixList {
    final ByteReader input = new ByteReader();
    private final ByteReader scratch = new ByteReader();
    private boolean isIpv6;
    private boolean hasPathIds;
    private int pathId;

    /**
     * Checks the whole list, so that a malformed message has no partial effect. Without a {@code family} it is skipped.
     *
     * @throws MalformedMessageException if a prefix is truncated or too long
     */
    void check(@Nullable Family family, UpdateEncoding encoding, @Nullable PathIdDetector detector) {
        if (family == null) {
            input.skipRemaining();
            return;
        }
        isIpv6 = family == Family.IPV6;
        hasPathIds = family.isIn(encoding.addPathFamilies());
        if (detector != null && input.hasRemaining()) {
            hasPathIds = detector.detectPathIds(input, family, hasPathIds);
        }
        scratch.copyRange("prefix list", input);
        while (scratch.hasRemaining()) {
            scratch.skip(hasPathIds ? Integer.BYTES : 0);
            scratch.skip(Prefixes.getByteCount(Prefixes.readPrefixLength(scratch, family)));
        }
    }

    /** Sets the prefix of {@code target} and {@link #getPathId} to the next route, if there is one. */
    public boolean readPrefix(Update target) {
        if (!input.hasRemaining()) {
            return false;
        }
        pathId = hasPathIds ? input.readInt() : 0;
        Prefixes.readPrefix(input, isIpv6 ? Family.IPV6 : Family.IPV4, target);
        return true;
    }

    /** Sets the prefix of {@code target} to the first of an unchecked list, and returns false if that is malformed. */
    boolean peekPrefix(Family family, UpdateEncoding encoding, Update target) {
        int idLength = family.isIn(encoding.addPathFamilies()) ? Integer.BYTES : 0;
        if (input.getRemaining() <= idLength) {
            return false;
        }
        scratch.copyRange("prefix list", input).skip(idLength);
        int length = scratch.readUnsignedByte();
        if (length > family.addressBitCount || Prefixes.getByteCount(length) > scratch.getRemaining()) {
            return false;
        }
        Prefixes.readAddress(scratch, family, length, target);
        return true;
    }

    public boolean hasPathIds() {
        return hasPathIds;
    }

    /** Returns 0 in a list without path identifiers. */
    public int getPathId() {
        return pathId;
    }
}
