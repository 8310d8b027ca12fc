package org.hopproof.promises.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are Unix milliseconds that advance with the recorder's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Load.class),
    @JsonSubTypes.Type(Event.Result.class),
    @JsonSubTypes.Type(Event.Disconnect.class),
    @JsonSubTypes.Type(Event.Stall.class),
    @JsonSubTypes.Type(Event.Change.class),
    @JsonSubTypes.Type(Event.PolicyRead.class),
    @JsonSubTypes.Type(Event.BudgetRead.class),
    @JsonSubTypes.Type(Event.LogRead.class),
    @JsonSubTypes.Type(Event.CredentialUse.class),
    @JsonSubTypes.Type(Event.Revocation.class),
    @JsonSubTypes.Type(Event.ReportRead.class),
    @JsonSubTypes.Type(Event.LimitChange.class),
    @JsonSubTypes.Type(Event.LimitRead.class)
})
public sealed interface Event {
    int FORMAT_VERSION = 5;

    /** A request to one host, and its outcome. */
    interface Exchange {
        Host host();

        long sentMs();

        long receivedMs();
    }

    record Host(int asn, int machine) {
        @Override
        public String toString() {
            return "AS" + asn + " on machine " + machine;
        }
    }

    enum Answer {
        PROVIDER,
        NOT_PROVIDER,
        PEER
    }

    enum Verdict {
        VALID,
        INVALID,
        UNKNOWN,
        REFUSED
    }

    enum Request {
        VERIFY,
        /** An update that is repeated at another host, because its result is overdue. */
        REPEAT,
        ANNOUNCE,
        /** No request: the host pushed a watched route's new result. */
        PUSH,
        /** An observer's path. It has a link token only if its subject is {@link Topology#PROBE_SUBJECT}. */
        GUESS
    }

    record Citation(int asn, int subject, int epoch, Answer answer) {}

    /** An opening, reduced to its provider byte and the root that it hashes to. */
    record Proof(int asn, int subject, int epoch, boolean provider, String root) {}

    /** The last event. The final changes and reads were sent after {@code endMs}. */
    record Load(int version, long startMs, long endMs, List<Host> hosts, int replicaCount) implements Event {}

    /** The path runs from the origin to the verifier. A guess's path lacks the verifier. */
    record Result(
            Request request,
            Host host,
            List<Integer> path,
            long sentMs,
            long receivedMs,
            Verdict verdict,
            String reason,
            boolean leakProven,
            boolean leakHeld,
            List<Citation> citations,
            List<Proof> proofs)
            implements Event, Exchange {
        /** The client's reason when it had no connection, or the connection ended first. */
        public static final String DISCONNECTED = "disconnected";

        /** The client's reason when the host broke the stream protocol, or sent no result on a live connection. */
        public static final String PROTOCOL_ERROR = "protocol_error";

        public Result withTimes(long newSentMs, long newReceivedMs) {
            return new Result(
                    request,
                    host,
                    path,
                    newSentMs,
                    newReceivedMs,
                    verdict,
                    reason,
                    leakProven,
                    leakHeld,
                    citations,
                    proofs);
        }
    }

    /** The host's watched routes ended. {@code timeMs} is that of its last frame. */
    record Disconnect(Host host, long timeMs) implements Event {}

    /**
     * A policy change, which adds the customer {@code marker + 1}. Unless {@code providers} is null, it also sets
     * them and adds the peer {@code marker}. {@code status} is 0 without a response.
     */
    record Change(
            Host host,
            int marker,
            @Nullable Set<Integer> providers,
            long sentMs,
            long receivedMs,
            int status,
            int epoch,
            String error)
            implements Event, Exchange {
        public boolean wasAcknowledged() {
            return status == 200;
        }

        public boolean changesCommitment() {
            return providers != null;
        }
    }

    /** The recorder's own process did not run. That adds to the latencies, and excuses no miss. */
    record Stall(long endMs, long durationMs) implements Event {}

    record PolicyRead(
            Host host,
            long sentMs,
            long receivedMs,
            int epoch,
            Set<Integer> providers,
            Set<Integer> peers,
            Set<Integer> customers)
            implements Event, Exchange {}

    /** The network's one ledger, as one host shows it. */
    record BudgetRead(Host host, long sentMs, long receivedMs, List<Integer> chargedSubjects, int spentGuessCount)
            implements Event, Exchange {}

    record LogRead(int replica, int asn, long sentMs, long receivedMs, int epoch, String root, String signingKey)
            implements Event {}

    /** A request for private data or a verdict, with the router credential that the network had at the start. */
    record CredentialUse(Host host, long sentMs, long receivedMs, boolean accepted) implements Event, Exchange {}

    /**
     * The host acknowledged that it blocked {@code querier}, or revoked the link token that it uses. The client restored
     * the querier's access after {@code endMs}.
     */
    record Revocation(Host host, int querier, long sentMs, long receivedMs, long endMs) implements Event, Exchange {}

    /** An element of {@code GET reports}. */
    record MemberReport(
            String kind, int sender, int accused, @Nullable String prefix) {}

    record ReportRead(Host host, long sentMs, long receivedMs, List<MemberReport> reports) implements Event, Exchange {}

    /** A change of the enforcement setting {@code max_unrouted_prefixes}. */
    record LimitChange(Host host, long sentMs, long receivedMs, int limit, boolean acknowledged)
            implements Event, Exchange {}

    record LimitRead(Host host, long sentMs, long receivedMs, int limit) implements Event, Exchange {}
}
