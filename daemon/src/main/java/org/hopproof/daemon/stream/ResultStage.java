package org.hopproof.daemon.stream;

import org.jspecify.annotations.Nullable;

/**
 * One event loop's array in which consecutive results for one connection are encoded, so that they take one copy into its
 * buffer. Confined to that loop.
 */
final class ResultStage {
    final byte[] bytes = new byte[8 * 1024];

    /** The end of the staged frames. The caller advances it. */
    int length;

    private @Nullable SessionGroup owner;

    /** Makes room at {@link #length} for {@code byteCount} bytes of {@code group}, which must not exceed the array. */
    void reserveBytes(SessionGroup group, int byteCount) {
        if (!group.equals(owner) || length + byteCount > bytes.length) {
            drainFrames();
            owner = group;
        }
    }

    void drainFrames() {
        SessionGroup group = owner;
        int byteCount = length;
        owner = null;
        length = 0;
        if (group != null) {
            group.appendFrames(bytes, byteCount);
        }
    }
}
