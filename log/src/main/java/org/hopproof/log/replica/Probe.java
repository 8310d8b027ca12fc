package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import org.hopproof.log.storage.RaftImage;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/** What a replica reports to a recovering one about its Raft state. */
record Probe(Condition condition, int term, int lastLogTerm, long lastLogIndex, List<HostRecord> voters) {
    static final Comparator<Probe> LOG_ORDER =
            Comparator.comparingInt(Probe::lastLogTerm).thenComparingLong(Probe::lastLogIndex);

    enum Condition {
        /** Recovering, with an empty or visibly corrupt disk. */
        LOST,
        /** Recovering, with a readable disk that may be an old copy. */
        RESTARTED,
        /** Holds the state that an operator chose by forced recovery. */
        FORCED,
        ACTIVE,
        LEADER,
        /** Starting, with a disk that is known to be current. */
        CURRENT
    }

    static Probe of(Condition condition, RaftImage image) {
        return new Probe(
                condition,
                image.term(),
                image.getLastEntry().getTerm(),
                image.getLastEntry().getIndex(),
                image.getVoters());
    }

    boolean isActive() {
        return condition == Condition.ACTIVE || condition == Condition.LEADER;
    }

    /** Returns whether a replica that gave this answer, and is now at {@code later}, may still be the source of a log. */
    boolean isSatisfiedBy(Probe later) {
        return later.term == term && LOG_ORDER.compare(later, this) >= 0 && !later.voters.isEmpty();
    }

    void writeTo(ByteBuf output) {
        output.writeByte(condition.ordinal())
                .writeInt(term)
                .writeInt(lastLogTerm)
                .writeLong(lastLogIndex);
        Binary.writeList(output, voters, HostRecord::writeTo);
    }

    static Probe readFrom(ByteBuf input) {
        return new Probe(
                Binary.readEnum(input, Condition.class),
                input.readInt(),
                input.readInt(),
                input.readLong(),
                Binary.readList(input, HostRecord::readFrom));
    }
}
