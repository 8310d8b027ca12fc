package org.hopproof.formats.evidence;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.formats.text.ResultText;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.formats.text.UpdateLine;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * Checks saved results without trusting the node that issued them: every citation must be proven against the root that
 * the log holds for its epoch, and the verdict must follow from the citations. Each finding is computed from the checked proofs
 * alone. It cannot tell whether those epochs were current when the verdict was issued.
 */
public final class EvidenceAudit {
    /** The value of the {@code version} field of each line of an evidence file. */
    public static final int FORMAT_VERSION = 2;

    /** Version 1 has no {@code leak_proven}, and omits the last hop of a neighbor that is not in the policy. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final Set<Reason> REASONS_OF_OTHER_VERDICTS =
            EnumSet.of(Reason.NONE, Reason.ROUTE_LEAK, Reason.MALFORMED_PATH);

    /**
     * @param confirmedCount the results whose proofs and verdict are right
     * @param unprovenCount the refused results, and the Unknown ones with no citation, which claim nothing
     * @param aspaCount the results that are right if their public ASPA records are, which the log cannot show
     * @param unconfirmedCount the other results that are right only if a statement without a proof is
     * @param findings what the proofs of each confirmed, ASPA or unconfirmed result show
     * @param failures one message for each of the other results
     */
    public record Report(
            long confirmedCount,
            long unprovenCount,
            long aspaCount,
            long unconfirmedCount,
            long proofCount,
            List<Finding> findings,
            List<String> failures) {}

    /**
     * @param number counts the file's results from 1
     * @param leaker null unless the proofs show a leak and which network caused it
     * @param isConfirmed whether the proofs show all that the result states
     * @param unchecked what else the result depends on; null if it is confirmed
     */
    public record Finding(
            long number,
            String verdict,
            boolean leakProven,
            @Nullable Long leaker,
            boolean isConfirmed,
            @Nullable String unchecked,
            String explanation) {}

    private static final class MismatchException extends Exception {
        private static final long serialVersionUID = 1;

        MismatchException(String message) {
            super(message);
        }
    }

    private final LogHistory history;
    private final ProofChecker checker;
    private final List<String> failures = new ArrayList<>();
    private final List<Finding> findings = new ArrayList<>();
    private long resultCount;
    private long unprovenCount;
    private long aspaCount;
    private long unconfirmedCount;
    private long proofCount;
    private int lineVersion;

    private EvidenceAudit(LogHistory history) {
        this.history = history;
        checker = new ProofChecker(history.getDirectory());
    }

    /** Writes the fields that an audit needs beside those of a result with evidence. */
    public static void writeContextFields(JsonGenerator generator, int verifierAsn, @Nullable Update route)
            throws IOException {
        generator.writeNumberField("version", FORMAT_VERSION);
        generator.writeNumberField("verifier", Asn.toLong(verifierAsn));
        if (route != null) {
            UpdateJson.writeRouteFields(generator, route);
        }
    }

    /** @throws BadInputException if {@code file} is empty or has a value that is not a saved result */
    public static Report checkFile(Path file, LogHistory history) throws IOException {
        EvidenceAudit audit = new EvidenceAudit(history);
        TextLines.parseText(file, audit::checkValues);
        if (audit.resultCount == 0) {
            throw new BadInputException(file + " holds no result");
        }
        long confirmedCount = audit.findings.size() - audit.aspaCount - audit.unconfirmedCount;
        return new Report(
                confirmedCount,
                audit.unprovenCount,
                audit.aspaCount,
                audit.unconfirmedCount,
                audit.proofCount,
                audit.findings,
                audit.failures);
    }

    private EvidenceAudit checkValues(BufferedReader reader) throws IOException {
        try (JsonParser parser =
                Json.MAPPER.reader().with(JsonReadFeature.ALLOW_YAML_COMMENTS).createParser(reader)) {
            while (parser.nextToken() != null) {
                if (parser.isExpectedStartArrayToken() || parser.hasToken(JsonToken.END_ARRAY)) {
                    continue;
                }
                int lineNumber = parser.currentTokenLocation().getLineNr();
                try {
                    checkObject(Json.MAPPER.readTree(parser));
                } catch (BadInputException e) {
                    throw new BadInputException("line " + lineNumber + ": " + e.getMessage(), e);
                }
            }
        } catch (JacksonException e) {
            throw new BadInputException("invalid JSON: " + Json.describeError(e), e);
        }
        return this;
    }

    private void checkObject(JsonNode object) {
        readVersion(object);
        Result result = ResultJson.read(object);
        resultCount++;
        boolean hasCitation = false;
        for (int hop = 0; hop < result.hopCount; hop++) {
            hasCitation |= result.getSenderAnswer(hop) != Answer.NONE || result.getReceiverAnswer(hop) != Answer.NONE;
        }
        if (!result.verdict.isDecided() && !result.leakProven && !hasCitation) {
            unprovenCount++;
            return;
        }
        try {
            Finding finding = checkResult(object, result);
            findings.add(finding);
            aspaCount += result.hasAspaAnswers ? 1 : 0;
            unconfirmedCount += finding.isConfirmed() || result.hasAspaAnswers ? 0 : 1;
        } catch (MismatchException e) {
            failures.add("result " + resultCount + ": " + e.getMessage());
        }
    }

