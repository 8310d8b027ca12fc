package org.hopproof.transport;

import io.netty.buffer.ByteBuf;

/** What lookups need of a connection to a relay. Confined to the connection's event loop. */
interface LookupLink {
    int getRelayIndex();

    boolean isReady();

    boolean isPeerDraining();

    int getRoundTripMillis();

    int sendPing();

    boolean hasPong(int pingNumber);

    /** Queues a copy of {@code frame}, or drops it under congestion. */
    void sendLookups(ByteBuf frame);
}
