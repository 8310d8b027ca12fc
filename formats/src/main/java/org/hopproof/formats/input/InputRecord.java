package org.hopproof.formats.input;

import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.RouteDecoder;
import org.hopproof.formats.text.UpdateLine;
import org.jspecify.annotations.Nullable;

/** One announced route of an input, or the error that replaces it. Mutable; not thread-safe. */
public final class InputRecord {
    /** Which BGP speaker received the route, as far as the format shows. */
    public enum Recorder {
        /** A typed path, an update or a router's output. */
        VERIFIER,
        /** RIS Live and bgpreader. */
        COLLECTOR,
        /** MRT and its text forms, which collectors and routers both write; see {@link InputRecord#recorderAsn}. */
        ANY
    }

    /** The value of a {@code role} option that reads every route as the verifier's own. */
    private static final String POLICY_ROLE = "policy";

    private static final int[] NO_PEERS = {};

    /** When a reader filled this record, it is owned by the reader and valid until its next read. */
    public Update update = new Update();

    /** The network that should verify the route, or 0 when the input does not state it. */
    public int verifier;

    /** The peer of a session that may be iBGP, or 0. The peer of an eBGP session is the update's neighbor. */
    public int peerAsn;

    public Recorder recorder = Recorder.VERIFIER;

    /** The local ASN of an MRT update, or 0. */
    public int recorderAsn;

    /** The ASNs of the peer index of an MRT table dump, or none. Callers must not modify them. */
    public int[] recorderPeers = NO_PEERS;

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
        recorder = peerAsn == 0 || update.neighborAsn != 0 ? Recorder.VERIFIER : Recorder.ANY;
        timeMillis = line.timeMillis;
    }

    /** Parses the role that a user gives for all routes. {@code field} names the option in the error. */
    public static Role parseRoleOption(String field, String text) {
        try {
            return text.strip().equalsIgnoreCase(POLICY_ROLE)
                    ? Role.UNSPECIFIED
                    : Labels.parse(Role.class, field, text);
        } catch (BadInputException e) {
            throw new BadInputException(e.getMessage() + ", " + POLICY_ROLE, e);
        }
    }

    /**
     * Returns whether the input leaves open, or denies, that {@code verifierAsn} received this route. A collector gets full
     * tables from peers and customers, which would be leaks if they had been sent to the verifier.
     */
    public boolean isObserved(int verifierAsn) {
        if (verifier != 0 || update.role != Role.UNSPECIFIED || recorder == Recorder.VERIFIER) {
            return false;
        }
        if (recorderAsn != 0) {
            boolean hasFourByteAsn = verifierAsn >>> Short.SIZE != 0;
            return recorderAsn != verifierAsn && !(recorderAsn == RouteDecoder.AS_TRANS && hasFourByteAsn);
        }
        boolean isInternal = peerAsn == verifierAsn && update.pathLength > 0 && update.path[0] != verifierAsn;
        return recorder == Recorder.COLLECTOR || !isInternal;
    }

    /**
     * Gives the update {@code defaultRole} and the neighbor {@link #peerAsn}, unless it states its own. The peer counts only
     * if the route came over eBGP, and not under a requested or stated role of observer.
     *
     * @param defaultRole null selects {@link Role#OBSERVER} for a route that {@link #isObserved}
     */
    public void resolveSession(int verifierAsn, @Nullable Role defaultRole) {
        boolean isObserved = defaultRole == null && isObserved(verifierAsn);
        if (defaultRole != null && update.role == Role.UNSPECIFIED) {
            update.role = defaultRole;
        }
        if (update.neighborAsn == 0
                && peerAsn != verifierAsn
                && peerAsn != RouteDecoder.AS_TRANS
                && update.role != Role.OBSERVER) {
            update.neighborAsn = peerAsn;
        }
        if (isObserved) {
            update.role = Role.OBSERVER;
        }
    }

    /**
     * Returns the update of a request that only {@code verifierAsn} can serve, after {@link #resolveSession}.
     *
     * @throws BadInputException if the record names another verifier
     */
    public Update resolveUpdate(int verifierAsn, @Nullable Role defaultRole) {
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
        recorder = source.recorder;
        timeMillis = source.timeMillis;
        number = source.number;
        error = source.error;
    }
}
