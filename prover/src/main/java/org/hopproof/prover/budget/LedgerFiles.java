package org.hopproof.prover.budget;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The ledger on disk: a snapshot, and a preallocated journal of the changes since. Not thread-safe.
 *
 * <p>Both consist of checksummed blocks with one layout. A journal block is one page, and carries the random id of its
 * snapshot, so a new snapshot invalidates the journal without erasing it. A commit
 * appends pages and calls fdatasync, so a torn write never damages anything that was acknowledged.
 */
final class LedgerFiles implements Closeable {
    static final String SNAPSHOT_NAME = "ledger.snapshot";
    static final String JOURNAL_NAME = "ledger.journal";
    static final int PAGE_LENGTH = 4096;
    static final int PAGE_COUNT = 1024;

    /** "HPL" and the format version. */
    private static final int MAGIC = 0x48504C02;

    /** Version 1 has the same layout, and no time in its {@code PUBLIC} entries. */
    private static final int VERSION_1_MAGIC = 0x48504C01;

    private static final int HEADER_LENGTH = 40;
    private static final int ENTRIES_PER_PAGE = (PAGE_LENGTH - HEADER_LENGTH) / LedgerEntry.LENGTH;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Entries in order, with the ledger's clock and checkpoint number after the last of them. */
    record Content(long timeMillis, long checkpoint, List<LedgerEntry> entries) {
        Content {
            // Version 0.3.0 continues from the log's whole sequence number, settings generation included.
            checkpoint = HostCheckpoint.decode(checkpoint).ledgerCheckpoint();
        }
    }

    /** {@code firstPageIndex} is where the commit that wrote this block began. */
    private record Block(long snapshotId, int firstPageIndex, Content content) {}

    private final Path directory;
    private final ByteBuffer page = ByteBuffer.allocate(PAGE_LENGTH);
    private @Nullable FileChannel journal;
    private long snapshotId;

    /** The journal has no capacity before the first snapshot. */
    private int tailIndex = PAGE_COUNT;

    /** Touches no file. The caller must write a snapshot before the first commit. */
    LedgerFiles(Path directory) {
        this.directory = directory;
    }

    private FileChannel openJournal() throws IOException {
        DurableFiles.createSecretDirectory(directory);
        Path file = directory.resolve(JOURNAL_NAME);
        if (!hasJournal(directory)) {
            // Without this, a crash here would leave the old snapshot beside an empty journal: a silent rollback.
            Files.deleteIfExists(directory.resolve(SNAPSHOT_NAME));
            DurableFiles.writeSecret(file, new byte[PAGE_COUNT * PAGE_LENGTH]);
        }
        return FileChannel.open(file, StandardOpenOption.WRITE);
    }

    private static boolean hasJournal(Path directory) throws IOException {
        Path file = directory.resolve(JOURNAL_NAME);
        return Files.exists(file) && Files.size(file) == (long) PAGE_COUNT * PAGE_LENGTH;
    }

    /** Returns null if a file is missing or corrupt. An incomplete last commit is not corruption. */
    static @Nullable Content recoverContent(Path directory) throws IOException {
        Path snapshotFile = directory.resolve(SNAPSHOT_NAME);
        if (!Files.isRegularFile(snapshotFile) || !hasJournal(directory)) {
            return null;
        }
        Block snapshot = decodeBlock(ByteBuffer.wrap(Files.readAllBytes(snapshotFile)));
        if (snapshot == null) {
            return null;
        }
        ByteBuffer pages = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(JOURNAL_NAME)));
        Content last = snapshot.content();
        List<LedgerEntry> entries = new ArrayList<>(last.entries());
        int validPageCount = 0;
        for (int index = 0; index < PAGE_COUNT; index++) {
            Block block = decodeBlock(pages.slice(index * PAGE_LENGTH, PAGE_LENGTH));
            if (block == null || block.snapshotId() != snapshot.snapshotId()) {
                continue;
            }
            if (index == validPageCount) {
                validPageCount++;
                last = block.content();
                entries.addAll(last.entries());
            } else if (block.firstPageIndex() > validPageCount) {
                // A later commit began only after the unreadable page was acknowledged.
                return null;
            }
        }
        return new Content(last.timeMillis(), last.checkpoint(), entries);
    }

    boolean hasCapacity(int entryCount) {
        return tailIndex + countPages(entryCount) <= PAGE_COUNT;
    }

    private static int countPages(int entryCount) {
        return Math.max(1, (entryCount + ENTRIES_PER_PAGE - 1) / ENTRIES_PER_PAGE);
    }

    /** Writes and syncs. */
    void writeCommit(Content content) throws IOException {
        FileChannel channel = Objects.requireNonNull(journal);
        List<LedgerEntry> entries = content.entries();
        int pageCount = countPages(entries.size());
        for (int index = 0; index < pageCount; index++) {
            int start = index * ENTRIES_PER_PAGE;
            Arrays.fill(page.array(), (byte) 0);
            encodeBlock(page, content, entries.subList(start, Math.min(entries.size(), start + ENTRIES_PER_PAGE)));
            while (page.hasRemaining()) {
                channel.write(page, (long) (tailIndex + index) * PAGE_LENGTH + page.position());
            }
        }
        channel.force(false);
        tailIndex += pageCount;
    }

    /** Replaces the whole ledger with {@code content}. After a failure, only another snapshot may follow. */
    void writeSnapshot(Content content) throws IOException {
        if (journal == null) {
            journal = openJournal();
        }
        snapshotId = RANDOM.nextLong();
        tailIndex = 0;
        ByteBuffer buffer =
                ByteBuffer.allocate(HEADER_LENGTH + content.entries().size() * LedgerEntry.LENGTH);
        encodeBlock(buffer, content, content.entries());
        DurableFiles.writeSecret(directory.resolve(SNAPSHOT_NAME), buffer.array());
    }

    private void encodeBlock(ByteBuffer buffer, Content header, List<LedgerEntry> entries) {
        buffer.clear().position(Integer.BYTES);
        buffer.putInt(MAGIC).putLong(snapshotId).putInt(tailIndex);
        buffer.putLong(header.timeMillis()).putLong(header.checkpoint()).putInt(entries.size());
        entries.forEach(entry -> entry.write(buffer));
        buffer.putInt(0, computeChecksum(buffer)).clear();
    }

    private static @Nullable Block decodeBlock(ByteBuffer buffer) {
        if (buffer.capacity() < HEADER_LENGTH || buffer.getInt() != computeChecksum(buffer)) {
            return null;
        }
        int magic = buffer.getInt();
        if (magic != MAGIC && magic != VERSION_1_MAGIC) {
            return null;
        }
        long snapshotId = buffer.getLong();
        int firstPageIndex = buffer.getInt();
        long timeMillis = buffer.getLong();
        long checkpoint = buffer.getLong();
        int entryCount = buffer.getInt();
        List<LedgerEntry> entries = new ArrayList<>();
        for (int index = 0; index < entryCount; index++) {
            entries.add(LedgerEntry.read(buffer));
        }
        return new Block(snapshotId, firstPageIndex, new Content(timeMillis, checkpoint, entries));
    }

    private static int computeChecksum(ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(Integer.BYTES, block.capacity() - Integer.BYTES));
        return (int) checksum.getValue();
    }

    @Override
    public void close() throws IOException {
        if (journal != null) {
            journal.close();
        }
    }
}
