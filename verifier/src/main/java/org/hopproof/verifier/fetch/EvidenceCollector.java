package org.hopproof.verifier.fetch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Result;
import org.hopproof.verifier.cache.AnswerCache;
import org.hopproof.verifier.cache.CacheLock;
import org.hopproof.verifier.cache.LinkEnd;

/** Keeps the openings of a request for proofs, for which every answer is fetched again. Not thread-safe. */
public final class EvidenceCollector {
    private record Citation(int asn, int subject) {}

    private final Map<Citation, Evidence> proofs = new HashMap<>();

    private EvidenceCollector() {}

    /** Returns a querier with a private cache that has the tokens of {@code source}, so that it spends no budget. */
    public static Querier createQuerier(NormalizedPath path, Querier source) {
        AnswerCache cache = new AnswerCache(null);
        AnswerCache shared = source.getCache();
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(shared);
            for (int hop = 0; hop < path.getHopCount(); hop++) {
                int sender = path.asns[hop];
                int receiver = path.asns[hop + 1];
                int sharedEnd = shared.findEnd(sender, receiver);
                if (sharedEnd != AnswerCache.NO_END && cache.findEnd(sender, receiver) == AnswerCache.NO_END) {
                    int senderIndex = LinkEnd.getIndex(shared.getWord(sharedEnd));
                    int end = cache.addLink(
                            sender, senderIndex, receiver, LinkEnd.getIndex(shared.getWord(sharedEnd ^ 1)));
                    for (int side = 0; side < 2; side++) {
                        cache.setAnswerToken(end ^ side, shared.getAnswerToken(sharedEnd ^ side));
                        cache.offerLinkToken(end ^ side, shared.getLinkToken(sharedEnd ^ side));
                        cache.setSealingToken(
                                end ^ side,
                                shared.getSealingHalf(sharedEnd ^ side, 0),
                                shared.getSealingHalf(sharedEnd ^ side, 1));
                    }
                }
            }
        }
        return new Querier(source.getAsn(), cache, new EvidenceCollector());
    }

    /** Adds {@code proof}, unless one of the same epoch is present: that one may hold the peer key. */
    public void addProof(Evidence proof) {
        proofs.merge(
                new Citation(proof.asn(), proof.subject()),
                proof,
                (old, added) -> old.epoch() == added.epoch() ? old : added);
    }

    void addPeerKey(int asn, int subject, byte[] peerKey) {
        proofs.computeIfPresent(
                new Citation(asn, subject),
                (unused, proof) -> new Evidence(asn, proof.epoch(), subject, proof.opening(), peerKey));
    }

    /** Returns the proof of each citation of {@code result}, in hop order. */
    public List<Evidence> getProofs(Result result) {
        List<Evidence> cited = new ArrayList<>();
        for (int hop = 0; hop < result.hopCount; hop++) {
            addCited(cited, result.getSenderAnswer(hop), result.asns[hop], result.asns[hop + 1]);
            addCited(cited, result.getReceiverAnswer(hop), result.asns[hop + 1], result.asns[hop]);
        }
        return cited;
    }

    private void addCited(List<Evidence> cited, Answer answer, int asn, int subject) {
        // A subject without a leaf is answered by the network's own leaf.
        Evidence proof = proofs.getOrDefault(new Citation(asn, subject), proofs.get(new Citation(asn, asn)));
        if (answer != Answer.NONE && proof != null && !cited.contains(proof)) {
            cited.add(proof);
        }
    }
}
