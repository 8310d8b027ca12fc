package org.hopproof.core.path;

/**
 * The encoding of a link token in a large community: {@code network:(marker << 24 | token >>> 32):(low 32 bits)}.
 * The token has 56 bits, and 0 means none. The marker indicates which neighbor on the path the token is about.
 *
 * <p>A second community of the same shape has the token's second half. A live question needs only the first half,
 * and a sealed answer needs both.
 */
public final class LinkTokens {
    /** Attached on import: the subject is the neighbor towards the origin. */
    public static final int IMPORT_MARKER = 0xE8;

    /** Attached on export: the subject is the neighbor towards the verifier. */
    public static final int EXPORT_MARKER = 0xE9;

    /** Like {@link #IMPORT_MARKER}, for the second half. */
    public static final int IMPORT_SECOND_MARKER = 0xEA;

    /** Like {@link #EXPORT_MARKER}, for the second half. */
    public static final int EXPORT_SECOND_MARKER = 0xEB;

    public static final long TOKEN_MASK = (1L << 56) - 1;

    private LinkTokens() {}

    public static int getLocalData1(int marker, long token) {
        return marker << 24 | (int) (token >>> 32);
    }

    public static int getLocalData2(long token) {
        return (int) token;
    }

    /** Adds the community that the routers of {@code network} would attach, unless {@code token} is 0. */
    public static void attachToken(Update update, int network, int marker, long token) {
        if (token != 0) {
            update.addCommunity(network, getLocalData1(marker, token), getLocalData2(token));
        }
    }

    public static int getMarker(int localData1) {
        return localData1 >>> 24;
    }

    public static long getToken(int localData1, int localData2) {
        return ((long) localData1 << 32 | Integer.toUnsignedLong(localData2)) & TOKEN_MASK;
    }
}
