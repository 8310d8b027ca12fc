package org.hopproof.verifier.evaluation;

import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.AspaRecords;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.log.directory.Directory;
import org.hopproof.verifier.cache.HopCodes;
import org.hopproof.verifier.fetch.EvidenceCollector;
import org.hopproof.verifier.fetch.LogReader;
import org.hopproof.verifier.path.PathStore;

/**
 * Reads the answers of a path from the cache into a result, and decides it. Confined to one event loop.
 *
 * <p>The proven up-ramp from the origin and the proven down-ramp to the neighbor leave a gap, and only answers about
 * hops in the gap can change the verdict or prove a leak. All answers are read against one directory and only for its
 * current epochs, so a verdict never mixes two epochs of a network. The fields describe the path that was read last.
 */
final class PathEvaluator {
    private static final int PROVIDER = Answer.PROVIDER.ordinal();
    private static final Relation[] RELATIONS = Relation.values();
    private static final Role[] ROLES = Role.values();

    final Result result = new Result();

    /** Without the hop to the verifier. */
    int hopCount;

    int gapStart;
    int gapEnd;

    /** Whether only the downstream procedure applies. */
    boolean isDownstream;

    /** Whether the verifier lacks a usable log or its own commitment, and so has read no answer. */
    boolean isUnproven;

    /** Set by the {@link QuestionPlanner}, which visits each hop of the gap. */
    boolean hasMutualTransitInGap;

    private final LogReader log;
    private final LinkBatch links;
    private final Supplier<AspaRecords> aspaSupplier;
    private int firstLink;
    private int roleOrdinal;
    private int relationOrdinal;

    PathEvaluator(LogReader log, LinkBatch links, Supplier<AspaRecords> aspaSupplier) {
        this.links = links;
        this.log = log;
        this.aspaSupplier = aspaSupplier;
    }

    /** Like {@link #readPath}, for the path of {@code evaluation}. */
    boolean readEvaluation(Evaluation evaluation, PathSource source, int batchLink) {
        PathStore store = source.store;
        int pathId = evaluation.pathId;
        boolean isFinal = readPath(
                source,
                store.getPage(pathId),
                PathStore.getAsnsOffset(pathId),
                store.getLength(pathId),
                store.getRole(pathId),
                batchLink);
        evaluation.clearFindings();
        evaluation.isRetryable = isUnproven;
        return isFinal;
    }

    /**
     * Reads the path of {@code length} ASNs at {@code offset}. Returns true when {@link #result} is final, and false when
     * answers in the gap may change it.
     *
     * @param batchLink the path's first link in the {@link LinkBatch}, or {@link LinkBatch#NO_LINK} to read the cache
     */
    boolean readPath(PathSource source, int[] asns, int offset, int length, Role role, int batchLink) {
        hopCount = length - 1;
        firstLink = batchLink;
        roleOrdinal = role.ordinal();
        result.reset(role == Role.OBSERVER ? hopCount : length);
        OwnPolicy.Snapshot own = source.readView(log);
        isUnproven = !log.isUsable() || (own == null && role != Role.OBSERVER && source.getProposedPolicy() == null);
        if (isUnproven) {
            setUnproven(source, asns, offset, log.isUsable() ? Reason.NO_COMMITMENT : Reason.STALE_LOG);
            return true;
        }
        if (batchLink == LinkBatch.NO_LINK) {
            source.querier.getCache().readHops(asns, offset, hopCount, log.getDirectory(), result);
        } else {
            links.readHops(batchLink, hopCount, log.getDirectory(), result);
        }
        Relation relation = role == Role.OBSERVER
                ? Relation.NONE
                : own == null ? readUncommittedHop(source) : readOwnHop(source, own, role);
        relationOrdinal = relation.ordinal();
        isDownstream = !VerdictRules.selectsUpstream(role, relation);
        findGap();
        boolean isFinal = gapStart == gapEnd
                || (isDownstream && gapEnd - gapStart == 1 && result.getHopType(gapStart) == HopType.PEER);
        if (isFinal) {
            VerdictRules.decidePath(result, hopCount, relation, role, Reason.NONE);
            attachProofs(source);
        }
        return isFinal;
    }

