package org.hopproof.verifier.evaluation;

import org.hopproof.verifier.path.HopCodes;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.hopproof.core.path.NormalizedPath;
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
import org.hopproof.verifier.cache.LinkBatch;
import org.hopproof.verifier.cache.LinkEnd;
import org.hopproof.verifier.fetch.EvidenceCollector;
import org.hopproof.verifier.fetch.LogReader;

/**
 * Reads the answers of {@link Evaluation#path} from the cache into a result, and decides it. Confined to one event loop.
 *
 * <p>The proven up-ramp from the origin and the proven down-ramp to the neighbor leave a gap, and only answers about
 * hops in the gap can change the verdict or prove a leak. All answers are read against one directory and only for its
 * current epochs, so a verdict never mixes two epochs of a network. The fields describe the path that was read last.
 */
final class PathEvaluator {
    private static final int PROVIDER = Answer.PROVIDER.ordinal();
    private static final Relation[] RELATIONS = Relation.values();

    final Result result = new Result();

    /** The {@link LinkEnd} words of each hop's sender and receiver. */
    final long[] words = new long[2 * NormalizedPath.MAX_LENGTH];

    int gapStart;
    int gapEnd;

    /** Whether only the downstream procedure applies. */
    boolean isDownstream;

    private final LogReader log;
    private final Evaluation evaluation;
    private final Supplier<AspaRecords> aspaSupplier;
    private int relationOrdinal;

    PathEvaluator(LogReader log, Evaluation evaluation, Supplier<AspaRecords> aspaSupplier) {
        this.log = log;
        this.evaluation = evaluation;
        this.aspaSupplier = aspaSupplier;
    }

    /**
     * Returns true when {@link #result} is final, and false when answers in the gap may change it. {@code links} has the
     * path's words at {@code index}.
     */
    boolean readPath(PathSource source, LinkBatch links, int index) {
        NormalizedPath path = evaluation.path;
        int hopCount = path.getHopCount();
        evaluation.isRetryable = false;
        evaluation.lacksLinkToken = false;
        evaluation.awaitsPeerClaims = false;
        if (!log.isUsable()) {
            return setUnproven(source, Reason.STALE_LOG);
        }
        Directory directory = log.getDirectory();
        OwnPolicy.Snapshot own = source.readView(log);
        Relation relation = Relation.NONE;
        if (path.getRole() == Role.OBSERVER) {
            result.reset(hopCount);
        } else {
            if (own == null) {
                return setUnproven(source, Reason.NO_COMMITMENT);
            }
            result.reset(hopCount + 1);
            relation = readOwnHop(source, own, directory);
        }
        relationOrdinal = relation.ordinal();
        isDownstream = !VerdictRules.selectsUpstream(path.getRole(), relation);
        readHops(path.asns, hopCount, links.getWords(), links.getOffset(index));
        boolean isFinal = gapStart == gapEnd
                || (isDownstream && gapEnd - gapStart == 1 && result.getHopType(gapStart) == HopType.PEER);
        if (isFinal) {
            decidePath(source, Reason.NONE);
        }
        return isFinal;
    }

    /** Decides the path that was read last. {@code missingCause} is why answers in its gap are missing, if any are. */
    void decidePath(PathSource source, Reason missingCause) {
        NormalizedPath path = evaluation.path;
        if (missingCause != Reason.NONE) {
            citeAspaRecords(path);
        }
        VerdictRules.decidePath(result, path.getHopCount(), RELATIONS[relationOrdinal], path.getRole(), missingCause);
        if (result.verdict.isDecided()) {
            // A missing answer may still show another leaker.
            evaluation.isRetryable &= result.leakProven;
        } else if (result.reason == Reason.PEERING_UNCONFIRMED && missingCause != Reason.NONE) {
            // Both ends have answered, but their claims could not be fetched together.
            result.reason = missingCause;
        }
        result.lacksLinkToken = evaluation.lacksLinkToken
                && (result.reason == Reason.PEERING_UNCONFIRMED || result.reason == Reason.BUDGET_EXCEEDED);
        EvidenceCollector evidence = source.querier.evidence();
        if (evidence != null) {
            result.evidence = evidence.getProofs(result);
        }
    }

    /** Cites the own leaf of the end at {@code endIndex}, which answers not_provider for a subject without a leaf. */
    void citeExclusion(int endIndex, int epoch) {
        int hop = endIndex >> 1;
        int answers = (result.hopCodes[hop] & 15) | Answer.NOT_PROVIDER.ordinal() << (2 * (endIndex & 1));
        result.hopCodes[hop] = HopCodes.getCode(answers);
        result.epochs[endIndex] = epoch;
    }

