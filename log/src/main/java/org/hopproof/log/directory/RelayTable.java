package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * The relays of a directory. A removed relay leaves a null row, so no index is reused. Only the editor that created a
 * table modifies it, and only before publishing it.
 */
final class RelayTable {
    private final List<@Nullable RelayRecord> rows = new ArrayList<>();
    private final Object2IntOpenHashMap<Fingerprint> indexByFingerprint = new Object2IntOpenHashMap<>();

    /** The number of the federation operator's changes. Members' changes do not count, so they cannot block one. */
    int revision;

    RelayTable copy() {
        RelayTable copy = new RelayTable();
        copy.rows.addAll(rows);
        copy.indexByFingerprint.putAll(indexByFingerprint);
        copy.revision = revision;
        return copy;
    }

    int getSize() {
        return rows.size();
    }

    @Nullable
    RelayRecord findRelay(int relayIndex) {
        return relayIndex >= 0 && relayIndex < rows.size() ? rows.get(relayIndex) : null;
    }

    @Nullable
    RelayRecord findRelay(Fingerprint fingerprint) {
        return findRelay(findIndex(fingerprint));
    }

    int findIndex(Fingerprint fingerprint) {
        return indexByFingerprint.getOrDefault(fingerprint, -1);
    }

    /** Adds the relay, or replaces the row that has its fingerprint. */
    void putRelay(RelayRecord relay) {
        int index = findIndex(relay.fingerprint());
        if (index < 0) {
            indexByFingerprint.put(relay.fingerprint(), rows.size());
            rows.add(relay);
        } else if (!relay.equals(rows.get(index))) {
            rows.set(index, relay);
        }
    }

    void removeRelay(Fingerprint fingerprint) {
        rows.set(indexByFingerprint.removeInt(fingerprint), null);
    }

    void writeTo(ByteBuf output) {
        output.writeInt(revision).writeInt(rows.size());
        rows.forEach(relay -> Binary.writeOptional(output, relay, RelayRecord::writeTo));
    }

    void readFrom(ByteBuf input) {
        revision = input.readInt();
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            RelayRecord relay = Binary.readOptional(input, RelayRecord::readFrom);
            if (relay == null) {
                rows.add(null);
            } else {
                putRelay(relay);
            }
        }
    }
}
