package org.hopproof.log.storage;

import io.microraft.RaftEndpoint;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.List;
import org.hopproof.net.Binary;
import org.hopproof.net.HostRecord;

/** A replica as a Raft endpoint. Its key alone identifies it. */
public record Peer(HostRecord record) implements RaftEndpoint {
    /**
     * The replica that a decoded membership change adds or removes. It equals no peer, because MicroRaft terminates a
     * node that applies its own removal, even if a later entry adds it again.
     */
    record Subject(HostRecord record) implements RaftEndpoint {
        @Override
        public Object getId() {
            return new Peer(record).getId();
        }
    }

    public static List<RaftEndpoint> fromRecords(Collection<HostRecord> records) {
        return records.stream().<RaftEndpoint>map(Peer::new).toList();
    }

    public static HostRecord toRecord(RaftEndpoint endpoint) {
        return endpoint instanceof Subject subject ? subject.record() : ((Peer) endpoint).record();
    }

    /** Omits the placeholder of {@link QuorumPadding}. */
    public static List<HostRecord> toRecords(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream()
                .filter(Peer.class::isInstance)
                .map(Peer::toRecord)
                .toList();
    }

    static void writeList(ByteBuf output, Collection<RaftEndpoint> endpoints) {
        Binary.writeList(output, toRecords(endpoints), HostRecord::writeTo);
    }

    static List<RaftEndpoint> readList(ByteBuf input) {
        return fromRecords(Binary.readList(input, HostRecord::readFrom));
    }

    @Override
    public Object getId() {
        return record.fingerprint().hex().substring(0, 8);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Peer peer && record.fingerprint().equals(peer.record.fingerprint());
    }

    @Override
    public int hashCode() {
        return record.fingerprint().hashCode();
    }
}
