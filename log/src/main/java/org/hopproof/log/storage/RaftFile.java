package org.hopproof.log.storage;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.TaskGuard;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log {@code raft.wal}: a {@link RaftImage}, then one record for each flush (term, first changed index,
 * entries). A snapshot replaces the file atomically. Confined to the Raft thread.
 *
 * <p>Another thread writes a {@link DeferredSnapshot} to {@code raft.wal.new}, while flushes still go to the old file, which
 * stays complete. The first flush after that appends the entries since the snapshot to the new file, and renames it.
 *
 * <p>Loading stops at the first bad record. The readable prefix is an older state of this replica, which recovery
 * handles like any old disk. Each write advances the {@link DiskMarker} before it returns. After one failed write every later write fails, since a repeated fsync proves nothing.
 */
public final class RaftFile implements RaftStore, Closeable {
    public static final String FILE_NAME = "raft.wal";
    private static final int FORMAT_VERSION = 1;
    private static final int SYNC_SAMPLE_COUNT = 5;
    private static final byte[] NO_DIGEST = new byte[Sha256.LENGTH];

    /** Makes appended records durable. */
    @FunctionalInterface
    public interface Syncer {
        Syncer FDATASYNC = channel -> channel.force(false);

        void syncFile(FileChannel channel) throws IOException;
    }

    private interface Write {
        void run() throws IOException;
    }

    private final Path path;
    private final Syncer syncer;
    private final DiskMarker marker;
    private final List<LogEntry> entries = new ArrayList<>();
    private SnapshotChunk snapshot = RaftImage.EMPTY.snapshot();
    private int term;
    private boolean isForced;
    private boolean isIntact;
    private boolean isCurrent;
    private byte[] digest = NO_DIGEST;
    private boolean isDirty;
    private long flushedIndex;
    private @Nullable FileChannel channel;

    /** Completes with the digest of the new file. */
    private volatile @Nullable CompletableFuture<byte[]> compaction;

    private final long[] recentSyncNanos = new long[SYNC_SAMPLE_COUNT];
    private int syncCursor;
    private volatile long medianSyncNanos;

    private volatile @Nullable IOException failure;

