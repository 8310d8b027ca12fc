package org.hopproof.gateway.input;

import org.hopproof.core.path.Update;
import org.jspecify.annotations.Nullable;

/** One announced route of an input file, or the error that replaces it. Reused; not thread-safe. */
public final class InputRecord {
    /** Owned by the reader and valid until its next read. */
    public Update update = new Update();

    /** The network that should verify the route, or 0 when the input does not state it. */
    public int verifier;

    /** The scheduled time in a replay, or NaN when the input does not state it. */
    public double timeMillis = Double.NaN;

    /** The line, or the MRT record, counted from 1. The routes of one MRT record share a number. */
    public long number;

    /** Names the input, the line and the value of a bad record, whose {@link #update} is then undefined. */
    public @Nullable String error;
}
