package org.hopproof.verifier.cache;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenCustomHashMap;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.crypto.SecretHash;
import org.jspecify.annotations.Nullable;

/** The peer claims of live not_provider answers, kept until the other end of their link has answered. Not thread-safe. */
public final class UnpairedClaims {
    /** One end's claim. It opens only with one of the other end that names the same two epochs. */
    public static final class Claim {
        public final byte[] bytes = new byte[PeerClaimOpener.CLAIM_LENGTH];
        private final int epoch;
        private final int subjectEpoch;

        public Claim(int epoch, int subjectEpoch) {
            this.epoch = epoch;
            this.subjectEpoch = subjectEpoch;
        }
    }

    /** Past this all are dropped, which costs a repeated question for each that was still needed. */
    private static final int MAX_CLAIM_COUNT = 1 << 15;

    private final Long2ObjectOpenCustomHashMap<Claim> claims =
            new Long2ObjectOpenCustomHashMap<>(0, SecretHash.LONG_STRATEGY);

    public void putClaim(int prover, int subject, Claim claim) {
        if (claims.size() == MAX_CLAIM_COUNT) {
            clear();
        }
        claims.put(getKey(prover, subject), claim);
    }

    /** Returns the claim of {@code prover} about {@code subject}, if it is of these epochs. */
    public @Nullable Claim findClaim(int prover, int epoch, int subject, int subjectEpoch) {
        Claim claim = claims.get(getKey(prover, subject));
        return claim != null && claim.epoch == epoch && claim.subjectEpoch == subjectEpoch ? claim : null;
    }

    public void removeClaim(int prover, int subject) {
        if (!claims.isEmpty()) {
            claims.remove(getKey(prover, subject));
        }
    }

    void clear() {
        claims.clear();
    }

    private static long getKey(int prover, int subject) {
        return (long) prover << 32 | Integer.toUnsignedLong(subject);
    }
}
