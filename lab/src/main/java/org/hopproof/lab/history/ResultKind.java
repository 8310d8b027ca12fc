package org.hopproof.lab.history;

/** Why a router received a result. Ordinals are stored values. */
public enum ResultKind {
    VERIFY,
    /** The first result of a watched route. */
    ANNOUNCE,
    /** A changed verdict of a watched route, or a refusal that stands for the loss of its session. */
    PUSH
}
