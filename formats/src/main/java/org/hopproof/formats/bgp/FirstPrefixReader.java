package org.hopproof.formats.bgp;

import org.hopproof.core.path.Update;

/**
 * Guesses an UPDATE's first announced prefix without parsing it, so that its table slot can be loaded early. The
 * result must decide nothing. Not thread-safe.
 */
public final class FirstPrefixReader {
    private final Update route = new Update();

    /** Returns the reused route with the last guess. */
    public Update getRoute() {
        return route;
    }

    /** Returns false if {@code body} is truncated, or has neither NLRI nor MP_REACH_NLRI as its first attribute. */
    public boolean readPrefix(ByteReader body, int addPathFamilies) {
        if (!skipField(body, 2) || body.getRemaining() < 2) {
            return false;
        }
        int attributeLength = body.readUnsignedShort();
        Family family = Family.IPV4;
        if (attributeLength < body.getRemaining()) {
            body.skip(attributeLength);
        } else {
            if (body.getRemaining() < 8) {
                return false;
            }
            int lengthSize = (body.readUnsignedByte() & AttributeType.Flags.EXTENDED_LENGTH) == 0 ? 1 : 2;
            int code = body.readUnsignedByte();
            body.skip(lengthSize);
            family = Family.find(body.readUnsignedShort(), body.readUnsignedByte());
            if (code != AttributeType.MP_REACH_NLRI.code
                    || family == null
                    || !skipField(body, 1)
                    || !skipBytes(body, 1)) {
                return false;
            }
        }
        if (!skipBytes(body, family.isIn(addPathFamilies) ? Integer.BYTES : 0) || !body.hasRemaining()) {
            return false;
        }
        int prefixLength = body.readUnsignedByte();
        if (prefixLength > family.addressBitCount || Prefixes.getByteCount(prefixLength) > body.getRemaining()) {
            return false;
        }
        Prefixes.readAddress(body, family, prefixLength, route);
        return true;
    }

    /** Skips a length of {@code lengthSize} bytes and the field after it. */
    private static boolean skipField(ByteReader input, int lengthSize) {
        return input.getRemaining() >= lengthSize
                && skipBytes(input, lengthSize == 1 ? input.readUnsignedByte() : input.readUnsignedShort());
    }

    private static boolean skipBytes(ByteReader input, int count) {
        boolean isPresent = count <= input.getRemaining();
        input.skip(isPresent ? count : 0);
        return isPresent;
    }
}
