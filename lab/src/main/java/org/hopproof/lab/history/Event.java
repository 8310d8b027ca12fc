package org.hopproof.lab.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;

/**
 * One line of a history's event file: everything but the routers' traffic. Times are milliseconds on the recorder's
 * monotonic clock, and ASNs are unsigned. An operation is written when it ends, so lines are not in order of start.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Start.class, name = "start"),
    @JsonSubTypes.Type(value = Event.Standby.class, name = "standby"),
    @JsonSubTypes.Type(value = Event.ChargeableSubjects.class, name = "chargeable_subjects"),
    @JsonSubTypes.Type(value = Event.Fault.class, name = "fault"),
    @JsonSubTypes.Type(value = Event.Commit.class, name = "commit"),
    @JsonSubTypes.Type(value = Event.LogRead.class, name = "log_read"),
    @JsonSubTypes.Type(value = Event.Questions.class, name = "questions"),
    @JsonSubTypes.Type(value = Event.BudgetReset.class, name = "budget_reset"),
    @JsonSubTypes.Type(value = Event.Failure.class, name = "failure"),
    @JsonSubTypes.Type(value = Event.End.class, name = "end")
})
public sealed interface Event {
    /** The first line. At time 0, every member has committed its policy in the topology file as epoch 1. */
    record Start(int version, long seed, int hostCount, int replicaCount, int chargeLimit, int querierChargeLimit)
            implements Event {}

    /** The networks of which {@code process} is a standby. A network's first host follows from the topology. */
    record Standby(String process, long[] asns) implements Event {}

    /** The subjects that cost {@code asn} a charge, unless they are its neighbors or were paid for before. */
    record ChargeableSubjects(long asn, long[] subjects) implements Event {}

    /**
     * @param process a process name, or {@code *} for several log replicas
     * @param readyMillis when the fault was undone and the process was ready
     * @param clockStepMillis the wall clock's offset during a {@link FaultKind#CLOCK_STEP}, and otherwise 0
     */
    record Fault(FaultKind kind, String process, int startMillis, int readyMillis, long clockStepMillis)
            implements Event {
        public Fault(FaultKind kind, String process, int startMillis, int readyMillis) {
            this(kind, process, startMillis, readyMillis, 0);
        }
    }

    /**
     * One attempt to set a network's policy.
     *
     * @param epoch the acknowledged epoch, or 0 if the attempt failed: it may then take effect at any later time
     */
    record Commit(long asn, long[] providers, long[] peers, int sentMillis, int receivedMillis, int epoch)
            implements Event {
        public static Commit of(Policy policy, int sentMillis, int receivedMillis, int epoch) {
            return new Commit(
                    Asn.toLong(policy.asn()),
                    toLongs(policy.providers()),
                    toLongs(policy.peers()),
                    sentMillis,
                    receivedMillis,
                    epoch);
        }

        private static long[] toLongs(int[] asns) {
            return IntStream.of(asns).mapToLong(Asn::toLong).toArray();
        }
    }

    /**
     * A linearizable read through one replica.
     *
     * @param changes the commitments that differ from this reader's previous read
     */
    record LogRead(String replica, int sentMillis, int receivedMillis, List<Root> changes) implements Event {}

    /** Part of a {@link LogRead}. */
    record Root(long asn, int epoch, String root) {}

    /** A batch of hop questions without tokens, with its subjects by outcome. A failed one may have been charged. */
    record Questions(
            long querier,
            long prover,
            int sentMillis,
            int receivedMillis,
            long[] answered,
            long[] refused,
            long[] failed)
            implements Event {}

    record BudgetReset(long asn, int sentMillis, int receivedMillis) implements Event {}

    /** Something that a client saw and that breaks {@code promise} by itself, such as a process that never recovers. */
    record Failure(Promise promise, int timeMillis, String message) implements Event {}

    /** The last line. */
    record End(int timeMillis, long resultCount) implements Event {}
}
