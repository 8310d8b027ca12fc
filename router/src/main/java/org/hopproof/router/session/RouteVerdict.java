package org.hopproof.router.session;

import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.formats.text.ResultText;

/** The codes for what a router needs to know of a result. They are also the values of the verdict community. */
public final class RouteVerdict {
    public static final byte VALID = 1;

    /** The result has {@link Result#leakProven}, whether it is Invalid or Unknown. */
    public static final byte LEAK = 2;

    /** Also a refusal for another reason than the path itself, so that the router keeps the route. */
    public static final byte UNKNOWN = 3;

    public static final byte MALFORMED = 4;

    /** The node lacked a current log or the capacity to evaluate the path. A router never receives this code. */
    public static final byte NOT_EVALUATED = 16;

    /** The result has {@link Result#leakHeld}. A router receives it as {@link #LEAK}, with a further community. */
    public static final byte HELD = 17;

    private RouteVerdict() {}

    public static byte encodeResult(Result result) {
        if (result.leakProven || result.leakHeld) {
            return LEAK;
        }
        if (result.verdict == Verdict.VALID) {
            return VALID;
        }
        return result.reason == Reason.MALFORMED_PATH ? MALFORMED : UNKNOWN;
    }

    /** As {@link #encodeResult}, but separates {@link #NOT_EVALUATED} from {@link #UNKNOWN}, and {@link #HELD} from {@link #LEAK}. */
    static byte encodeForStore(Result result) {
        if (result.leakHeld) {
            return HELD;
        }
        byte code = encodeResult(result);
        return code == UNKNOWN && (result.reason == Reason.STALE_LOG || result.reason == Reason.OVERLOADED)
                ? NOT_EVALUATED
                : code;
    }

    /** Returns the AS that leaked or poisoned the route of {@code result}, as its incident does, or 0 if none did or several did. */
    public static int findLeaker(Result result, Role role) {
        int[] leakHops = VerdictRules.findLeakHops(result, role);
        int leaker = leakHops.length == 0 ? 0 : ResultText.findLeaker(result, leakHops[0]);
        for (int position = 1; position < leakHops.length; position++) {
            if (ResultText.findLeaker(result, leakHops[position]) != leaker) {
                return 0;
            }
        }
        return leaker;
    }

    /** Returns whether the shipped router configurations reject a route with {@code code}. */
    public static boolean isRejected(int code) {
        return code == LEAK || code == MALFORMED;
    }
}
