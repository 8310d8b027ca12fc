package org.hopproof.formats.text;

import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** IPv4 and IPv6 prefixes in CIDR notation. No name is ever resolved. */
public final class PrefixText {
    private PrefixText() {}

    /** Sets the prefix of {@code update}. Address bits past the prefix length are cleared. */
    public static void parse(String text, Update update) {
        String stripped = text.strip();
        int slashIndex = stripped.indexOf('/');
        String addressText = slashIndex < 0 ? "" : stripped.substring(0, slashIndex);
        byte[] address = NetUtil.createByteArrayFromIpAddressString(addressText);
        int length = address == null ? -1 : parseLength(stripped, slashIndex + 1);
        if (address == null || length < 0 || length > 8 * address.length) {
            throw new BadInputException("prefix '" + JsonValues.abbreviate(text)
                    + "' is not in CIDR notation, such as 192.0.2.0/24 or 2001:db8::/32");
        }
        ByteBuffer bits = ByteBuffer.wrap(address);
        boolean isVersion4 = address.length == 4;
        update.ipVersion = isVersion4 ? 4 : 6;
        update.prefixHigh = keepHighBits(isVersion4 ? (long) bits.getInt() << 32 : bits.getLong(), length);
        update.prefixLow = isVersion4 ? 0 : keepHighBits(bits.getLong(), length - 64);
        update.prefixLength = length;
    }

    /** Returns the prefix of {@code update}, IPv6 in the form of RFC 5952, or null when it has none. */
    public static @Nullable String format(Update update) {
        if (update.ipVersion == 0) {
            return null;
        }
        if (update.ipVersion == 4) {
            return NetUtil.intToIpAddress((int) (update.prefixHigh >>> 32)) + "/" + update.prefixLength;
        }
        ByteBuffer address = ByteBuffer.allocate(16).putLong(update.prefixHigh).putLong(update.prefixLow);
        return NetUtil.bytesToIpAddress(address.array()) + "/" + update.prefixLength;
    }

    private static int parseLength(String text, int offset) {
        try {
            return Integer.parseUnsignedInt(text, offset, text.length(), 10);
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    private static long keepHighBits(long bits, int count) {
        return count <= 0 ? 0 : bits & (-1L << Math.max(0, 64 - count));
    }
}
