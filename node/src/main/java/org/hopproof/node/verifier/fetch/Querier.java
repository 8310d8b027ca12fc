package org.hopproof.node.verifier.fetch;

import org.hopproof.node.verifier.cache.AnswerCache;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf questions are sent, and where their answers go.
 *
 * @param clientKey the client that {@code subjectLimit} counts for; clients with equal keys share one count
 * @param evidence keeps the proofs; {@code cache} is then private to one request
 */
public record Querier(
        int asn,
        AnswerCache cache,
        SubjectLimit subjectLimit,
        int clientKey,
        @Nullable EvidenceCollector evidence) {}
