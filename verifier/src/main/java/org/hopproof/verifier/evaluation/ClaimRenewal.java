package org.hopproof.verifier.evaluation;

import org.hopproof.core.verdict.Reason;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.fetch.LogReader;

/**
 * Decides when peer claims that did not prove a peering are asked for again. Unlike an answer, they change within an
 * epoch: with {@code open_peerings}, and when an end learns its peer's new key. The log shows a change of that
 * setting as a security change or, if it was made in the configuration file, as a restart.
 */
final class ClaimRenewal {
    /** With the interval of the retries, this is within the 30 s in which a verdict reflects a change. */
    private static final int MIN_INTERVAL_MILLIS = 20_000;

    /** The time in which a change that the log records has reached all hosts of its network. */
    private static final int PROPAGATION_MILLIS = 10_000;

    /** Limits the whole federation to 200,000 renewing questions a second, if a tenth of the cached links were withheld. */
    private static final int CACHED_LINKS_PER_MILLI = 1_000;

    private ClaimRenewal() {}

    /** The ends of the link of {@code end} are {@link LinkEnd#PAIRED}. The caller holds the lock of {@code cache}. */
    static boolean isDue(AnswerCache cache, int end, LogReader log) {
        // Every verifier whose routes lack tokens has withheld claims, so their interval grows with the federation.
        long scaledMillis = (cache.getWord(end) & LinkEnd.WITHHELD) == 0
                ? 0
                : (long) log.getDirectory().getMemberCount() * cache.getLinkCount() / CACHED_LINKS_PER_MILLI;
        long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, scaledMillis);
        return isEndDue(cache, end, log, intervalMillis) || isEndDue(cache, end ^ 1, log, intervalMillis);
    }

    private static boolean isEndDue(AnswerCache cache, int end, LogReader log, long intervalMillis) {
        long ageMillis = cache.getOutcomeAgeMillis(end, log.getNowMillis());
        long propagatedMillis = log.getSettingsAgeMillis(cache.getAsn(end)) - PROPAGATION_MILLIS;
        return ageMillis >= intervalMillis
                || (propagatedMillis >= 0 && ageMillis > propagatedMillis)
                || log.hasRestartedWithin(LinkEnd.getIndex(cache.getWord(end)), ageMillis)
                || LinkEnd.getFailure(cache.getWord(end)) != Reason.NONE;
    }
}
