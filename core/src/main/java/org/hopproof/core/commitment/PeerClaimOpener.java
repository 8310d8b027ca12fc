package org.hopproof.core.commitment;

import static org.hopproof.core.commitment.PeerClaims.FIELDS_LENGTH;
import static org.hopproof.core.commitment.PeerClaims.KEY_LENGTH;
import static org.hopproof.core.commitment.PeerClaims.MASKED_KEY_OFFSET;
import static org.hopproof.core.commitment.PeerClaims.RELEASED_VALUE_OFFSET;

import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.PeerLocks;

/**
 * Opens the peer claims in the two {@code not_provider} answers about one link, without allocation. Not thread-safe:
 * each thread has its own instance.
 */
public final class PeerClaimOpener {
    /** The length of a claim: an answer's peer fields followed by its leaf's peer lock. */
    public static final int CLAIM_LENGTH = FIELDS_LENGTH + PeerLocks.DETACHED_LENGTH;

    /** A bit of the result of {@link #openClaims}: the first end has committed the second as its peer. */
    public static final int FIRST_IS_PEER = 1;

    /** A bit of the result of {@link #openClaims}: the second end has committed the first as its peer. */
    public static final int SECOND_IS_PEER = 2;

    /** The whole result of {@link #openClaims} if the pads were withheld, because no end validated a link token. */
    public static final int WITHHELD = 4;

    private final PeerClaims claims = new PeerClaims();
    private final PeerLocks locks = new PeerLocks();
    private final byte[] peerKeys = new byte[2 * KEY_LENGTH];

    /** Fills {@code claim} from the peer fields at {@code offset} and the verified proof that follows them. */
    public static void copyClaim(LeafAddress address, byte[] answer, int offset, byte[] claim) {
        System.arraycopy(answer, offset, claim, 0, FIELDS_LENGTH);
        PeerLocks.detachLock(address, answer, offset + FIELDS_LENGTH, claim, FIELDS_LENGTH);
    }

    /** Returns whether the end released both pads, as it does for a valid link token. */
    public static boolean isReleased(byte[] claim) {
        return claim[0] == Release.SEED.ordinal();
    }

    /**
     * Returns {@link #WITHHELD}, or the bits of the claims that open. Both claims must answer one querier and name the
     * same two epochs; otherwise a true claim may not open. A false claim never opens.
     */
    public int openClaims(int firstAsn, byte[] firstClaim, int secondAsn, byte[] secondClaim) {
        if (isReleased(firstClaim) || isReleased(secondClaim)) {
            claims.derivePads(isReleased(firstClaim) ? firstClaim : secondClaim, RELEASED_VALUE_OFFSET);
        } else if (firstClaim[0] == Release.SHARE.ordinal() && secondClaim[0] == Release.SHARE.ordinal()) {
            claims.derivePads(firstClaim, RELEASED_VALUE_OFFSET, secondClaim, RELEASED_VALUE_OFFSET);
        } else {
            return WITHHELD;
        }
        int result = openClaim(firstClaim, firstAsn, secondAsn, 0) ? FIRST_IS_PEER : 0;
        if (result == 0 && isReleased(firstClaim) && isReleased(secondClaim)) {
            // The seeds differ if only one end lists the other.
            claims.derivePads(secondClaim, RELEASED_VALUE_OFFSET);
        }
        return openClaim(secondClaim, secondAsn, firstAsn, KEY_LENGTH) ? result | SECOND_IS_PEER : result;
    }

    /** Returns the peer key of the first (0) or second (1) claim, which the last {@link #openClaims} must have opened. */
    public byte[] copyPeerKey(int claimIndex) {
        return Arrays.copyOfRange(peerKeys, claimIndex * KEY_LENGTH, (claimIndex + 1) * KEY_LENGTH);
    }

    private boolean openClaim(byte[] claim, int prover, int subject, int keyOffset) {
        claims.applyPad(claim, MASKED_KEY_OFFSET, prover, subject, peerKeys, keyOffset);
        return locks.verifyDetachedLock(claim, FIELDS_LENGTH, peerKeys, keyOffset);
    }
}
