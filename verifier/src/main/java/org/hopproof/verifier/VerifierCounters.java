package org.hopproof.verifier;

import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Verdict;

/** One event loop's totals. Only that loop writes them; other threads read them without synchronization. */
final class VerifierCounters {
    final long[] verdictCounts = new long[Verdict.values().length];
    final long[] reasonCounts = new long[Reason.values().length];
    final long[] lookupCounts = new long[Verdict.values().length];
    long provenLeakCount;
    long leakingRouteCount;
    long blockedHopCount;
    long pushedChangeCount;
    long unwatchedRouteCount;
}
