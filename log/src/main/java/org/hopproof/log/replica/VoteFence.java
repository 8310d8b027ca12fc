package org.hopproof.log.replica;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import org.hopproof.net.Fingerprint;

/**
 * Ends the elections that were under way when another replica restarted, since it may have forgotten its vote in them.
 *
 * <p>Each replica has a random token, which it changes before it first answers a restarted replica's probe. A vote
 * request carries the receiver's token as the candidate knew it when the election began, and is dropped if that is not
 * the current one. Any majority that includes the forgotten vote also includes a probed replica. That one either voted
 * before the probe, and reported the term, or no longer votes in that election.
 *
 * <p>Confined to the Raft thread, except for {@link #getToken()}.
 */
final class VoteFence {
    private final SecureRandom random = new SecureRandom();
    private final Map<Fingerprint, Long> incarnations = new HashMap<>();
    private final Map<Fingerprint, Long> peerTokens = new HashMap<>();
    private volatile long token = random.nextLong();

    long getToken() {
        return token;
    }

    long getPeerToken(Fingerprint peer) {
        return peerTokens.getOrDefault(peer, 0L);
    }

    void setPeerToken(Fingerprint peer, long peerToken) {
        peerTokens.put(peer, peerToken);
    }

    /** {@code incarnation} is a random number that the prober draws at each start. */
    void recordProbe(Fingerprint prober, long incarnation) {
        Long previous = incarnations.put(prober, incarnation);
        if (previous == null || previous != incarnation) {
            token = random.nextLong();
        }
    }
}
