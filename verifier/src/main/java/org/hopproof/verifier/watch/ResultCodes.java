package org.hopproof.verifier.watch;

import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;

/** Packs the parts of a result whose change is pushed into a byte: two flags, the verdict (2 bits) and the reason (4). */
final class ResultCodes {
    /** The code of a route that has not had its first result: a reason that does not exist. */
    static final int AWAITING = 15;

    private static final int LEAK_PROVEN = 1 << 6;
    private static final int LACKS_LINK_TOKEN = 1 << 7;
    private static final Verdict[] VERDICTS = Verdict.values();

    private ResultCodes() {}

    static int encodeResult(Result result) {
        return (result.lacksLinkToken ? LACKS_LINK_TOKEN : 0)
                | (result.leakProven ? LEAK_PROVEN : 0)
                | result.verdict.ordinal() << 4
                | result.reason.ordinal();
    }

    static boolean isLeakProven(int code) {
        return (code & LEAK_PROVEN) != 0;
    }

    static Verdict getVerdict(int code) {
        return VERDICTS[code >> 4 & 3];
    }
}
