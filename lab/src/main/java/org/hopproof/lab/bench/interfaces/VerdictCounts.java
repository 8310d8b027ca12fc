package org.hopproof.lab.bench.interfaces;

import org.hopproof.router.session.RouteVerdict;

/**
 * How a table's verdicts compare with the oracle's. Both are {@link RouteVerdict} codes.
 *
 * @param missedCount routes that were unknown or refused although the oracle finds them valid or leaked
 * @param wrongCount routes that were valid or proven leaks although the oracle says otherwise
 */
record VerdictCounts(long leakCount, long missedCount, long wrongCount) {
    static VerdictCounts compareVerdicts(byte[] actualVerdicts, byte[] expectedVerdicts) {
        long leakCount = 0;
        long missedCount = 0;
        long wrongCount = 0;
        for (int index = 0; index < expectedVerdicts.length; index++) {
            byte actual = actualVerdicts[index];
            leakCount += actual == RouteVerdict.LEAK ? 1 : 0;
            if (actual != expectedVerdicts[index]) {
                wrongCount += actual == RouteVerdict.UNKNOWN ? 0 : 1;
                missedCount += actual == RouteVerdict.UNKNOWN ? 1 : 0;
            }
        }
        return new VerdictCounts(leakCount, missedCount, wrongCount);
    }
}
