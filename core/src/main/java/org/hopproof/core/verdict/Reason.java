package org.hopproof.core.verdict;

/** Why a verdict is not Valid. Ordinals are wire values; {@link #NONE} is {@code null} in JSON. */
public enum Reason {
    NONE,
    ROUTE_LEAK,
    PEERING_UNCONFIRMED,
    ROLE_CONFLICT,
    NO_COMMITMENT,
    UNREACHABLE,
    TIMEOUT,
    BAD_PROOF,
    BUDGET_EXCEEDED,
    STALE_LOG,
    OVERLOADED,
    MALFORMED_PATH,
    NEIGHBOR_UNLISTED
}
