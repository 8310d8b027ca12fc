package org.hopproof.node.verifier;

import java.util.Objects;

/**
 * How the verifiers of a host ask and refresh.
 *
 * @param refreshAtOnce refreshes watched routes as soon as a new epoch is seen. A change then shows up to 15 s
 *     sooner, but every verifier asks the changed network in the same instant, so it is off by default. It is the
 *     control of the hub-change benchmark; see journal/freshness.md.
 */
public record VerifierSettings(Questioning questioning, boolean refreshAtOnce) {
    public static final VerifierSettings DEFAULT = new VerifierSettings(Questioning.ADAPTIVE, false);

    /** A configuration file may leave {@code questioning} out. */
    public VerifierSettings {
        questioning = Objects.requireNonNullElse(questioning, Questioning.ADAPTIVE);
    }
}
