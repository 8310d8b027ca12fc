package org.hopproof.lab.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import org.hopproof.core.Labels;

/** A figure that a lab's process reports on request. A total counts from the start of the process. */
public enum Counter {
    /** The answers that verifiers requested, sealed or live. */
    SENT_QUESTIONS,
    VERIFIED_ANSWERS,
    /** The live questions that reached provers. */
    RECEIVED_QUESTIONS,
    /** The bytes that hosts received from relays and replicas, TLS included. */
    FETCHED_BYTES,
    /** No total: the networks whose budget is now exhausted. */
    EXHAUSTED_BUDGETS,
    BUDGETS_NEAR_LIMIT,
    LOOKUP_HITS,
    LOOKUP_MISSES,
    /** Lookups that a relay answered while it awaited the bundle. */
    AWAITED_LOOKUPS,
    RECEIVED_BUNDLE_BYTES,
    SENT_BUNDLE_BYTES,
    /** No total: 1 for a relay. */
    RELAYS,
    /** No total: the bundles in a relay's store. */
    STORED_BUNDLES,
    STORED_BUNDLE_BYTES,
    HOST_GC_MILLIS,
    HOST_COMPILATION_MILLIS,
    RELAY_GC_MILLIS,
    RELAY_COMPILATION_MILLIS;

    @JsonValue
    @Override
    public String toString() {
        return Labels.format(this);
    }
}
