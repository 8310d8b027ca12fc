package org.hopproof.verifier.fetch;

import java.util.Arrays;
import org.hopproof.core.commitment.OpeningVerifier;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.AnswerListener;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.cache.LinkState;

/** Opens peer claims, and writes what checked openings prove to a query's link. Nothing else writes an answer. Not thread-safe. */
final class AnswerChecker {
    private final OpeningVerifier openingVerifier = new OpeningVerifier();
    private final PeerClaimOpener claimOpener = new PeerClaimOpener();

    /** Stores a live answer whose opening has been verified. */
    void storeAnswer(LinkQuery query, int end, Directory directory, byte[] bytes, int offset, int openingLength) {
        LinkState link = query.link;
        LinkQuery.End asked = query.getEnd(end);
        int index = link.getIndex(end);
        int openingOffset = offset + AnswerListener.PEER_FIELDS_LENGTH;
        addEvidence(query, end, asked.epoch, bytes, openingOffset, openingLength);
        Answer answer = Answer.PROVIDER;
        if (!OpeningVerifier.isProvider(bytes, openingOffset)) {
            asked.storeClaim(bytes, offset);
            // A claim that was opened stays open for its epoch.
            boolean wasOpened = LinkEnd.getCurrentAnswer(link.getWord(end), directory) == Answer.PEER;
            answer = wasOpened ? Answer.PEER : Answer.NOT_PROVIDER;
        }
        link.setWord(end, LinkEnd.create(index, asked.epoch, answer));
    }

    /** Stores a sealed answer whose opening has been verified. Its peer key counts only if it opens the leaf's lock. */
    void storeSealedAnswer(LinkQuery query, int end, byte[] bytes, int offset, int openingLength) {
        LinkState link = query.link;
        int epoch = query.getEnd(end).lookupEpoch;
        int keyOffset = offset + openingLength;
        addEvidence(query, end, epoch, bytes, offset, openingLength);
        Answer answer = OpeningVerifier.isProvider(bytes, offset) ? Answer.PROVIDER : Answer.NOT_PROVIDER;
        if (answer == Answer.NOT_PROVIDER
                && openingVerifier.verifyPeerKey(bytes, OpeningVerifier.getPeerLockOffset(offset), bytes, keyOffset)) {
            answer = Answer.PEER;
            EvidenceCollector evidence = query.querier.evidence();
            if (evidence != null) {
                evidence.addPeerKey(
                        link.getAsn(end),
                        link.getAsn(1 - end),
                        Arrays.copyOfRange(bytes, keyOffset, keyOffset + PeerClaims.KEY_LENGTH));
            }
        }
        link.setWord(end, LinkEnd.create(link.getIndex(end), epoch, answer));
    }

    private static void addEvidence(LinkQuery query, int end, int epoch, byte[] bytes, int offset, int length) {
        EvidenceCollector evidence = query.querier.evidence();
        if (evidence != null) {
            byte[] opening = Arrays.copyOfRange(bytes, offset, offset + length);
            evidence.addProof(new Evidence(query.link.getAsn(end), epoch, query.link.getAsn(1 - end), opening, null));
        }
    }

    /** Opens the claims of both ends, which must name the same pair of epochs. */
    void openClaims(LinkQuery query) {
        LinkState link = query.link;
        int opened =
                claimOpener.openClaims(link.getAsn(0), query.getEnd(0).claim, link.getAsn(1), query.getEnd(1).claim);
        int flags = LinkEnd.PAIRED | (opened == PeerClaimOpener.WITHHELD ? LinkEnd.WITHHELD : 0);
        EvidenceCollector evidence = query.querier.evidence();
        for (int end = 0; end < 2; end++) {
            long word = link.getWord(end) & ~LinkEnd.WITHHELD;
            if ((opened & PeerClaimOpener.FIRST_IS_PEER << end) != 0) {
                word = LinkEnd.create(link.getIndex(end), query.getEnd(end).epoch, Answer.PEER);
                if (evidence != null) {
                    evidence.addPeerKey(link.getAsn(end), link.getAsn(1 - end), claimOpener.copyPeerKey(end));
                }
            }
            link.setWord(end, word | flags);
        }
    }
}