    private void readVersion(JsonNode object) {
        lineVersion = object.path("version").asInt();
        if (lineVersion < FIRST_FORMAT_VERSION || lineVersion > FORMAT_VERSION) {
            String cause = object.has("version")
                    ? object.get("version") + " is not from " + FIRST_FORMAT_VERSION + " to " + FORMAT_VERSION
                    : "is missing";
            throw new BadInputException("version " + cause
                    + "; expected the output of 'verify --evidence', or of the HTTP API with evidence=true");
        }
    }

    private static void require(boolean condition, String failure) throws MismatchException {
        if (!condition) {
            throw new MismatchException(failure);
        }
    }

    private Finding checkResult(JsonNode object, Result result) throws MismatchException {
        UpdateLine route = UpdateJson.parseLine(object.toString());
        NormalizedPath path = new NormalizedPath();
        String problem = path.loadUpdate(route.update);
        require(problem == null, "the path is malformed: " + problem);
        int hopCount = path.getHopCount();
        boolean hasOwnHop = result.hopCount == hopCount + 1;
        // A result names its ASNs only in its hops, and an observed path of one AS has none.
        int asnCount = result.hopCount == 0 ? 0 : path.length;
        require(
                (hasOwnHop || result.hopCount == hopCount)
                        && Arrays.equals(result.asns, 0, asnCount, path.asns, 0, asnCount),
                "the hops are not those of as_path");
        if (hasOwnHop) {
            require(
                    path.getRole() != Role.OBSERVER && result.asns[path.length] == route.verifier,
                    "the last hop does not cite the verifier's commitment");
        } else {
            require(
                    path.getRole() == Role.OBSERVER
                            || (path.getRole() == Role.UNSPECIFIED && lineVersion == FIRST_FORMAT_VERSION),
                    "the hop to the verifier is missing");
        }
        BitSet provenEnds = checkHops(result, hopCount);
        boolean hasOwnProof = provenEnds.get(2 * hopCount + 1) || path.getRole() == Role.OBSERVER;
        checkVerdict(result, path, object.has("leak_proven") || lineVersion != FIRST_FORMAT_VERSION);
        checkLeaker(object.path("leaker"), result, path.getRole());
        ProvenResult proven = new ProvenResult(result, path, provenEnds);
        String unchecked = null;
        if (result.hasAspaAnswers) {
            unchecked = "its public ASPA records, and that their networks had no commitment";
        } else if (result.leakProven && proven.dependsOnStatedRole()) {
            unchecked = "the stated neighbor_role, without which the verifier's commitment allows the path";
        } else if (!proven.confirmsStatement(result)) {
            unchecked = hasOwnProof
                    ? "its answers without a proof"
                    : "the verifier's relationship with its neighbor, which has no proof";
        }
        return proven.createFinding(resultCount, unchecked);
    }

    /** Returns the ends whose answer has a valid proof, indexed as in {@link NormalizedPath}. */
    private BitSet checkHops(Result result, int pathHopCount) throws MismatchException {
        Int2IntMap epochs = new Int2IntOpenHashMap();
        BitSet provenEnds = new BitSet();
        for (int hop = 0; hop < result.hopCount; hop++) {
            int sender = result.asns[hop];
            int receiver = result.asns[hop + 1];
            provenEnds.set(
                    2 * hop,
                    checkCitation(
                            result, epochs, sender, receiver, result.getSenderAnswer(hop), result.getSenderEpoch(hop)));
            provenEnds.set(
                    2 * hop + 1,
                    checkCitation(
                            result,
                            epochs,
                            receiver,
                            sender,
                            result.getReceiverAnswer(hop),
                            result.getReceiverEpoch(hop)));
            require(
                    hasProvenType(result, hop, hop == pathHopCount),
                    "the type of hop " + hop + " contradicts its citations");
        }
        return provenEnds;
    }

