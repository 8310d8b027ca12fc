package org.hopproof.prover.budget;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.budget.LedgerFiles.Content;

/** The encoding of a ledger's copy for another host or a backup: version, clock, checkpoint number and entries. */
final class LedgerExport {
    private static final byte VERSION = 1;
    private static final int HEADER_LENGTH = 1 + 2 * Long.BYTES + Integer.BYTES;

    private LedgerExport() {}

    static byte[] encode(Content content) {
        ByteBuffer buffer =
                ByteBuffer.allocate(HEADER_LENGTH + content.entries().size() * LedgerEntry.LENGTH);
        buffer.put(VERSION).putLong(content.timeMillis()).putLong(content.checkpoint());
        buffer.putInt(content.entries().size());
        content.entries().forEach(entry -> entry.write(buffer));
        return buffer.array();
    }

    /** Returns what the clock of the times in {@code encoded} read at the export. */
    static long readTimeMillis(byte[] encoded) {
        return encoded.length < HEADER_LENGTH ? 0 : ByteBuffer.wrap(encoded).getLong(1);
    }

    /** Returns the content with its times moved to a ledger clock that now reads {@code nowMillis}. */
    static Content decode(byte[] encoded, long nowMillis) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        try {
            byte version = buffer.get();
            if (version != VERSION) {
                throw new BadInputException("ledger export has version " + version + "; expected " + VERSION);
            }
            long offsetMillis = nowMillis - buffer.getLong();
            long checkpoint = buffer.getLong();
            List<LedgerEntry> entries = new ArrayList<>();
            for (int remainingCount = buffer.getInt(); remainingCount != 0; remainingCount--) {
                entries.add(LedgerEntry.read(buffer).shiftLedgerTime(offsetMillis));
            }
            return new Content(nowMillis, checkpoint, entries);
        } catch (BufferUnderflowException | IllegalArgumentException e) {
            throw new BadInputException("ledger export of " + encoded.length + " bytes is truncated or corrupt", e);
        }
    }
}
