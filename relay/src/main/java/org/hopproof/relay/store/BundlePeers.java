package org.hopproof.relay.store;

import io.netty.buffer.ByteBuf;

/**
 * The links over which a relay exchanges bundles. A peer's id is a relay's index, or the result of {@link #getHostId}.
 * Thread-safe.
 */
public interface BundlePeers {
    static int getHostId(int hostIndex) {
        return -1 - hostIndex;
    }

    static boolean isHost(int peerId) {
        return peerId < 0;
    }

    /** Returns this relay's index, or -1 while it may neither get nor pass on bundles. */
    int getOwnIndex();

    /** Returns -1 unless the peer is connected and understands bundles. */
    int getRoundTripMillis(int peerId);

    /** Drops {@code frame} if the peer is not connected. */
    void sendFrame(int peerId, ByteBuf frame);
}
