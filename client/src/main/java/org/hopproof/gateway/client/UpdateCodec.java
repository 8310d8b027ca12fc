package org.hopproof.gateway.client;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** The wire form of an {@link Update}. Neither direction allocates for a well-formed update. */
public final class UpdateCodec {
    /** With the longest path, this many communities still fit in one request frame. */
    static final int MAX_COMMUNITY_COUNT = Update.MAX_COMMUNITY_COUNT;

    private static final int FIXED_LENGTH = 12;
    private static final int AS_SET_FLAG = 1;
    private static final int EVIDENCE_FLAG = 2;
    private static final Role[] ROLES = Role.values();

    private UpdateCodec() {}

    /** Returns why {@code update} is too large to encode, or null. */
    public static @Nullable String checkSize(Update update) {
        if (update.pathLength > Update.MAX_PATH_LENGTH) {
            return "as_path has " + update.pathLength + " ASNs; the limit is " + Update.MAX_PATH_LENGTH;
        }
        if (update.communityCount > MAX_COMMUNITY_COUNT) {
            return "large_communities has " + update.communityCount + " values; the limit is " + MAX_COMMUNITY_COUNT;
        }
        return null;
    }

    /** Returns the number of bytes that {@link #writeUpdate} appends. */
    static int computeLength(Update update) {
        return computeLength(update.ipVersion, update.pathLength, update.communityCount);
    }

    private static int computeLength(int ipVersion, int pathLength, int communityCount) {
        return FIXED_LENGTH + getAddressLength(ipVersion) + 4 * pathLength + 12 * communityCount;
    }

    private static int getAddressLength(int ipVersion) {
        return ipVersion == 4 ? 4 : ipVersion == 6 ? 16 : 0;
    }

    /** Appends {@code update}, which must have passed {@link #checkSize}. */
    public static void writeUpdate(ByteBuf output, Update update, boolean withEvidence) {
        int flags = (update.hasAsSet ? AS_SET_FLAG : 0) | (withEvidence ? EVIDENCE_FLAG : 0);
        output.writeInt(flags << 24 | update.role.ordinal() << 16 | update.ipVersion << 8 | update.prefixLength);
        output.writeInt(update.neighborAsn);
        output.writeInt(update.pathLength << 16 | update.communityCount);
        if (update.ipVersion == 4) {
            output.writeInt((int) (update.prefixHigh >>> 32));
        } else if (update.ipVersion == 6) {
            output.writeLong(update.prefixHigh).writeLong(update.prefixLow);
        }
        byte[] bytes = StagingArray.getArray(4 * update.pathLength + 12 * update.communityCount);
        int offset = StagingArray.putInts(bytes, 0, update.path, update.pathLength);
        output.writeBytes(bytes, 0, StagingArray.putInts(bytes, offset, update.communities, 3 * update.communityCount));
    }

    /** Like {@link #writeUpdate}, into a new array. */
    static byte[] encodeUpdate(Update update, boolean withEvidence) {
        byte[] bytes = new byte[computeLength(update)];
        writeUpdate(Unpooled.wrappedBuffer(bytes).clear(), update, withEvidence);
        return bytes;
    }

    /** Returns whether the well-formed update at {@code index} asks for proofs. */
    public static boolean isEvidenceRequested(byte[] bytes, int index) {
        return (bytes[index] & EVIDENCE_FLAG) != 0;
    }

    /** Decodes the bytes from {@code index} to {@code end}. Returns why they are malformed, or null. */
    public static @Nullable String readUpdate(ByteBuf input, int index, int end, Update update) {
        return readUpdate(StagingArray.copyRange(input, index, end), 0, end - index, update);
    }

    /** Decodes {@code bytes} from {@code index} to {@code end}. Returns why they are malformed, or null. */
    public static @Nullable String readUpdate(byte[] bytes, int index, int end, Update update) {
        if (end - index < FIXED_LENGTH) {
            return "the update has " + (end - index) + " bytes; expected at least " + FIXED_LENGTH;
        }
        int head = (int) INT.get(bytes, index);
        int flags = head >>> 24;
        int role = head >> 16 & 0xFF;
        int ipVersion = head >> 8 & 0xFF;
        int prefixLength = head & 0xFF;
        int counts = (int) INT.get(bytes, index + 8);
        int pathLength = counts >>> 16;
        int communityCount = counts & 0xFFFF;
        int addressLength = getAddressLength(ipVersion);
        int expectedLength = computeLength(ipVersion, pathLength, communityCount);
        if (flags > (AS_SET_FLAG | EVIDENCE_FLAG)) {
            return "flags " + flags + " has an undefined bit set";
        }
        if (role >= ROLES.length) {
            return "role " + role + " is not between 0 and " + (ROLES.length - 1);
        }
        if (ipVersion != 0 && addressLength == 0) {
            return "ip_version " + ipVersion + " is not 0, 4 or 6";
        }
        if (prefixLength > 8 * addressLength) {
            return "prefix_length " + prefixLength + " exceeds " + 8 * addressLength;
        }
        if (end - index != expectedLength) {
            return "the update has " + (end - index) + " bytes; its counts require " + expectedLength;
        }
        update.clear();
        update.hasAsSet = (flags & AS_SET_FLAG) != 0;
        update.role = ROLES[role];
        update.neighborAsn = (int) INT.get(bytes, index + 4);
        update.ipVersion = ipVersion;
        update.prefixLength = prefixLength;
        int position = index + FIXED_LENGTH;
        if (ipVersion == 4) {
            update.prefixHigh = (long) (int) INT.get(bytes, position) << 32;
        } else if (ipVersion == 6) {
            update.prefixHigh = (long) LONG.get(bytes, position);
            update.prefixLow = (long) LONG.get(bytes, position + 8);
        }
        position += addressLength;
        for (int count = 0; count < pathLength; count++, position += 4) {
            update.addAsn((int) INT.get(bytes, position));
        }
        StagingArray.getInts(bytes, position, update.resizeCommunities(communityCount), 3 * communityCount);
        return checkSize(update);
    }
}
