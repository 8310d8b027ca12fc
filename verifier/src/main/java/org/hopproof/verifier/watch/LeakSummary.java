package org.hopproof.verifier.watch;

import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;

/** What a watched path keeps of a result with a proven leak. {@code leakEnds} is from {@link VerdictRules#findLeakEnds}. */
record LeakSummary(int citationHash, int leakHopHash, int citedEnds, int leakEnds) {
    /** Hashes all that a report of the leak shows of its hops: their types, answers, public records and epochs. */
    static int hashCitations(Result result) {
        long hash = 0;
        for (int hop = 0; hop < result.hopCount; hop++) {
            long senderEpoch = isCited(result, 2 * hop) ? result.getSenderEpoch(hop) : 0;
            int receiverEpoch = isCited(result, 2 * hop + 1) ? result.getReceiverEpoch(hop) : 0;
            hash = SecretHash.addWord(hash, result.getAspaCode(hop) << 8 | result.hopCodes[hop]);
            hash = SecretHash.addWord(hash, senderEpoch << 32 | Integer.toUnsignedLong(receiverEpoch));
        }
        return (int) SecretHash.finishHash(hash);
    }

    static int hashLeakHops(Result result, Role role) {
        int[] leakHops = VerdictRules.findLeakHops(result, role);
        return (int) SecretHash.hashInts(leakHops, 0, leakHops.length);
    }

    /** Returns a bit for each end whose answer {@code result} cites. Ends that are 16 hops apart share one. */
    static int findCitedEnds(Result result) {
        int mask = 0;
        for (int endIndex = 0; endIndex < 2 * result.hopCount; endIndex++) {
            mask |= isCited(result, endIndex) ? 1 << endIndex : 0;
        }
        return mask;
    }

    private static boolean isCited(Result result, int endIndex) {
        return (result.hopCodes[endIndex >> 1] >> (2 * (endIndex & 1)) & 3) != 0;
    }
}
