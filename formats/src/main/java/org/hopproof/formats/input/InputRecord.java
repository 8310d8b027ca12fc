package org.hopproof.formats.input;

import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** One announced route of an input, or the error that replaces it. Mutable; not thread-safe. */
public final class InputRecord {
    /** When a reader filled this record, it is owned by the reader and valid until its next read. */
    public Update update = new Update();

    /** The network that should verify the route, or 0 when the input does not state it. */
    public int verifier;

    /** The peer of a session that may be iBGP, or 0. The peer of an eBGP session is the update's neighbor. */
    public int peerAsn;

    /** The scheduled time in a replay, or NaN when the input does not state it. */
    public double timeMillis = Double.NaN;

    /** The line, or the MRT record, counted from 1. The routes of one line or record share a number. */
    public long number;

    /** Names the input, the line and the value of a bad record, whose {@link #update} is then undefined. */
    public @Nullable String error;

    /** Makes {@link #peerAsn} the update's neighbor if the route is the verifier's own and came over eBGP. */
    public void resolveNeighbor(int verifierAsn) {
        if (peerAsn != 0 && peerAsn != verifierAsn && update.role != Role.OBSERVER) {
            update.neighborAsn = peerAsn;
        }
    }

    void copyFrom(InputRecord source) {
        update = source.update;
        verifier = source.verifier;
        peerAsn = source.peerAsn;
        timeMillis = source.timeMillis;
        number = source.number;
        error = source.error;
    }
}
