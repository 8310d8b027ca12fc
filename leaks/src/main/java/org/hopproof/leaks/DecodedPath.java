package org.hopproof.leaks;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.formats.text.ResultText;
import org.hopproof.formats.text.UpdateJson;

/** The content of a {@link LeakedPath}, for a report. Not thread-safe. */
record DecodedPath(Update route, Result result) {
    /** Returns the index of the leak that is nearest to the origin. */
    int findLeakHop() {
        int[] leakHops = VerdictRules.findLeakHops(result, route.role);
        return leakHops.length == 0 ? result.hopCount - 1 : leakHops[0];
    }

    /** Returns false if the answers leave open that another network caused the leak. */
    boolean isLeakerCertain() {
        int leakHop = findLeakHop();
        return leakHop > 0
                && findPossiblyIncompletePolicies().isEmpty()
                && !ResultText.isPoisoned(result, leakHop)
                && (isProvenNotUp(leakHop - 1)
                        || result.getReceiverAnswer(leakHop - 1) == Answer.PROVIDER
                        || result.getReceiverAspaAnswer(leakHop - 1) == Answer.PROVIDER);
    }

    /** Returns whether the last two hops alone prove that the verifier's neighbor leaks, unless it is an unlisted provider. */
    boolean isLeakOfNeighbor() {
        int lastHop = result.hopCount - 1;
        return route.role != Role.OBSERVER
                && lastHop >= 1
                && isProvenNotUp(lastHop - 1)
                && IntStream.of(VerdictRules.findLeakHops(result, route.role)).anyMatch(hop -> hop == lastHop);
    }

    /**
     * Returns whether the session shows that the first AS has sent the route. A transparent route server can write any, and
     * may be the source of a route without a role, such as one that BMP reports from iBGP.
     */
    boolean isFirstAsAuthenticated() {
        return route.role != Role.ROUTE_SERVER && route.role != Role.UNSPECIFIED;
    }

    /** Returns whether the receiver of {@code hop} lists its sender as a provider or a peer. The sender cannot cause that. */
    boolean isFromProviderOrPeer(int hop) {
        return result.getReceiverAnswer(hop) == Answer.PROVIDER || result.getReceiverAnswer(hop) == Answer.PEER;
    }

    List<Long> findPossiblyIncompletePolicies() {
        return ResultText.findPossiblyIncompletePolicies(result, route.role);
    }

    private boolean isProvenNotUp(int hop) {
        return result.getSenderAnswer(hop) == Answer.NOT_PROVIDER
                || result.getSenderAnswer(hop) == Answer.PEER
                || result.getSenderAspaAnswer(hop) == Answer.NOT_PROVIDER;
    }

    String describeLeak() {
        return ResultText.describeCause(result, route.role);
    }

    /** Returns the two hops that prove the leak: the last one before it that does not ascend, and the leak itself. */
    List<JsonNode> createEvidence() {
        JsonNode hops = JsonValues.buildObject(generator -> ResultJson.writeFields(generator, result))
                .path("hops");
        int leakHop = findLeakHop();
        int entryHop = leakHop - 1;
        while (entryHop >= 0 && !isProvenNotUp(entryHop)) {
            entryHop--;
        }
        return entryHop < 0 ? List.of(hops.get(leakHop)) : List.of(hops.get(entryHop), hops.get(leakHop));
    }

    void writeRouteFields(JsonGenerator generator, Prefix prefix) throws IOException {
        prefix.copyTo(route);
        UpdateJson.writeRouteFields(generator, route);
    }

    void writeResultFields(JsonGenerator generator) throws IOException {
        ResultJson.writeFields(generator, result);
        ResultJson.writeExplanationFields(generator, result, route.role);
    }

    /** Writes the result of a held leak, with the hops and the leaker of its last proof. It changes {@link #result}. */
    void writeHeldResultFields(JsonGenerator generator) throws IOException {
        Result held = result.copy();
        held.verdict = Verdict.UNKNOWN;
        held.rampCheck = Verdict.UNKNOWN;
        held.reason = Reason.STALE_LOG;
        held.leakProven = false;
        held.leakHeld = true;
        ResultJson.writeFields(generator, held);
        result.detail = ResultText.describeCause(held, route.role) + ": " + describeLeak();
        ResultJson.writeExplanationFields(generator, result, route.role);
    }
}
