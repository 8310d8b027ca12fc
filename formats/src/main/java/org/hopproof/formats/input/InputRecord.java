package org.hopproof.formats.input;

import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.text.UpdateLine;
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

    public void loadLine(UpdateLine line) {
        update = line.update;
        verifier = line.verifier;
        peerAsn = line.peerAsn;
        timeMillis = line.timeMillis;
    }

    /**
     * Gives the update {@code defaultRole} and the neighbor {@link #peerAsn}, unless it states its own. The peer counts only
     * if the route is the verifier's own and came over eBGP.
     */
    public void resolveSession(int verifierAsn, Role defaultRole) {
        if (update.role == Role.UNSPECIFIED) {
            update.role = defaultRole;
        }
        if (update.neighborAsn == 0
                && peerAsn != verifierAsn
                && peerAsn != RouteDecoder.AS_TRANS
                && update.role != Role.OBSERVER) {
            update.neighborAsn = peerAsn;
        }
    }

    /**
     * Returns the update of a request that only {@code verifierAsn} can serve, after {@link #resolveSession}.
     *
     * @throws BadInputException if the record names another verifier
     */
    public Update resolveUpdate(int verifierAsn, Role defaultRole) {
        if (verifier != 0 && verifier != verifierAsn) {
            throw new BadInputException(
                    "verifier is " + Asn.format(verifier) + ", but the request is to " + Asn.format(verifierAsn));
        }
        resolveSession(verifierAsn, defaultRole);
        return update;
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
