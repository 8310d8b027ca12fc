package org.hopproof.prover.budget;

import java.nio.ByteBuffer;

/**
 * One change to a network's budget. Entries assign values and never increment them, so replaying one that a snapshot
 * already includes is harmless. Fields that a type does not use are 0.
 */
record LedgerEntry(EntryType type, int network, int subject, int querier, long timeMillis) {
    static final int LENGTH = 21;

    /** Ordinals are stored values. */
    enum EntryType {
        /**
         * Forgets all but the free subjects, at a wall time. Also the first entry of each network in a snapshot, where it
         * has the fields of {@link #SHARE}, because version 0.3.0 reads exports and knows no later type.
         */
        RESET,
        /** Entries were found missing, so the budget counts as spent until a restore, or a reset after {@code timeMillis}. */
        LOST,
        /** The bucket of {@code querier} (0: the shared bucket) is refilled at {@code timeMillis}. */
        BUCKET,
        /** {@code querier} was charged for {@code subject}, which is free from then on. */
        GUESS,
        /** After the subject's {@link #GUESS}, its other fields can hold a mark of {@link RecentCharges}. */
        FREE_SUBJECT,
        /** Ignored. Releases up to 0.4.0 exempted this provider from the limits. */
        PUBLIC,
        DISCLOSURE,
        /** Only in a ledger that was migrated from version 1. */
        BLOCK,
        UNBLOCK,
        /** Ends {@link #LOST}: the preceding entries are from a current copy, whose last reset is at this wall time. */
        RESTORED,
        /** Assigns the host's {@link Share}. */
        SHARE,
        /** Forgets what {@link #RESET} does, and leaves the account lost. */
        CLEAR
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

    /** Adds {@code offsetMillis} to a time of the ledger's clock; a wall time stays. */
    LedgerEntry shiftLedgerTime(long offsetMillis) {
        return type == EntryType.BUCKET || type == EntryType.GUESS
                ? new LedgerEntry(type, network, subject, querier, timeMillis + offsetMillis)
                : this;
    }

    void write(ByteBuffer buffer) {
        buffer.put((byte) type.ordinal())
                .putInt(network)
                .putInt(subject)
                .putInt(querier)
                .putLong(timeMillis);
    }
}
