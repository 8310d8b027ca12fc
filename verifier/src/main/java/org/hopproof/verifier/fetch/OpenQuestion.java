package org.hopproof.verifier.fetch;

import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.sealed.TokenKind;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.AnswerCache;

/** A lookup or a live question that has no outcome yet. Its index is its tag. Confined to one event loop. */
final class OpenQuestion extends Slot<Querier> {
    /** The subject's leaf in the commitment of {@link #epoch}. */
    final LeafAddress address = new LeafAddress();

    int prover;
    int subject;
    int proverIndex;
    int epoch;

    /** The {@link LogReader#getVersion} at which it was sent. */
    int logVersion;

    /** Where its end was in the cache when it was sent. */
    int end;

    /** {@link AnswerCache#LOOKING_UP} or one of the two flags of {@link AnswerCache#ASKING}. */
    int kind;

    /** Whether its querier keeps evidence. */
    boolean needsProof;

    // Of a live question. The hash is of all the route's candidates, including those that a search has excluded.
    int tokenHash;
    int tokenCount;
    int subjectEpoch;
    boolean isRefresh;

    // Of a lookup.
    /** May have {@link AnswerCache#LOOKUP_TOKEN_BIT}. */
    long firstHalf;

    long secondHalf;
    long waiter;

    /** Whether the lookup is that of its end, which is {@link AnswerCache#LOOKING_UP}. Otherwise it is private to its waiter. */
    boolean isShared;

    /** Whether the lookup has added its link, with {@link #firstHalf} as the end's token. */
    boolean isOfNewLink;

    OpenQuestion(SlotTable<?, Querier> table, int index) {
        super(table, index);
    }

    /** Loads fields from both ends of the object and of its address into the core's cache. The caller must keep the result. */
    int prefetchFields() {
        return index + kind + address.prefetchFields();
    }

    boolean isLookup() {
        return kind == AnswerCache.LOOKING_UP;
    }

    TokenKind getTokenKind() {
        return firstHalf < AnswerCache.LOOKUP_TOKEN_BIT ? TokenKind.LINK : TokenKind.LOOKUP;
    }

    long getBareFirstHalf() {
        return firstHalf & ~AnswerCache.LOOKUP_TOKEN_BIT;
    }

    boolean isPrivateLookup() {
        return isLookup() && !isShared;
    }

    /** Returns whether the question is about the prover's own leaf, which speaks for the subjects without one. */
    boolean isAboutOwnLeaf() {
        return prover == subject;
    }

    boolean isCurrent(LogReader log) {
        return logVersion == log.getVersion() || log.getDirectory().getEpoch(proverIndex) == epoch;
    }

    /** Sets the fields that both kinds have. The prover must have a leaf for the subject. */
    void setEnd(int newProver, int newProverIndex, int newSubject, int subjectIndex, int newEnd, LogReader log) {
        Directory directory = log.getDirectory();
        prover = newProver;
        subject = newSubject;
        proverIndex = newProverIndex;
        end = newEnd;
        logVersion = log.getVersion();
        epoch = directory
                .locateLeaf(newProverIndex, newSubject, subjectIndex, address)
                .getEpoch();
    }
}
