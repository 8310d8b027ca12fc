package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** The hosts of a directory. Only the editor that created a table modifies it, and only before publishing it. */
final class HostTable {
    /** {@code routeRevision} counts the changes of {@code route}; each names the revision that it follows. */
    record Row(
            Fingerprint fingerprint,
            @Nullable Address address,
            int hostedCount,
            long ledgerSequence,
            int routeRevision,
            @Nullable HostRoute route) {
        Row withAddress(@Nullable Address newAddress) {
            return new Row(fingerprint, newAddress, hostedCount, ledgerSequence, routeRevision, route);
        }

        Row withHostedCount(int count) {
            return new Row(fingerprint, address, count, ledgerSequence, routeRevision, route);
        }

        Row withLedgerSequence(long sequence) {
            return new Row(fingerprint, address, hostedCount, sequence, routeRevision, route);
        }

        Row withRoute(int revision, @Nullable HostRoute newRoute) {
            return new Row(fingerprint, address, hostedCount, ledgerSequence, revision, newRoute);
        }

        void writeTo(ByteBuf output) {
            Binary.writeOptional(output.writeBytes(fingerprint.toBytes()), address, HostRecord::writeAddress);
            Binary.writeOptional(output.writeLong(ledgerSequence).writeInt(routeRevision), route, HostRoute::writeTo);
        }

        static Row readFrom(ByteBuf input) {
            return new Row(
                    Binary.readFingerprint(input),
                    Binary.readOptional(input, HostRecord::readAddress),
                    0,
                    input.readLong(),
                    input.readInt(),
                    Binary.readOptional(input, HostRoute::readFrom));
        }
    }

    private final List<Row> rows;
    private Object2IntOpenHashMap<Fingerprint> indexByFingerprint;
    private boolean isIndexShared;

    /** The size at the savepoint, and the rows below it that have changed since, with their content at that time. */
    private int savedSize;

    private final Int2ObjectMap<Row> savedRows = new Int2ObjectOpenHashMap<>(0);

    HostTable() {
        rows = new ArrayList<>();
        indexByFingerprint = new Object2IntOpenHashMap<>();
    }

    HostTable(HostTable original) {
        rows = new ArrayList<>(original.rows);
        indexByFingerprint = original.indexByFingerprint;
        isIndexShared = true;
    }

    int getSize() {
        return rows.size();
    }

    Row[] copyRows() {
        return rows.toArray(new Row[0]);
    }

    Row getRow(int hostIndex) {
        return rows.get(hostIndex);
    }

    @Nullable
    Row findRow(Fingerprint fingerprint) {
        int index = findIndex(fingerprint);
        return index < 0 ? null : rows.get(index);
    }

    int findIndex(Fingerprint fingerprint) {
        return indexByFingerprint.getOrDefault(fingerprint, -1);
    }

    /** Adds the host or updates its address, and returns its index. */
    int putHost(Fingerprint fingerprint, @Nullable Address address) {
        int index = findIndex(fingerprint);
        if (index < 0) {
            return addRow(new Row(fingerprint, address, 0, 0, 0, null));
        }
        updateRow(index, row -> row.withAddress(address));
        return index;
    }

    private int addRow(Row row) {
        if (isIndexShared) {
            indexByFingerprint = indexByFingerprint.clone();
            isIndexShared = false;
        }
        indexByFingerprint.put(row.fingerprint(), rows.size());
        rows.add(row);
        return rows.size() - 1;
    }

    void updateRow(int hostIndex, UnaryOperator<Row> update) {
        Row previous = rows.set(hostIndex, update.apply(rows.get(hostIndex)));
        if (hostIndex < savedSize) {
            savedRows.putIfAbsent(hostIndex, previous);
        }
    }

    /** Sets the state to which {@link #rollBack} returns. A copy of the table would take linear time for each batch. */
    void setSavepoint() {
        savedSize = rows.size();
        savedRows.clear();
    }

    void rollBack() {
        savedRows.forEach(rows::set);
        while (rows.size() > savedSize) {
            indexByFingerprint.removeInt(rows.remove(rows.size() - 1).fingerprint());
        }
    }

    /** Replaces each route by the equal object in {@code older}, if there is one. */
    void reuseRoutes(HostTable older) {
        for (int index = 0; index < Math.min(rows.size(), older.rows.size()); index++) {
            HostRoute route = older.rows.get(index).route();
            if (route != null && route.equals(rows.get(index).route())) {
                updateRow(index, row -> row.withRoute(row.routeRevision(), route));
            }
        }
    }

    void writeTo(ByteBuf output) {
        Binary.writeList(output, rows, Row::writeTo);
    }

    void readFrom(ByteBuf input) {
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            addRow(Row.readFrom(input));
        }
    }
}
