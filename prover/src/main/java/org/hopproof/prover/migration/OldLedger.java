package org.hopproof.prover.migration;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.hopproof.core.BadInputException;
import org.jspecify.annotations.Nullable;

/** What one old host has paid out of its share of each network's budget. Not thread-safe while it is read. */
final class OldLedger {
    static final String SNAPSHOT_NAME = "ledger.snapshot";
    static final String JOURNAL_NAME = "ledger.journal";

    /** "HPL" and the format version. Both versions have one layout. */
    private static final Set<Integer> MAGIC_NUMBERS = Set.of(0x48504C01, 0x48504C02);

    private static final int PAGE_LENGTH = 4096;
    private static final int JOURNAL_LENGTH = 1024 * PAGE_LENGTH;
    private static final int HEADER_LENGTH = 40;
    private static final int SNAPSHOT_ID_OFFSET = 8;
    private static final int FIRST_PAGE_OFFSET = 16;
    private static final int CONTENT_OFFSET = 20;
    private static final byte EXPORT_VERSION = 1;

    /** Ordinals are stored values. */
    private enum EntryType {
        RESET,
        LOST,
        BUCKET,
        GUESS,
        FREE_SUBJECT,
        PUBLIC,
        DISCLOSURE,
        BLOCK,
        UNBLOCK,
        RESTORED,
        SHARE,
        CLEAR
    }

    record Guess(int querier, long timeMillis) {}

    /** One network's part. Times are on the ledger's clock, except those of resets. */
    static final class Account {
        /** By querier; 0 is the bucket of all. */
        final Map<Integer, Long> refillEnds = new HashMap<>();

        /** By subject. */
        final Map<Integer, Guess> guesses = new HashMap<>();

        final Set<Integer> freeSubjects = new HashSet<>();
        final Set<Integer> disclosedSubjects = new HashSet<>();

        /** Format 1 kept the blocks here. */
        final Set<Integer> blockedQueriers = new HashSet<>();

        /** The wall time of the last reset, or while {@link #isLost}, of the last that may precede the loss. */
        long resetMillis;

        boolean isLost;

        /** Whether a removed host may have made disclosures that no ledger lists. */
        boolean hasForfeitedShare;

        private void applyEntry(EntryType type, int subject, int querier, long timeMillis) {
            switch (type) {
                case RESET -> {
                    clearSpending();
                    resetMillis = timeMillis;
                    isLost = false;
                    hasForfeitedShare = querier != 0;
                }
                case CLEAR -> clearSpending();
                case SHARE -> hasForfeitedShare = querier != 0;
                case LOST -> {
                    resetMillis = Math.max(resetMillis, timeMillis);
                    isLost = true;
                }
                case RESTORED -> {
                    resetMillis = timeMillis;
                    isLost = false;
                }
                case BUCKET -> refillEnds.put(querier, timeMillis);
                case GUESS -> {
                    guesses.put(subject, new Guess(querier, timeMillis));
                    freeSubjects.add(subject);
                }
                case FREE_SUBJECT -> freeSubjects.add(subject);
                case DISCLOSURE -> disclosedSubjects.add(subject);
                case BLOCK -> blockedQueriers.add(querier);
                case UNBLOCK -> blockedQueriers.remove(querier);
                case PUBLIC -> {}
            }
        }

        private void clearSpending() {
            refillEnds.clear();
            guesses.clear();
            disclosedSubjects.clear();
            hasForfeitedShare = false;
        }
    }

    /** By ASN. */
    final Map<Integer, Account> accounts = new HashMap<>();

    long timeMillis;

    /** The log holds the host's highest number, so a ledger with a lower one lacks charges. */
    long checkpoint;

    private OldLedger() {}

    /**
     * Reads a snapshot and the journal of the commits since. Returns null if either is missing or damaged; an incomplete
     * last commit is no damage.
     */
    static @Nullable OldLedger readFiles(byte @Nullable [] snapshot, byte @Nullable [] journal) {
        if (snapshot == null
                || journal == null
                || journal.length != JOURNAL_LENGTH
                || !isIntact(ByteBuffer.wrap(snapshot))) {
            return null;
        }
        OldLedger ledger = new OldLedger();
        long snapshotId = ByteBuffer.wrap(snapshot).getLong(SNAPSHOT_ID_OFFSET);
        ledger.readContent(ByteBuffer.wrap(snapshot).position(CONTENT_OFFSET));
        int validPageCount = 0;
        for (int index = 0; index < JOURNAL_LENGTH / PAGE_LENGTH; index++) {
            ByteBuffer page = ByteBuffer.wrap(journal).slice(index * PAGE_LENGTH, PAGE_LENGTH);
            if (!isIntact(page) || page.getLong(SNAPSHOT_ID_OFFSET) != snapshotId) {
                continue;
            }
            if (index == validPageCount) {
                validPageCount++;
                ledger.readContent(page.position(CONTENT_OFFSET));
            } else if (page.getInt(FIRST_PAGE_OFFSET) > validPageCount) {
                // A later commit began only after the unreadable page was acknowledged.
                return null;
            }
        }
        return ledger;
    }

    private static boolean isIntact(ByteBuffer block) {
        return block.capacity() >= HEADER_LENGTH
                && MAGIC_NUMBERS.contains(block.getInt(Integer.BYTES))
                && hasLeadingChecksum(block);
    }

    /** Returns whether {@code block} begins with the CRC-32C of its rest. */
    static boolean hasLeadingChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(Integer.BYTES, block.capacity() - Integer.BYTES));
        return block.getInt(0) == (int) checksum.getValue();
    }

    /** Reads the copy that a host has sent to another, or put into a backup. Returns null if it is damaged. */
    static @Nullable OldLedger readExport(ByteBuffer export) {
        OldLedger ledger = new OldLedger();
        try {
            if (export.get() != EXPORT_VERSION) {
                return null;
            }
            ledger.readContent(export);
            return ledger;
        } catch (BufferUnderflowException | BadInputException e) {
            return null;
        }
    }

    private void readContent(ByteBuffer input) {
        timeMillis = input.getLong();
        // Version 0.3.0 may have left the settings' generation in the high half.
        checkpoint = Integer.toUnsignedLong((int) input.getLong());
        EntryType[] types = EntryType.values();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            int ordinal = Byte.toUnsignedInt(input.get());
            if (ordinal >= types.length) {
                throw new BadInputException("the ledger has the unknown entry type " + ordinal);
            }
            accounts.computeIfAbsent(input.getInt(), asn -> new Account())
                    .applyEntry(types[ordinal], input.getInt(), input.getInt(), input.getLong());
        }
    }
}