    /** Requires that a node could have derived the stated verdict from the stated citations. */
    private static void checkVerdict(Result stated, NormalizedPath path, boolean statesLeakProven)
            throws MismatchException {
        require(
                stated.verdict != Verdict.UNKNOWN || !REASONS_OF_OTHER_VERDICTS.contains(stated.reason),
                "the verdict unknown cannot have the reason " + Labels.format(stated.reason));
        String expected = describeVerdict(stated, statesLeakProven);
        List<String> derived = new ArrayList<>();
        for (Relation relation : listNeighborRelations(stated, path.getHopCount())) {
            Result recomputed = stated.copy();
            VerdictRules.decidePath(recomputed, path.getHopCount(), relation, path.getRole(), stated.reason);
            if (recomputed.reason == Reason.PEERING_UNCONFIRMED && stated.verdict == Verdict.UNKNOWN) {
                // A node states why it could not fetch the peer claims.
                recomputed.reason = stated.reason;
            }
            derived.add(describeVerdict(recomputed, statesLeakProven));
            if (ProvenResult.dependsOnStatedRole(recomputed, path.getHopCount(), relation)) {
                // Releases up to 0.4.0 state no such leak.
                recomputed.leakProven = false;
                derived.add(describeVerdict(recomputed, statesLeakProven));
            }
        }
        require(derived.contains(expected), "it states " + expected + ", but its citations give " + derived.get(0));
    }

    /** A verifier that cites nothing for its own hop has selected the procedure from its private policy. */
    private static List<Relation> listNeighborRelations(Result result, int pathHopCount) {
        if (result.hopCount == pathHopCount) {
            return List.of(Relation.PROVIDER);
        }
        return result.getReceiverAnswer(pathHopCount) == Answer.NONE
                ? List.of(Relation.NONE, Relation.PROVIDER, Relation.PEER, Relation.CUSTOMER)
                : List.of(VerdictRules.getNeighborRelation(result));
    }

    /** Version 1 states the sender of the leak hop even if the path is poisoned. */
    private static void checkLeaker(JsonNode statedLeaker, Result result, Role role) throws MismatchException {
        int leaker = (int) statedLeaker.asLong();
        require(
                !statedLeaker.isValueNode()
                        || statedLeaker.isNull()
                        || Arrays.stream(VerdictRules.findLeakHops(result, role))
                                .limit(1)
                                .anyMatch(hop ->
                                        leaker == result.asns[hop] || leaker == ResultText.findLeaker(result, hop)),
                "its citations do not give the leaker that it states");
    }

    /** Mutual transit may read as down. Customers are not committed, so the verifier's own hop may read as up. */
    private static boolean hasProvenType(Result result, int hop, boolean isOwnHop) {
        HopType type = result.getHopType(hop);
        Answer receiver = result.getReceiverAnswer(hop);
        if (type == HopType.DOWN) {
            return receiver == Answer.PROVIDER;
        }
        if (isOwnHop && type != HopType.UNPROVEN) {
            return receiver == (type == HopType.PEER ? Answer.PEER : Answer.NOT_PROVIDER);
        }
        return type == VerdictRules.getHopType(result.getSenderAnswer(hop), receiver);
    }

    private static String describeVerdict(Result result, boolean withLeakProven) {
        String reason = result.verdict == Verdict.VALID ? "" : " (" + Labels.format(result.reason) + ")";
        return Labels.format(result.verdict) + reason + " with ramp_check " + Labels.format(result.rampCheck)
                + (withLeakProven ? " and leak_proven " + result.leakProven : "");
    }

    /** Returns false for no answer, and for one of version 1 about a subject without a leaf, which had no proof. */
    private boolean checkCitation(Result result, Int2IntMap epochs, int asn, int subject, Answer answer, int epoch)
            throws MismatchException {
        if (answer == Answer.NONE) {
            return false;
        }
        String name = "the answer of " + Asn.format(asn) + " about " + Asn.format(subject) + " in epoch " + epoch;
        require(asn != subject, name + " is a provider claim, and proves no hop");
        require(epochs.getOrDefault(asn, epoch) == epoch, "it cites two epochs of " + Asn.format(asn));
        epochs.put(asn, epoch);
        LogHistory.Commitment commitment = history.findCommitment(asn, epoch);
        if (commitment == null) {
            throw new MismatchException(name + " has no commitment in the log");
        }
        int subjectIndex = history.getDirectory().findIndex(subject);
        boolean hasLeaf = subjectIndex >= 0 && subjectIndex < commitment.leafCount();
        require(hasLeaf || answer == Answer.NOT_PROVIDER, name + " has no leaf in that commitment");
        if (!hasLeaf && lineVersion == FIRST_FORMAT_VERSION) {
            return false;
        }
        // A provider byte of 1 in the network's own leaf excludes every subject without a leaf.
        int leafSubject = hasLeaf ? subject : asn;
        Evidence proof = result.evidence.stream()
                .filter(candidate ->
                        candidate.asn() == asn && candidate.subject() == leafSubject && candidate.epoch() == epoch)
                .findFirst()
                .orElseThrow(() -> new MismatchException(name + " has no proof"));
        require(checker.matchesRoot(proof, commitment), name + " does not match the root in the log");
        require(
                ProofChecker.isProvider(proof) == (answer == Answer.PROVIDER || !hasLeaf),
                name + " is not what its proof shows");
        require(
                answer != Answer.PEER || checker.hasValidPeerKey(proof, commitment),
                name + " has no key that opens its peer claim");
        proofCount++;
        return true;
    }
}
