package org.hopproof.gateway.leak;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.gateway.format.JsonValues;
import org.hopproof.gateway.format.ResultJson;
import org.hopproof.gateway.format.ResultText;
import org.hopproof.gateway.format.UpdateJson;

/** An AS path with the result that proves its leak. Routes with equal ones share an instance. Immutable. */
final class LeakedPath {
    private static final int FIXED_BYTES = 300;
    private static final int BYTES_PER_HOP = 20;

    private final Role role;
    private final int[] asPath;
    private final Result result;

    /** Keeps {@code result}, which must not be modified afterwards. */
    LeakedPath(Update route, Result result) {
        role = route.role;
        asPath = Arrays.copyOf(route.path, route.pathLength);
        this.result = result;
    }

    /** Returns the index of the leak that is nearest to the origin. */
    private int findLeakHop() {
        int[] leakHops = VerdictRules.findLeakHops(result, role);
        return leakHops.length == 0 ? result.hopCount - 1 : leakHops[0];
    }

    int estimateBytes() {
        return FIXED_BYTES + BYTES_PER_HOP * result.hopCount;
    }

    int getHopCount() {
        return result.hopCount;
    }

    int getNeighbor() {
        return asPath[0];
    }

    /** Returns the leaker and the network to which it announced the route. */
    Incident.Link findLink(int verifier) {
        int leakHop = findLeakHop();
        return new Incident.Link(verifier, result.asns[leakHop], result.asns[leakHop + 1]);
    }

    int findLeaker() {
        return result.asns[findLeakHop()];
    }

    /** Returns false if the answers leave open that a network before {@link #findLeaker} leaked the route instead. */
    boolean isLeakerCertain() {
        int leakHop = findLeakHop();
        return leakHop > 0
                && (isProvenNotUp(leakHop - 1)
                        || result.getReceiverAnswer(leakHop - 1) == Answer.PROVIDER
                        || result.getReceiverAspaAnswer(leakHop - 1) == Answer.PROVIDER);
    }

    private boolean isProvenNotUp(int hop) {
        return result.getSenderAnswer(hop) == Answer.NOT_PROVIDER
                || result.getSenderAnswer(hop) == Answer.PEER
                || result.getSenderAspaAnswer(hop) == Answer.NOT_PROVIDER;
    }

    String describeLeak() {
        return ResultText.describeCause(result, role);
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
        Update route = Update.of(role, asPath);
        prefix.copyTo(route);
        UpdateJson.writeRouteFields(generator, route);
    }

    void writeResultFields(JsonGenerator generator) throws IOException {
        ResultJson.writeFields(generator, result);
        ResultJson.writeExplanationFields(generator, result, role);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof LeakedPath path
                && role == path.role
                && Arrays.equals(asPath, path.asPath)
                && result.verdict == path.result.verdict
                && result.reason == path.result.reason
                && hasSameCitations(path.result);
    }

    private boolean hasSameCitations(Result other) {
        boolean isSame = result.hopCount == other.hopCount;
        for (int hop = 0; isSame && hop < result.hopCount; hop++) {
            isSame = result.hopCodes[hop] == other.hopCodes[hop]
                    && result.getAspaCode(hop) == other.getAspaCode(hop)
                    && (result.getSenderAnswer(hop) == Answer.NONE
                            || result.getSenderEpoch(hop) == other.getSenderEpoch(hop))
                    && (result.getReceiverAnswer(hop) == Answer.NONE
                            || result.getReceiverEpoch(hop) == other.getReceiverEpoch(hop));
        }
        return isSame;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(asPath);
    }
}