    /** Returns the network at the end with {@code endIndex}. Its subject is the one at {@code endIndex ^ 1}. */
    int getEndAsn(int endIndex) {
        return result.asns[(endIndex + 1) >> 1];
    }

    /** Returns true if the cache had the link of {@code hop}, with or without an answer. False proves nothing. */
    boolean hasFoundLink(int hop) {
        return firstLink != LinkBatch.NO_LINK && links.isCached(firstLink + hop);
    }

    /** Returns the directory index of {@link #getEndAsn}, or -1. Another event loop may have found it in a larger directory. */
    int findEndIndex(int endIndex) {
        return firstLink == LinkBatch.NO_LINK
                ? log.getDirectory().findIndex(getEndAsn(endIndex))
                : links.getIndex(2 * firstLink + endIndex);
    }

    /**
     * Keeps the hops of the path that was read last in its record, while it waits. Returns false if {@link #decideCitedPath}
     * could not use them.
     */
    boolean storeCitations(Evaluation evaluation, PathSource source) {
        evaluation.viewVersion = source.getViewVersion();
        evaluation.relationOrdinal = (byte) relationOrdinal;
        // The type of a mutual-transit hop in the gap depends on the answers to come.
        return !hasMutualTransitInGap
                && !source.querier.hasEvidence()
                && source.store.storeCitations(evaluation.pathId, result);
    }

    /** Returns whether the citations of a {@link Evaluation#CITED} path prove it Valid. {@link #result} is then final. */
    boolean decideCitedPath(Evaluation evaluation, PathSource source) {
        OwnPolicy.Snapshot own = source.readView(log);
        if (source.getViewVersion() != evaluation.viewVersion) {
            return false;
        }
        int pathId = evaluation.pathId;
        PathStore store = source.store;
        Role role = store.getRole(pathId);
        int pathHopCount = store.getLength(pathId) - 1;
        store.loadCitations(pathId, source.querier.getAsn(), own == null ? 0 : own.getEpoch(), result);
        VerdictRules.decidePath(result, pathHopCount, RELATIONS[evaluation.relationOrdinal], role, Reason.NONE);
        evaluation.clearFindings();
        return result.verdict == Verdict.VALID;
    }

    /** Decides the path that was read last. {@code missingCause} is why answers in its gap are missing, if any are. */
    void decidePath(Evaluation evaluation, PathSource source, Reason missingCause) {
        if (missingCause != Reason.NONE) {
            citeAspaRecords();
        }
        VerdictRules.decidePath(result, hopCount, RELATIONS[relationOrdinal], ROLES[roleOrdinal], missingCause);
        if (result.verdict.isDecided()) {
            // A missing answer may still show another leaker.
            evaluation.isRetryable &= result.leakProven;
        } else if (result.reason == Reason.PEERING_UNCONFIRMED && missingCause != Reason.NONE) {
            // Both ends have answered, but their claims could not be fetched together.
            result.reason = missingCause;
        }
        result.lacksLinkToken = evaluation.lacksLinkToken
                && (result.reason == Reason.PEERING_UNCONFIRMED || result.reason == Reason.BUDGET_EXCEEDED);
        attachProofs(source);
    }

    private void attachProofs(PathSource source) {
        EvidenceCollector evidence = source.querier.hasEvidence() ? source.querier.getEvidence() : null;
        if (evidence != null) {
            result.evidence = evidence.getProofs(result);
        }
    }

    /** Cites the own leaf of the end at {@code endIndex}, which answers not_provider for a subject without a leaf. */
    void citeExclusion(int endIndex, int epoch) {
        int hop = endIndex >> 1;
        result.hopCodes[hop] =
                HopCodes.getCode(result.hopCodes[hop] | Answer.NOT_PROVIDER.ordinal() << (2 * (endIndex & 1)));
        result.epochs[endIndex] = epoch;
    }

    /** Tells the source which of the refused ends keep the path that was decided last from being a proven leak. */
    void reportBlockedEnds(PathSource source, IntPredicate isRefused) {
        for (int endIndex : VerdictRules.findBlockedEnds(
                result, hopCount, RELATIONS[relationOrdinal], ROLES[roleOrdinal], isRefused)) {
            source.reportBlockedHop(getEndAsn(endIndex), getEndAsn(endIndex ^ 1));
        }
    }

