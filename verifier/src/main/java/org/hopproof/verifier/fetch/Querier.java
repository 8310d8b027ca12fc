package org.hopproof.verifier.fetch;

import org.hopproof.verifier.cache.AnswerCache;
import org.jspecify.annotations.Nullable;

/**
 * On whose behalf questions are sent, and where their answers go.
 *
 * @param evidence keeps the proofs; {@code cache} is then private to one request
 */
public record Querier(int asn, AnswerCache cache, @Nullable EvidenceCollector evidence) {}
