package org.hopproof.lab.cluster;

import java.util.Arrays;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.proto.NetworkState;

/** Both halves of one network's token for one neighbor. A half of 0 is not attached. */
public record LinkToken(long firstHalf, long secondHalf) {
    public static final LinkToken NONE = new LinkToken(0, 0);

    /** Returns the token that {@code network} exports for each of {@code neighborAsns}: no second half unless it seals. */
    public static LinkToken[] derive(NetworkState network, int... neighborAsns) {
        int asn = network.getAsn();
        BudgetState state = BudgetState.fromRecord(network);
        long[] firstHalves = state.createLinkTokens(asn, neighborAsns);
        long[] secondHalves = network.getIsSealingEnabled()
                ? state.createSecondHalves(asn, neighborAsns)
                : new long[neighborAsns.length];
        LinkToken[] tokens = new LinkToken[neighborAsns.length];
        Arrays.setAll(tokens, index -> new LinkToken(firstHalves[index], secondHalves[index]));
        return tokens;
    }
}
