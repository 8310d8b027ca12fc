package org.hopproof.node.verifier.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.transport.Question;
import org.hopproof.node.verifier.cache.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * The questions in flight to the two ends of one link, for one network. It owns the link's cache entry and works on a
 * copy of it. Pooled, and confined to one event loop.
 */
@SuppressWarnings("NullAway.Init")
final class LinkQuery {
    /** The state of the question to one end. */
    static final class End {
        /** The peer claim of a not_provider answer, kept until the other end has answered. */
        final byte[] claim = new byte[PeerClaimOpener.CLAIM_LENGTH];

        /** Handles of this event loop's requests that wait for this end. */
        final LongArrayList waiters = new LongArrayList(2);

        /** The candidates for the link token; they fit in one question. */
        final LongArrayList linkTokens = new LongArrayList(1);

        /** The limit that counts the subject, after a question without a token. */
        @Nullable
        SubjectLimit reservation;

        /** The hash of all the route's candidates, including those that a search has excluded. */
        int tokenHash;

        boolean wereTokensRefused;

        /** Whether a route allows this question; see {@link AnswerFetcher#isSubjectAllowed}. */
        boolean isAllowed;

        /** Whether the answer could prove a leak, which exempts the question from the {@link SubjectLimit}. */
        boolean isLeakWitness;

        boolean isInFlight;
        boolean requiresToken;
        boolean wasSentWithoutToken;
        boolean hasClaim;
        int epoch;
        int subjectEpoch;

        void reset() {
            linkTokens.clear();
            tokenHash = 0;
            wereTokensRefused = false;
            isAllowed = false;
            isLeakWitness = false;
            wasSentWithoutToken = false;
            hasClaim = false;
        }

        boolean isReleased() {
            return hasClaim && PeerClaimOpener.isReleased(claim);
        }
    }

    final int id;
    final LinkState link = new LinkState();
    Querier querier;
    private final End end0 = new End();
    private final End end1 = new End();

    LinkQuery(int id) {
        this.id = id;
    }

    /** Sets the fields of {@code question} that do not depend on tokens. */
    static void describeQuestion(Question question, Querier querier, LinkState link, int end, Directory directory) {
        question.querier = querier.asn();
        question.prover = link.getAsn(end);
        question.subject = link.getAsn(1 - end);
        question.proverEpoch = directory.getEpoch(link.getIndex(end));
        question.subjectEpoch = directory.getEpoch(link.getIndex(1 - end));
    }

    End getEnd(int end) {
        return end == 0 ? end0 : end1;
    }

    boolean isIdle() {
        return !end0.isInFlight && !end1.isInFlight;
    }

    void reset(Querier newQuerier, LinkState source) {
        querier = newQuerier;
        link.copyFrom(source);
        end0.reset();
        end1.reset();
    }
}
