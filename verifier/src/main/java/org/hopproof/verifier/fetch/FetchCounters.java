package org.hopproof.verifier.fetch;

import org.hopproof.core.verdict.Reason;

/** One event loop's totals. Only that loop writes them; other threads read them without synchronization. */
public final class FetchCounters {
    public final long[] failedQuestionCounts = new long[Reason.values().length];
    public long sentQuestionCount;
    public long verifiedAnswerCount;

    /** The live questions and the lookups that await their outcome. */
    public int openQuestionCount;

    public int openLookupCount;

    /** Counts live questions only. */
    public long endedQuestionCount;
}