    /** Reads the file, if there is one, without changing it. Nothing can be appended before {@link #replaceImage}. */
    public RaftFile(Path dataDirectory, Syncer syncer, DiskMarker marker) throws IOException {
        this.path = dataDirectory.resolve(FILE_NAME);
        this.syncer = syncer;
        this.marker = marker;
        if (!Files.exists(path)) {
            return;
        }
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            long offset = 0;
            for (byte[] record; (record = Records.readRecord(file, offset)) != null; ) {
                Binary.decode(record, offset == 0 ? this::readImage : this::readFlush);
                digest = extendDigest(digest, record);
                offset += Records.HEADER_LENGTH + record.length;
            }
            isIntact = offset > 0 && UnreadableTail.isTornWrite(file, offset, snapshot.getIndex() + entries.size());
        }
        isCurrent = isIntact && marker.matchesDigest(digest, path);
    }

    private static byte[] extendDigest(byte[] previous, byte[] record) {
        return Sha256.hash(Binary.encode(output -> output.writeBytes(previous).writeBytes(Sha256.hash(record))));
    }

    private RaftFile readImage(ByteBuf input) {
        Binary.requireVersion(path.toString(), input.readByte(), FORMAT_VERSION);
        setImage(RaftImage.readFrom(input));
        return this;
    }

    private RaftFile readFlush(ByteBuf input) {
        term = input.readInt();
        truncateLogEntriesFrom(input.readLong());
        persistLogEntries(Binary.readList(input, RaftCodec::readEntry));
        return this;
    }

    private void setImage(RaftImage image) {
        term = image.term();
        snapshot = image.snapshot();
        isForced = image.isForced();
        entries.clear();
        entries.addAll(image.entries());
    }

    /** Returns false if the file is missing or visibly corrupt. */
    public boolean isIntact() {
        return isIntact;
    }

    /** Returns true if the file is known to hold everything that this replica has acknowledged, and its highest term. */
    public boolean isCurrent() {
        return isCurrent;
    }

    /** Makes the next start treat the file as an old copy. Every later write fails with {@code cause}. */
    public void invalidate(IOException cause) throws IOException {
        failure = cause;
        marker.delete();
    }

    /** Makes every later write fail. Thread-safe. */
    public void rejectWrites(Throwable cause) {
        if (failure == null) {
            failure = new IOException(cause.getMessage(), cause);
        }
    }

    /** Makes the next start treat the disk as empty, and keeps the file as {@code raft.wal.corrupt}. */
    public void discard(IOException cause) throws IOException {
        invalidate(cause);
        Files.move(path, getCorruptPath(), StandardCopyOption.REPLACE_EXISTING);
        DurableFiles.syncPath(path.resolveSibling("."));
    }

    private Path getCorruptPath() {
        return path.resolveSibling(FILE_NAME + ".corrupt");
    }

    /** Returns whether the log holds this entry, or a snapshot that covers its index. */
    public boolean containsEntry(long index, int entryTerm) {
        List<LogEntry> tail = getEntriesFrom(index);
        return index <= snapshot.getIndex() || (!tail.isEmpty() && tail.get(0).getTerm() == entryTerm);
    }

    public long getSnapshotIndex() {
        return snapshot.getIndex();
    }

    public int getTerm() {
        return term;
    }

    public @Nullable IOException getFailure() {
        return failure;
    }

    /** Returns the state, including entries that are not yet flushed. */
    public RaftImage getImage() {
        return new RaftImage(term, snapshot, List.copyOf(entries), isForced);
    }

    /** Replaces the whole state durably. A corrupt file is kept beside it as {@code raft.wal.corrupt}. */
    public void replaceImage(RaftImage image) throws IOException {
        awaitCompaction();
        byte[] record = encodeImage(image);
        writeOrFail(extendDigest(NO_DIGEST, record), () -> {
            Files.deleteIfExists(getNewPath());
            closeChannel();
            if (!isIntact && Files.exists(path)) {
                Files.copy(path, getCorruptPath(), StandardCopyOption.REPLACE_EXISTING);
            }
            DurableFiles.writeSecret(path, Records.encodeRecord(record));
            channel = FileChannel.open(path, StandardOpenOption.WRITE);
            setImage(image);
            isIntact = true;
        });
    }

    private static byte[] encodeImage(RaftImage image) {
        return Binary.encode(output -> image.writeTo(output.writeByte(FORMAT_VERSION)));
    }

    private byte[] encodeFlush(long firstIndex) {
        return Binary.encode(output -> Binary.writeList(
                output.writeInt(term).writeLong(firstIndex), getEntriesFrom(firstIndex), RaftCodec::writeEntry));
    }

    /** Returns whether the next {@link #flush} replaces the file. Thread-safe. */
    public boolean hasWrittenSnapshot() {
        CompletableFuture<byte[]> pending = compaction;
        return pending != null && pending.isDone();
    }

    /** Returns the median duration of the last {@value #SYNC_SAMPLE_COUNT} syncs. Thread-safe. */
    public long getMedianSyncMillis() {
        return TimeUnit.NANOSECONDS.toMillis(medianSyncNanos);
    }

    @Override
    public void flush() throws IOException {
        if (hasWrittenSnapshot()) {
            finishCompaction();
        }
        if (isDirty || failure != null) {
            byte[] record = encodeFlush(flushedIndex + 1);
            writeOrFail(extendDigest(digest, record), () -> appendRecord(record));
        }
    }

    private void appendRecord(byte[] record) throws IOException {
        if (channel == null) {
            throw new IOException("the file is closed");
        }
        Records.writeBytes(channel, channel.size(), Records.encodeRecord(record));
        long startNanos = System.nanoTime();
        syncer.syncFile(channel);
        recentSyncNanos[syncCursor] = System.nanoTime() - startNanos;
        syncCursor = (syncCursor + 1) % SYNC_SAMPLE_COUNT;
        long[] sorted = recentSyncNanos.clone();
        Arrays.sort(sorted);
        medianSyncNanos = sorted[SYNC_SAMPLE_COUNT / 2];
    }

    private Path getNewPath() {
        return path.resolveSibling(FILE_NAME + ".new");
    }

    private void startCompaction(RaftImage image) {
        compaction = CompletableFuture.supplyAsync(
                () -> {
                    byte[] record = encodeImage(image);
                    try {
                        DurableFiles.writeSecret(getNewPath(), Records.encodeRecord(record));
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                    return extendDigest(NO_DIGEST, record);
                },
                task -> TaskGuard.createThread("log-snapshot-writer", task).start());
    }

    /** Returns the digest of the new file, or null if there is none. A failed compaction fails every later write. */
    private byte @Nullable [] awaitCompaction() {
        CompletableFuture<byte[]> pending = compaction;
        compaction = null;
        try {
            return pending == null ? null : pending.join();
        } catch (CompletionException e) {
            rejectWrites(new IOException("cannot write " + getNewPath() + ": " + e.getMessage(), e));
            return null;
        }
    }

    private void finishCompaction() throws IOException {
        byte[] imageDigest = awaitCompaction();
        if (imageDigest != null) {
            byte[] record = encodeFlush(snapshot.getIndex() + 1);
            writeOrFail(extendDigest(imageDigest, record), () -> {
                closeChannel();
                channel = FileChannel.open(getNewPath(), StandardOpenOption.WRITE);
                appendRecord(record);
                Files.move(getNewPath(), path, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncPath(path.resolveSibling("."));
            });
        }
    }

    private void writeOrFail(byte[] nextDigest, Write write) throws IOException {
        if (failure != null) {
            throw failure;
        }
        try {
            marker.writeDigests(isCurrent ? digest : nextDigest, nextDigest);
            write.run();
            marker.writeDigests(nextDigest, nextDigest);
        } catch (IOException e) {
            failure = new IOException("cannot write " + path + ": " + e.getMessage(), e);
            throw failure;
        }
        digest = nextDigest;
        isCurrent = true;
        flushedIndex = snapshot.getIndex() + entries.size();
        isDirty = false;
    }

    private List<LogEntry> getEntriesFrom(long index) {
        long position = Math.max(0, Math.min(entries.size(), index - snapshot.getIndex() - 1));
        return entries.subList((int) position, entries.size());
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
        if (state.getTerm() != term) {
            term = state.getTerm();
            isDirty = true;
        }
        flush();
    }

    @Override
    public void persistLogEntries(List<LogEntry> appended) {
        entries.addAll(appended);
        isForced &= appended.isEmpty();
        isDirty = true;
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        getEntriesFrom(index).clear();
        flushedIndex = Math.min(flushedIndex, snapshot.getIndex() + entries.size());
        isDirty = true;
    }

    /** Keeps the later entries only if the log agrees with the snapshot at its index. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
        List<LogEntry> tail = getEntriesFrom(chunk.getIndex());
        boolean isMatching = !tail.isEmpty() && tail.get(0).getTerm() == chunk.getTerm();
        RaftImage image =
                new RaftImage(term, chunk, isMatching ? List.copyOf(tail.subList(1, tail.size())) : List.of(), false);
        if (isMatching && chunk.getOperation() instanceof DeferredSnapshot) {
            finishCompaction();
            flush();
            setImage(image);
            startCompaction(new RaftImage(term, chunk, List.of(), false));
        } else {
            replaceImage(image);
        }
    }

    /** Does nothing: {@link #persistSnapshotChunk} has dropped these entries. */
    @Override
    public void truncateLogEntriesUntil(long index) {}

    /** Does nothing: a snapshot has one chunk, so none is ever incomplete. */
    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    /** Does nothing: {@link RaftImage#toRestoredState} derives it from the voters. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** Does nothing: the image holds them. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void close() throws IOException {
        awaitCompaction();
        try (marker) {
            closeChannel();
        }
    }

    private void closeChannel() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
