package org.hopproof.node.budget;

import java.nio.ByteBuffer;

/**
 * One change to a network's budget. Entries assign values and never increment them, so replaying one that a snapshot
 * already includes is harmless. Fields that a type does not use are 0.
 */
record LedgerEntry(EntryType type, int network, int subject, int querier, long timeMillis) {
    static final int LENGTH = 21;

    /** Ordinals are stored values. */
    enum EntryType {
        /** Forgets everything but blocks and former neighbors. Also the first entry of each network. */
        RESET,
        /** Entries are missing, so the budget counts as spent until the next reset. */
        LOST,
        /** The bucket of {@code querier} (0: the shared bucket) is refilled at {@code timeMillis}. */
        BUCKET,
        GUESS,
        FORMER_NEIGHBOR,
        PUBLIC,
        DISCLOSURE,
        BLOCK,
        UNBLOCK
    }

    private static final EntryType[] TYPES = EntryType.values();

    /** Throws {@link IllegalArgumentException} for an unknown type. */
    static LedgerEntry read(ByteBuffer buffer) {
        int ordinal = Byte.toUnsignedInt(buffer.get());
        if (ordinal >= TYPES.length) {
            throw new IllegalArgumentException("unknown ledger entry type " + ordinal);
        }
        return new LedgerEntry(TYPES[ordinal], buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong());
    }

    void write(ByteBuffer buffer) {
        buffer.put((byte) type.ordinal())
                .putInt(network)
                .putInt(subject)
                .putInt(querier)
                .putLong(timeMillis);
    }
}
