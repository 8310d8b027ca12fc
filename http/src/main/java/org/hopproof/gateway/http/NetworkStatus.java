package org.hopproof.gateway.http;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/networks/{asn}/status}. The counts run from the start of the host.
 *
 * @param access what the presented credential grants
 * @param epoch the epoch that the node can prove, or 0
 * @param operatorAction the cause and the remedy, if {@code state} lasts until the operator acts
 */
public record NetworkStatus(
        long asn,
        String access,
        String state,
        int epoch,
        @Nullable String operatorAction,
        long receivedQuestions,
        long leakCount) {}
