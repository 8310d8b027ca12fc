package org.hopproof.node.verifier;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.jspecify.annotations.Nullable;

/** The questions in flight to the two ends of one link, for one verifier. Pooled, and confined to one event loop. */
@SuppressWarnings("NullAway.Init")
final class LinkQuery {
    /** The state of the question to one end. */
    static final class End {
        /** The peer fields and the peer lock of a not_provider answer, kept until the other end has answered. */
        final byte[] claim = new byte[PeerClaimOpener.CLAIM_LENGTH];

        /** Handles of the requests that wait for this end. */
        final LongArrayList waiters = new LongArrayList(2);

        boolean isInFlight;
        boolean hasClaim;
        long linkToken;
        int epoch;
        int subjectEpoch;
        int proverIndex;
    }

    final int id;
    NetworkVerifier verifier;
    LinkCache cache;

    @Nullable
    EvidenceCollector evidence;

    long key;
    private final End end0 = new End();
    private final End end1 = new End();

    LinkQuery(int id) {
        this.id = id;
    }

    End getEnd(int end) {
        return end == 0 ? end0 : end1;
    }

    boolean isIdle() {
        return !end0.isInFlight && !end1.isInFlight;
    }

    void reset(PathRequest request, long newKey) {
        verifier = request.verifier;
        cache = request.getCache();
        evidence = request.evidence;
        key = newKey;
        end0.hasClaim = false;
        end1.hasClaim = false;
        end0.linkToken = 0;
        end1.linkToken = 0;
    }
}
