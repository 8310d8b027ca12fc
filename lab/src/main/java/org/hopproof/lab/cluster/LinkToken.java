package org.hopproof.lab.cluster;

import java.util.Arrays;
import org.hopproof.prover.budget.BudgetState;

/** Both halves of one network's token for one neighbor. A half of 0 is not attached. */
public record LinkToken(long firstHalf, long secondHalf) {
    public static final LinkToken NONE = new LinkToken(0, 0);

    /** Returns the token of network {@code asn} for each of {@code neighborAsns}, under the token key of {@code state}. */
    public static LinkToken[] derive(BudgetState state, int asn, int... neighborAsns) {
        long[] firstHalves = state.createLinkTokens(asn, neighborAsns);
        long[] secondHalves = state.createSecondHalves(asn, neighborAsns);
        LinkToken[] tokens = new LinkToken[neighborAsns.length];
        Arrays.setAll(tokens, index -> new LinkToken(firstHalves[index], secondHalves[index]));
        return tokens;
    }
}
