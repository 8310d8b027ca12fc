package org.hopproof.node.verifier;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.Result;

/** The private cache of a request for proofs: every answer is fetched again and its opening is kept. */
final class EvidenceCollector {
    private record Citation(int asn, int subject) {}

    final LinkCache cache = new LinkCache(null);
    private final Map<Citation, Evidence> proofs = new HashMap<>();

    /** Takes over the answer tokens of the path's links, so that asking again costs no budget. */
    EvidenceCollector(NormalizedPath path, LinkCache source) {
        for (int hop = 0; hop < path.getHopCount(); hop++) {
            long key = LinkCache.getKey(path.asns[hop], path.asns[hop + 1]);
            int sourceEntry = source.find(key);
            if (sourceEntry != LinkCache.ABSENT && cache.find(key) == LinkCache.ABSENT) {
                int entry = cache.insert(key, source.getIndex(sourceEntry, 0), source.getIndex(sourceEntry, 1));
                cache.setAnswerToken(entry, 0, source.getAnswerToken(sourceEntry, 0));
                cache.setAnswerToken(entry, 1, source.getAnswerToken(sourceEntry, 1));
            }
        }
    }

    void addProof(Evidence proof) {
        proofs.put(new Citation(proof.asn(), proof.subject()), proof);
    }

    void addPeerKey(int asn, int subject, byte[] peerKey) {
        proofs.computeIfPresent(
                new Citation(asn, subject),
                (unused, proof) -> new Evidence(asn, proof.epoch(), subject, proof.opening(), peerKey));
    }

    /** Returns the proof of each citation of {@code result}, in hop order. */
    List<Evidence> getProofs(Result result) {
        List<Evidence> cited = new ArrayList<>();
        for (int hop = 0; hop < result.hopCount; hop++) {
            addCited(cited, result.getSenderAnswer(hop), result.asns[hop], result.asns[hop + 1]);
            addCited(cited, result.getReceiverAnswer(hop), result.asns[hop + 1], result.asns[hop]);
        }
        return cited;
    }

    private void addCited(List<Evidence> cited, Answer answer, int asn, int subject) {
        Evidence proof = proofs.get(new Citation(asn, subject));
        if (answer != Answer.NONE && proof != null) {
            cited.add(proof);
        }
    }
}
