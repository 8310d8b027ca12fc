package org.hopproof.router.session;

/** Checks the link tokens that a network's routers attach. Thread-safe. */
@FunctionalInterface
public interface TokenValidator {
    /** Returns false if the network would not accept {@code token} now as the first half of its token for {@code neighborAsn}. */
    boolean isValid(int neighborAsn, long token);
}
