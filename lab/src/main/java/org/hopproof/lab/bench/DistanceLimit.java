package org.hopproof.lab.bench;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.topology.Oracle;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.topology.UpdatePlan;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.LoadReport;

/**
 * The most updates that cold verifiers can decide in time, if only the round trips of live questions take time. Such a verifier
 * knows whom to ask: a transit hop's customer, and both ends of a peering. It asks when a route first needs the answer, and
 * keeps it. An answer whose link token is on the route takes no time. A route that is not valid counts as in time, since some of its answers can decide it. Not thread-safe.
 */
final class DistanceLimit {
    private final Topology topology;
    private final IntBinaryOperator roundTripMillis;
    private final LinkTokenSource tokens;

    /** By verifier, and then by prover and subject, when the answer arrives. */
    private final Int2ObjectOpenHashMap<Long2LongOpenHashMap> answerNanos = new Int2ObjectOpenHashMap<>();

    private DistanceLimit(Topology topology, IntBinaryOperator roundTripMillis, LinkTokenSource tokens) {
        this.tokens = tokens;
        this.topology = topology;
        this.roundTripMillis = roundTripMillis;
    }

    /**
     * @param roundTripMillis the round trip between the hosts of two networks, by ASN
     * @param tokens those that open a sealed answer
     */
    static Share computeShare(
            Traffic traffic, Topology topology, IntBinaryOperator roundTripMillis, LinkTokenSource tokens) {
        DistanceLimit limit = new DistanceLimit(topology, roundTripMillis, tokens);
        UpdatePlan plan = traffic.plan();
        byte[] verdicts = plan.computeVerdicts(new Oracle(topology));
        Update update = new Update();
        long timelyCount = 0;
        for (int index = 0; index < plan.getSize(); index++) {
            plan.readUpdate(index, update);
            long arrivalNanos = traffic.getTimeNanos(index);
            long waitNanos = limit.askPath(plan.getVerifier(index), update, arrivalNanos) - arrivalNanos;
            timelyCount += waitNanos < LoadReport.DEADLINE_NANOS || verdicts[index] != Verdict.VALID.ordinal() ? 1 : 0;
        }
        return new Share(timelyCount, plan.getSize(), 0, 1);
    }

    /** Returns when the last answer for the path of {@code update} arrives. */
    private long askPath(int verifier, Update update, long nowNanos) {
        long lastNanos = nowNanos;
        boolean hasSenderToken = !tokens.removesCommunities(verifier);
        for (int position = 1; position < update.pathLength; position++) {
            int receiver = update.path[position - 1];
            int sender = update.path[position];
            if (sender == receiver) {
                continue;
            }
            boolean hasReceiverToken = hasSenderToken;
            hasSenderToken &= !tokens.removesCommunities(receiver);
            boolean isUp = listsProvider(sender, receiver);
            if (isUp || !listsProvider(receiver, sender)) {
                lastNanos = Math.max(lastNanos, askEnd(verifier, sender, receiver, hasSenderToken, nowNanos));
            }
            if (!isUp) {
                lastNanos = Math.max(lastNanos, askEnd(verifier, receiver, sender, hasReceiverToken, nowNanos));
            }
        }
        return lastNanos;
    }

    private boolean listsProvider(int asn, int subject) {
        int index = topology.findIndex(asn);
        return index >= 0 && topology.getPolicy(index).getRelation(subject) == Relation.PROVIDER;
    }

    /** Returns when the answer of {@code prover} about {@code subject} arrives. */
    private long askEnd(int verifier, int prover, int subject, boolean keepsToken, long nowNanos) {
        boolean isSealed = keepsToken && tokens.findLinkToken(prover, subject).secondHalf() != 0;
        long waitNanos = isSealed ? 0 : TimeUnit.MILLISECONDS.toNanos(roundTripMillis.applyAsInt(verifier, prover));
        return answerNanos
                .computeIfAbsent(verifier, unused -> new Long2LongOpenHashMap())
                .mergeLong(
                        (long) prover << Integer.SIZE | Integer.toUnsignedLong(subject),
                        nowNanos + waitNanos,
                        Math::min);
    }
}
