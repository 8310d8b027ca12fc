package org.hopproof.router.session;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.verifier.VerifierSession;

/** Announcements and withdrawals on their way to another thread, without their prefixes, in one reusable array.
 * One thread owns it at a time. */
final class RouteBatch {
    /** A withdrawal is one word, the complement of its id. An announcement has this header, its path and communities. */
    private static final int HEADER_LENGTH = 5;

    private static final Role[] ROLES = Role.values();

    private int[] words;
    private int length;

    private boolean hasWithdrawal;
    private long lastContentHash;

    RouteBatch(int expectedByteCount) {
        words = new int[256 + expectedByteCount / 3];
    }

    int getByteCount() {
        return length * Integer.BYTES;
    }

    void clear() {
        length = 0;
        hasWithdrawal = false;
        lastContentHash = 0;
    }

    void addWithdrawal(int routeId) {
        int offset = reserveWords(1);
        words[offset] = ~routeId;
        hasWithdrawal = true;
    }

    /** A route with the previous one's {@code contentHash} omits its lists, so a batch is never much longer than its input. */
    void addAnnouncement(int routeId, Update route, long contentHash) {
        int pathLength = contentHash == lastContentHash ? 0 : route.pathLength;
        int communityCount = contentHash == lastContentHash ? 0 : route.communityCount;
        lastContentHash = contentHash;
        int offset = reserveWords(HEADER_LENGTH + pathLength + 3 * communityCount);
        words[offset] = routeId;
        words[offset + 1] = pathLength;
        words[offset + 2] = communityCount;
        words[offset + 3] = (route.hasAsSet ? 1 << 8 : 0) | route.role.ordinal();
        words[offset + 4] = route.neighborAsn;
        System.arraycopy(route.path, 0, words, offset + HEADER_LENGTH, pathLength);
        System.arraycopy(route.communities, 0, words, offset + HEADER_LENGTH + pathLength, 3 * communityCount);
    }

    /** Applies the batch in order. {@code route} is overwritten. */
    void applyTo(VerifierSession session, Update route) {
        for (int offset = 0; offset < length; offset = getNextOffset(offset)) {
            if (words[offset] < 0) {
                session.withdraw(~words[offset]);
            } else {
                readRoute(offset, route);
                session.announce(words[offset], route);
            }
        }
    }

    void forEachWithdrawal(IntConsumer routeIdConsumer) {
        for (int offset = 0; hasWithdrawal && offset < length; offset = getNextOffset(offset)) {
            if (words[offset] < 0) {
                routeIdConsumer.accept(~words[offset]);
            }
        }
    }

    private int getNextOffset(int offset) {
        return offset + (words[offset] < 0 ? 1 : HEADER_LENGTH + words[offset + 1] + 3 * words[offset + 2]);
    }

    private void readRoute(int offset, Update route) {
        if (words[offset + 1] > 0) {
            route.clear();
        }
        route.hasAsSet = words[offset + 3] >> 8 != 0;
        route.role = ROLES[words[offset + 3] & 0xFF];
        route.neighborAsn = words[offset + 4];
        int position = offset + HEADER_LENGTH;
        for (int end = position + words[offset + 1]; position < end; position++) {
            route.addAsn(words[position]);
        }
        if (words[offset + 1] > 0) {
            int count = words[offset + 2];
            System.arraycopy(words, position, route.resizeCommunities(count), 0, 3 * count);
        }
    }

    private int reserveWords(int count) {
        if (count > words.length - length) {
            words = Arrays.copyOf(words, Math.max(2 * words.length, length + count));
        }
        length += count;
        return length - count;
    }
}
