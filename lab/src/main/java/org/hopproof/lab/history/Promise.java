package org.hopproof.lab.history;

/** What a history is checked against. */
public enum Promise {
    /** A decided verdict follows from its citations. */
    P1,
    /** Each citation is true in its epoch, and a verdict cites one epoch of each network. */
    P2,
    /** An acknowledged commitment is never lost, and all readers see the same root. */
    P3,
    /** A verdict reflects each change that was acknowledged more than 30 s earlier. */
    P4,
    /** Questions beyond a privacy budget are refused, whatever their answer. */
    P5,
    /** Verdicts that need no failed process are decided in time, and all are after recovery. */
    PROGRESS
}
