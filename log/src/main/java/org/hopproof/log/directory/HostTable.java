package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.net.Fingerprint;

/** The hosts of a directory. Only the editor that created a table modifies it, and only before publishing it. */
final class HostTable {
    record Row(HostRecord host, int hostedCount, long ledgerSequence) {}

    private final List<Row> rows = new ArrayList<>();
    private Object2IntOpenHashMap<Fingerprint> indexByFingerprint = new Object2IntOpenHashMap<>();
    private boolean isIndexShared;

    HostTable copy() {
        HostTable copy = new HostTable();
        copy.rows.addAll(rows);
        copy.indexByFingerprint = indexByFingerprint;
        copy.isIndexShared = true;
        return copy;
    }

    int getSize() {
        return rows.size();
    }

    Row getRow(int hostIndex) {
        return rows.get(hostIndex);
    }

    int findIndex(Fingerprint fingerprint) {
        return indexByFingerprint.getOrDefault(fingerprint, -1);
    }

    /** Adds the host or updates its address, and returns its index. */
    int putHost(HostRecord host) {
        int index = findIndex(host.fingerprint());
        if (index >= 0) {
            Row row = rows.get(index);
            rows.set(index, new Row(host, row.hostedCount(), row.ledgerSequence()));
            return index;
        }
        if (isIndexShared) {
            indexByFingerprint = indexByFingerprint.clone();
            isIndexShared = false;
        }
        indexByFingerprint.put(host.fingerprint(), rows.size());
        rows.add(new Row(host, 0, 0));
        return rows.size() - 1;
    }

    void addHostedCount(int hostIndex, int delta) {
        if (hostIndex != -1) {
            Row row = rows.get(hostIndex);
            rows.set(hostIndex, new Row(row.host(), row.hostedCount() + delta, row.ledgerSequence()));
        }
    }

    void setLedgerSequence(int hostIndex, long sequence) {
        Row row = rows.get(hostIndex);
        rows.set(hostIndex, new Row(row.host(), row.hostedCount(), sequence));
    }

    void writeTo(ByteBuf output) {
        output.writeInt(rows.size());
        for (Row row : rows) {
            row.host().writeTo(output);
            output.writeLong(row.ledgerSequence());
        }
    }

    void readFrom(ByteBuf input) {
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            setLedgerSequence(putHost(HostRecord.readFrom(input)), input.readLong());
        }
    }
}