    private void findGap() {
        byte[] codes = result.hopCodes;
        int start = 0;
        while (start < hopCount && HopCodes.getAnswer(codes[start], 0) == PROVIDER) {
            start++;
        }
        int end = hopCount;
        while (isDownstream && end > start && HopCodes.getAnswer(codes[end - 1], 1) == PROVIDER) {
            end--;
            // A mutual-transit hop reads as up, except on the down-ramp.
            if (HopCodes.getAnswer(codes[end], 0) == PROVIDER) {
                result.setHopType(end, HopType.DOWN);
            }
        }
        gapStart = start;
        gapEnd = end;
    }

    /** As {@link #readOwnHop}, in the dry run of a policy that replaces none. The hop has no proof. */
    private Relation readUncommittedHop(PathSource source) {
        result.asns[hopCount + 1] = source.querier.getAsn();
        result.setHop(hopCount, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
        return Objects.requireNonNull(source.getProposedPolicy()).getRelation(result.asns[hopCount]);
    }

    /** Fills the last hop of the result, and returns what the neighbor is to the verifier. */
    private Relation readOwnHop(PathSource source, OwnPolicy.Snapshot own, Role role) {
        Directory directory = log.getDirectory();
        int hop = hopCount;
        int neighbor = result.asns[hop];
        int code = own.getNeighborCode(neighbor, directory);
        Policy proposed = source.getProposedPolicy();
        Relation relation = proposed != null ? proposed.getRelation(neighbor) : OwnPolicy.Snapshot.getRelation(code);
        result.asns[hop + 1] = source.querier.getAsn();
        boolean hasLeaf = OwnPolicy.Snapshot.hasLeaf(code);
        // The own leaf says not_provider for a neighbor without a leaf, and cannot hold a peer claim.
        if (!hasLeaf
                && (!own.excludesOutsideProviders() || relation == Relation.PROVIDER || relation == Relation.PEER)) {
            result.setHop(hop, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
            return relation;
        }
        if (relation == Relation.PROVIDER) {
            result.setHop(hop, HopType.DOWN, Answer.NONE, 0, Answer.PROVIDER, own.getEpoch());
        } else if (relation == Relation.PEER) {
            result.setHop(hop, HopType.PEER, Answer.NONE, 0, Answer.PEER, own.getEpoch());
        } else {
            HopType type = relation == Relation.CUSTOMER || role == Role.CUSTOMER ? HopType.UP : HopType.UNLISTED;
            result.setHop(hop, type, Answer.NONE, 0, Answer.NOT_PROVIDER, own.getEpoch());
        }
        EvidenceCollector evidence = source.querier.hasEvidence() ? source.querier.getEvidence() : null;
        if (evidence != null) {
            evidence.addProof(own.createProof(hasLeaf ? neighbor : source.querier.getAsn(), directory));
        }
        return relation;
    }

    private void citeAspaRecords() {
        AspaRecords records = aspaSupplier.get();
        for (int hop = gapStart; hop < gapEnd && records.getSize() > 0; hop++) {
            int sender = result.asns[hop];
            int receiver = result.asns[hop + 1];
            result.setAspaAnswers(
                    hop, findAspaAnswer(records, sender, receiver), findAspaAnswer(records, receiver, sender));
        }
    }

    /** The commitment of {@code asn} replaces its public record, even while its node does not answer. */
    private Answer findAspaAnswer(AspaRecords records, int asn, int subject) {
        int index = log.getDirectory().findIndex(asn);
        return index >= 0 && log.getDirectory().getEpoch(index) != 0 ? Answer.NONE : records.getAnswer(asn, subject);
    }

    private void setUnproven(PathSource source, int[] asns, int offset, Reason reason) {
        result.asns[result.hopCount] = source.querier.getAsn();
        System.arraycopy(asns, offset, result.asns, 0, hopCount + 1);
        for (int hop = 0; hop < result.hopCount; hop++) {
            result.setHop(hop, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
        }
        result.verdict = Verdict.UNKNOWN;
        result.rampCheck = Verdict.UNKNOWN;
        result.reason = reason;
    }
}