    /** Tells the source which of the refused ends keep the path that was decided last from being a proven leak. */
    void reportBlockedEnds(PathSource source, IntPredicate isRefused) {
        NormalizedPath path = evaluation.path;
        for (int endIndex : VerdictRules.findBlockedEnds(
                result, path.getHopCount(), RELATIONS[relationOrdinal], path.getRole(), isRefused)) {
            source.reportBlockedHop(path.getEndAsn(endIndex), path.getEndAsn(endIndex ^ 1));
        }
    }

    private void readHops(int[] asns, int hopCount, long[] batchWords, int offset) {
        byte[] codes = result.hopCodes;
        int[] epochs = result.epochs;
        int[] resultAsns = result.asns;
        resultAsns[0] = asns[0];
        // The ramps are found without a branch, since the position of a path's apex cannot be predicted.
        int start = 0;
        int end = 0;
        int upRampBit = 1;
        int mutualTransitBit = 0;
        for (int hop = 0; hop < hopCount; hop++) {
            long sender = batchWords[offset + 2 * hop];
            long receiver = batchWords[offset + 2 * hop + 1];
            words[2 * hop] = sender;
            words[2 * hop + 1] = receiver;
            int senderAnswer = LinkEnd.getAnswerCode(sender);
            int receiverAnswer = LinkEnd.getAnswerCode(receiver);
            codes[hop] = HopCodes.getCode(receiverAnswer << 2 | senderAnswer);
            epochs[2 * hop] = LinkEnd.getEpoch(sender);
            epochs[2 * hop + 1] = LinkEnd.getEpoch(receiver);
            resultAsns[hop + 1] = asns[hop + 1];
            int upBit = (1 << PROVIDER) >> senderAnswer & 1;
            int downBit = (1 << PROVIDER) >> receiverAnswer & 1;
            upRampBit &= upBit;
            start += upRampBit;
            end += (hop + 1 - end) & (downBit - 1);
            mutualTransitBit |= upBit & downBit;
        }
        end = isDownstream ? Math.max(start, end) : hopCount;
        // A mutual-transit hop reads as up, except on the down-ramp.
        for (int hop = end; mutualTransitBit != 0 && hop < hopCount; hop++) {
            result.setHopType(hop, HopType.DOWN);
        }
        gapStart = start;
        gapEnd = end;
    }

    /** Fills the last hop of the result, and returns what the neighbor is to the verifier. */
    private Relation readOwnHop(PathSource source, OwnPolicy.Snapshot own, Directory directory) {
        int neighbor = evaluation.path.getNeighbor();
        int code = own.getNeighborCode(neighbor, directory);
        Policy proposed = source.getProposedPolicy();
        Relation relation = proposed != null ? proposed.getRelation(neighbor) : OwnPolicy.Snapshot.getRelation(code);
        int hop = result.hopCount - 1;
        result.asns[hop + 1] = source.querier.asn();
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
            boolean isCustomer = relation == Relation.CUSTOMER || evaluation.path.getRole() == Role.CUSTOMER;
            HopType type = isCustomer ? HopType.UP : HopType.UNLISTED;
            result.setHop(hop, type, Answer.NONE, 0, Answer.NOT_PROVIDER, own.getEpoch());
        }
        EvidenceCollector evidence = source.querier.evidence();
        if (evidence != null) {
            evidence.addProof(own.createProof(hasLeaf ? neighbor : source.querier.asn(), directory));
        }
        return relation;
    }

    private void citeAspaRecords(NormalizedPath path) {
        AspaRecords records = aspaSupplier.get();
        for (int hop = gapStart; hop < gapEnd && records.getSize() > 0; hop++) {
            int sender = path.asns[hop];
            int receiver = path.asns[hop + 1];
            result.setAspaAnswers(
                    hop, findAspaAnswer(records, sender, receiver), findAspaAnswer(records, receiver, sender));
        }
    }

    /** The commitment of {@code asn} replaces its public record, even while its node does not answer. */
    private Answer findAspaAnswer(AspaRecords records, int asn, int subject) {
        int index = log.getDirectory().findIndex(asn);
        return index >= 0 && log.getDirectory().getEpoch(index) != 0 ? Answer.NONE : records.getAnswer(asn, subject);
    }

    private boolean setUnproven(PathSource source, Reason reason) {
        NormalizedPath path = evaluation.path;
        result.reset(path.getRole() == Role.OBSERVER ? path.getHopCount() : path.length);
        result.asns[result.hopCount] = source.querier.asn();
        System.arraycopy(path.asns, 0, result.asns, 0, path.length);
        for (int hop = 0; hop < result.hopCount; hop++) {
            result.setHop(hop, HopType.UNPROVEN, Answer.NONE, 0, Answer.NONE, 0);
        }
        result.verdict = Verdict.UNKNOWN;
        result.rampCheck = Verdict.UNKNOWN;
        result.reason = reason;
        evaluation.isRetryable = true;
        return true;
    }
}
