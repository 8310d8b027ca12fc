package org.hopproof.core.path;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An AS path without prepends, origin first, with the link tokens of its hops. Hop {@code i} joins {@code asns[i]}
 * to {@code asns[i + 1]}. Mutable and reused; not thread-safe.
 */
public final class NormalizedPath {
    /** Limit on the path without prepends. A longer path is refused as malformed. */
    public static final int MAX_LENGTH = 255;

    public Role role = Role.UNSPECIFIED;
    public int length;
    public int[] asns = new int[8];
    public boolean hasTokens;

    /** With {@link #hasTokens}: the sender's token at {@code 2 * hop} and the receiver's after it, or 0. */
    public long[] tokens = new long[16];

    /** Sets the length and makes room for it. The contents are then undefined. */
    public void resize(int newLength) {
        if (newLength > asns.length) {
            asns = new int[newLength];
            tokens = new long[2 * newLength];
        }
        length = newLength;
    }

    public int getHopCount() {
        return length - 1;
    }

    public int getNeighbor() {
        return asns[length - 1];
    }

    public long getToken(int hop, boolean isReceiver) {
        return hasTokens ? tokens[2 * hop + (isReceiver ? 1 : 0)] : 0;
    }

    /** Loads {@code update}, and returns why it is malformed or null when it is not. */
    public @Nullable String loadUpdate(Update update) {
        if (update.hasAsSet) {
            return "as_path holds an AS_SET";
        }
        if (update.pathLength == 0) {
            return "as_path is empty";
        }
        if (update.pathLength > Update.MAX_PATH_LENGTH) {
            return "as_path has " + update.pathLength + " ASNs; the limit is " + Update.MAX_PATH_LENGTH;
        }
        if (update.neighborAsn != 0 && update.neighborAsn != update.path[0] && update.role != Role.ROUTE_SERVER) {
            return "as_path starts with " + Asn.format(update.path[0]) + ", but the neighbor is "
                    + Asn.format(update.neighborAsn);
        }
        resize(Math.min(update.pathLength, MAX_LENGTH));
        int count = 0;
        int previous = 0;
        for (int i = update.pathLength - 1; i >= 0; i--) {
            int asn = update.path[i];
            if (asn == 0) {
                return "as_path holds AS0 at index " + i;
            }
            if (asn != previous) {
                if (count == MAX_LENGTH) {
                    return "as_path has more than " + MAX_LENGTH + " ASNs without its prepends";
                }
                asns[count++] = asn;
                previous = asn;
            }
        }
        length = count;
        role = update.role;
        hasTokens = false;
        for (int i = 0; i < 3 * update.communityCount; i += 3) {
            loadToken(update.communities[i], update.communities[i + 1], update.communities[i + 2]);
        }
        return null;
    }

    /** Writes the role and the path, neighbor first, to {@code update}. Tokens are left out. */
    public void storeUpdate(Update update) {
        update.role = role;
        update.pathLength = 0;
        for (int i = length - 1; i >= 0; i--) {
            update.addAsn(asns[i]);
        }
    }

    private void loadToken(int network, int localData1, int localData2) {
        int marker = LinkTokens.getMarker(localData1);
        if (marker != LinkTokens.IMPORT_MARKER && marker != LinkTokens.EXPORT_MARKER) {
            return;
        }
        for (int i = 0; i < length; i++) {
            // Network i is the sender of hop i and the receiver of hop i - 1.
            int index = marker == LinkTokens.EXPORT_MARKER ? 2 * i : 2 * i - 1;
            if (asns[i] == network && index >= 0 && index < 2 * getHopCount()) {
                if (!hasTokens) {
                    Arrays.fill(tokens, 0, 2 * getHopCount(), 0);
                    hasTokens = true;
                }
                tokens[index] = LinkTokens.getToken(localData1, localData2);
            }
        }
    }
}
