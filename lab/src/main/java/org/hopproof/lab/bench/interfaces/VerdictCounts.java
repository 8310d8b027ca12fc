package org.hopproof.lab.bench.interfaces;

import org.hopproof.core.verdict.Verdict;

/**
 * How a table's verdicts compare with the oracle's.
 *
 * @param missedCount routes that were unknown or refused although the oracle decides them
 * @param wrongCount routes that were valid or invalid although the oracle says otherwise
 */
record VerdictCounts(long leakCount, long missedCount, long wrongCount) {
    static VerdictCounts compareVerdicts(Verdict[] actualVerdicts, byte[] expectedVerdicts) {
        long leakCount = 0;
        long missedCount = 0;
        long wrongCount = 0;
        for (int index = 0; index < expectedVerdicts.length; index++) {
            Verdict actual = actualVerdicts[index];
            leakCount += actual == Verdict.INVALID ? 1 : 0;
            if (actual.ordinal() != expectedVerdicts[index]) {
                wrongCount += actual.isDecided() ? 1 : 0;
                missedCount += actual.isDecided() ? 0 : 1;
            }
        }
        return new VerdictCounts(leakCount, missedCount, wrongCount);
    }
}
