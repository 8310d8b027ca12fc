package org.hopproof.verifier.fetch;

import org.hopproof.verifier.cache.AnswerCache;
import org.jspecify.annotations.Nullable;

/** On whose behalf questions are sent, and where their answers go. Confined to one event loop. */
public final class Querier extends SlotOwner {
    private final int asn;
    private final AnswerCache cache;
    private final @Nullable EvidenceCollector evidence;

    /** {@code evidence} keeps the proofs; {@code cache} is then private to one request. */
    public Querier(int asn, AnswerCache cache, @Nullable EvidenceCollector evidence) {
        this.asn = asn;
        this.cache = cache;
        this.evidence = evidence;
    }

    public int getAsn() {
        return asn;
    }

    public AnswerCache getCache() {
        return cache;
    }

    /** Unlike {@link #getEvidence}, this is inlined before the first request for proofs has loaded their classes. */
    public boolean hasEvidence() {
        return evidence != null;
    }

    public @Nullable EvidenceCollector getEvidence() {
        return evidence;
    }
}
