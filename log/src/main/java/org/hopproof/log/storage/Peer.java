package org.hopproof.log.storage;

import io.microraft.RaftEndpoint;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.List;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.HostRecord;

/** A replica as a Raft endpoint. Its key alone identifies it. */
public record Peer(HostRecord record) implements RaftEndpoint {
    public static List<RaftEndpoint> fromRecords(Collection<HostRecord> records) {
        return records.stream().<RaftEndpoint>map(Peer::new).toList();
    }

    public static HostRecord toRecord(RaftEndpoint endpoint) {
        return ((Peer) endpoint).record();
    }

    public static List<HostRecord> toRecords(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(Peer::toRecord).toList();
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
