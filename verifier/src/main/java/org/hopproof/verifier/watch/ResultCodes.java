package org.hopproof.verifier.watch;

import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/**
 * Packs the parts of a result whose change is pushed into a byte: two flags, the verdict (2 bits) and the reason (4). A held
 * leak has the flag of a proven one, and the reason {@link Reason#STALE_LOG}.
 */
final class ResultCodes {
    /** The code of a route that has not had its first result: a reason that does not exist. See {@link #isAwaiting}. */
    static final int AWAITING = 15;

    /** Added to a route's code, outside its byte: it had a leak, and no result since has had the answers to refute it. */
    static final int LAPSED = 1 << 8;

    /** Added to a code from {@link WatchedRoutes#getLeakCode}: the listeners have only counted the route's leak. */
    static final int OMITTED = 1 << 9;

    private static final int REASON_MASK = 15;
    private static final int LEAK = 1 << 6;
    private static final int LACKS_LINK_TOKEN = 1 << 7;
    private static final Verdict[] VERDICTS = Verdict.values();
    private static final Reason[] REASONS = Reason.values();

    private ResultCodes() {}

    static int encodeResult(Result result) {
        return (result.lacksLinkToken ? LACKS_LINK_TOKEN : 0)
                | (result.leakProven || result.leakHeld ? LEAK : 0)
                | result.verdict.ordinal() << 4
                | result.reason.ordinal();
    }

    /** A route that repeats a leak or a lapse has it while it awaits its first result. */
    static boolean isAwaiting(int code) {
        return (code & REASON_MASK) == AWAITING;
    }

    /** Returns the code of a route that repeats the path of one with {@code code}. */
    static int encodeRepetition(int code) {
        return AWAITING | (code & (LEAK | LAPSED));
    }

    /** Returns whether the route has had a leak that nothing has refuted since. */
    static boolean isLeakOrLapse(int code) {
        return (code & (LEAK | LAPSED)) != 0;
    }

    /** Returns whether the leak is proven or held. */
    static boolean isLeak(int code) {
        return (code & LEAK) != 0;
    }

    static boolean isLeakHeld(int code) {
        return isLeak(code) && (code & REASON_MASK) == Reason.STALE_LOG.ordinal();
    }

    static boolean isOmitted(int code) {
        return (code & OMITTED) != 0;
    }

    static boolean isLapsed(int code) {
        return (code & LAPSED) != 0;
    }

    static Verdict getVerdict(int code) {
        return VERDICTS[getVerdictOrdinal(code)];
    }

    /** {@code code} must not be {@link #AWAITING}. */
    static Reason getReason(int code) {
        return REASONS[code & REASON_MASK];
    }

    static int getVerdictOrdinal(int code) {
        return code >> 4 & 3;
    }
}
