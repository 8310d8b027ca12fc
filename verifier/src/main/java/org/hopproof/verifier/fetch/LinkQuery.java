package org.hopproof.verifier.fetch;

import java.util.Arrays;
import org.hopproof.core.commitment.PeerClaimOpener;
import org.hopproof.core.sealed.SealedAnswerCipher;
import org.hopproof.log.directory.Directory;
import org.hopproof.transport.Question;
import org.hopproof.verifier.cache.LinkState;

/**
 * The questions in flight to the two ends of one link, for one network. It owns the link's cache entry and works on a
 * copy of it. Pooled, and confined to one event loop.
 */
@SuppressWarnings("NullAway.Init")
final class LinkQuery {
    /** The state of the question to one end. The usual single waiter and token are fields, which saves cache misses. */
    static final class End {
        private static final byte[] NO_CLAIM = {};
        private static final long[] NO_VALUES = {};

        /** The peer claim of a not_provider answer, kept until the other end has answered. */
        byte[] claim = NO_CLAIM;

        /** The requests of this event loop that wait for this end. */
        int waiterCount;

        /** The candidates for the link token; they fit in one question. */
        int linkTokenCount;

        private long firstWaiter;
        private long firstLinkToken;
        private long[] furtherWaiters = NO_VALUES;
        private long[] furtherLinkTokens = NO_VALUES;

        /** The hash of all the route's candidates, including those that a search has excluded. */
        int tokenHash;

        boolean wereTokensRefused;

        /** Whether a route allows this question; see {@code NormalizedPath.isSubjectAllowed}. */
        boolean isAllowed;

        /** The halves of one route's token, for a lookup that has not started. Without one, the second is 0. */
        long firstHalf;

        long secondHalf;
        final byte[] idAndKey = new byte[SealedAnswerCipher.ID_LENGTH + SealedAnswerCipher.KEY_LENGTH];
        int lookupEpoch;
        boolean hasLookedUp;
        /** A lookup may run beside a live question, so that a silent prover does not delay it. */
        boolean isLookingUp;
        /** Whether a live question is in flight. */
        boolean isInFlight;

        boolean requiresToken;
        boolean hasClaim;
        int epoch;
        int subjectEpoch;

        /** Of the commitment of {@link #epoch}. Reading it again for the answer would be a cache miss. */
        int leafCount;

        boolean isPending() {
            return isInFlight || isLookingUp;
        }

        void reset() {
            secondHalf = 0;
            hasLookedUp = false;
            linkTokenCount = 0;
            tokenHash = 0;
            wereTokensRefused = false;
            isAllowed = false;
            hasClaim = false;
        }

        void addWaiter(long handle) {
            if (waiterCount == 0) {
                firstWaiter = handle;
            } else {
                if (waiterCount > furtherWaiters.length) {
                    furtherWaiters = Arrays.copyOf(furtherWaiters, 2 * waiterCount + 2);
                }
                furtherWaiters[waiterCount - 1] = handle;
            }
            waiterCount++;
        }

        long getWaiter(int index) {
            return index == 0 ? firstWaiter : furtherWaiters[index - 1];
        }

        void setLinkTokens(long[] tokens, int count) {
            linkTokenCount = count;
            firstLinkToken = count == 0 ? 0 : tokens[0];
            if (count > 1) {
                furtherLinkTokens = Arrays.copyOfRange(tokens, 1, count);
            }
        }

        long getLinkToken(int index) {
            return index == 0 ? firstLinkToken : furtherLinkTokens[index - 1];
        }

        void storeClaim(byte[] answer, int offset) {
            if (claim.length == 0) {
                claim = new byte[PeerClaimOpener.CLAIM_LENGTH];
            }
            PeerClaimOpener.copyClaim(answer, offset, claim);
            hasClaim = true;
        }
    }

    final int id;
    final LinkState link = new LinkState();
    Querier querier;
    /** Whether only refreshes wait for this query, so that it need not ask live while a relay awaits the bundle. */
    boolean isBackground;
    /** See {@link AnswerRequest#maxTwoRoundsMillis}. */
    int maxTwoRoundsMillis;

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
        return !end0.isPending() && !end1.isPending();
    }

    void reset(Querier newQuerier, LinkState source) {
        querier = newQuerier;
        link.copyFrom(source);
        end0.reset();
        end1.reset();
    }
}
