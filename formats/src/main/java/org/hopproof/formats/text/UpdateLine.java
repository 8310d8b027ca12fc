package org.hopproof.formats.text;

import org.hopproof.core.path.Update;

/** An update with the fields that only its JSON form has. Mutable and reusable; not thread-safe. */
public final class UpdateLine {
    public final Update update = new Update();

    /** The ASN of the network that received the route, or 0 when the line names none. */
    public int verifier;

    /** The peer of a collector's session, or 0. */
    public int peerAsn;

    /** The scheduled time in a replay, or NaN when the line gives none. */
    public double timeMillis = Double.NaN;

    public void clear() {
        update.clear();
        verifier = 0;
        peerAsn = 0;
        timeMillis = Double.NaN;
    }
}
