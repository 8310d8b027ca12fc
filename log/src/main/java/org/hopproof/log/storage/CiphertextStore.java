package org.hopproof.log.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.core.path.Asn;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.Register;
import org.hopproof.net.Binary;
import org.hopproof.net.Database;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The registers' ciphertexts by hash, in the SQLite file {@value #FILE_NAME}, which exists from the first one on.
 *
 * <p>A new ciphertext stays in memory until {@link #flush}. It is durable meanwhile because its entry is in the Raft log,
 * so the replica must flush before a snapshot replaces that entry. Each snapshot starts a generation and marks its
 * ciphertexts with it, as does adding one; those with no mark from the last two generations are garbage.
 *
 * <p>Thread-safe. The monitor guards the maps and is never held during I/O, so {@link #addCiphertext} does not wait for
 * the disk. {@link #writeLock} serializes the changes of the file.
 */
public final class CiphertextStore implements Closeable {
    public static final String FILE_NAME = "ciphertexts.db";

    private static final Logger LOGGER = LoggerFactory.getLogger(CiphertextStore.class);
    private static final int FORMAT_VERSION = 1;

    /** Bounds the time for which a deletion delays a flush. */
    private static final int MAX_DELETION_COUNT = 4096;

    /** The hash covers the ASN, so a ciphertext can be checked only with both. */
    public record Key(int asn, CiphertextHash hash) {}

    /** Rows are numbered in the order of their arrival, so that a flush writes adjacent pages. */
    private static final class Slot {
        final long rowId;
        long generation;
        byte @Nullable [] unflushedBytes;

        Slot(long rowId) {
            this.rowId = rowId;
        }
    }

    private final Path path;
    private final Object writeLock = new Object();
    private final Map<CiphertextHash, Slot> slots = new HashMap<>();
    private final Map<CiphertextHash, Slot> unflushed = new LinkedHashMap<>();
    private final Map<CiphertextHash, Key> missing = new HashMap<>();
    private final Deque<Long> garbageRowIds = new ArrayDeque<>();
    private long lastRowId;
    private long generation;
    private volatile @Nullable Database database;
    private boolean isClosed;
    private volatile boolean hasReadError;

    /** A file that SQLite finds corrupt is kept as {@code ciphertexts.db.corrupt}, and the store starts empty. */
    public CiphertextStore(Path dataDirectory) throws IOException {
        path = dataDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(path)) {
                loadSlots(getDatabase());
            }
        } catch (IOException e) {
            closeDatabase();
            if (!Database.isCorruption(e)) {
                throw e;
            }
            LOGGER.warn("{}; fetching its content from the other replicas", e.getMessage());
            Files.move(path, path.resolveSibling(FILE_NAME + ".corrupt"), StandardCopyOption.REPLACE_EXISTING);
            slots.clear();
            garbageRowIds.clear();
        }
    }

    private void loadSlots(Database opened) throws IOException {
        opened.checkIntegrity();
        for (Map.Entry<CiphertextHash, Slot> row : opened.queryRows(
                "SELECT id, hash FROM ciphertexts ORDER BY id",
                row -> Map.entry(CiphertextHash.fromBytes(row.getBytes(2)), new Slot(row.getLong(1))))) {
            Slot replaced = slots.put(row.getKey(), row.getValue());
            if (replaced != null) {
                garbageRowIds.add(replaced.rowId);
            }
            lastRowId = row.getValue().rowId;
        }
    }

    /** The caller holds {@link #writeLock}, or is the constructor. */
    private Database getDatabase() throws IOException {
        if (isClosed) {
            throw new IOException(path + " is closed");
        }
        Database opened = database;
        if (opened == null) {
            if (!Files.exists(path)) {
                DurableFiles.writeSecret(path, new byte[0]);
            }
            opened = new Database(path);
            database = opened;
            if (opened.readPragma("user_version") == 0) {
                // A default page holds only one ciphertext of the smallest size, and stays 40% empty.
                opened.executeStatement("PRAGMA page_size = 16384");
                opened.executeStatement("CREATE TABLE IF NOT EXISTS ciphertexts"
                        + " (id INTEGER PRIMARY KEY, hash BLOB NOT NULL, content BLOB NOT NULL)");
                opened.executeStatement("PRAGMA user_version = " + FORMAT_VERSION);
            }
            Binary.requireVersion(path.toString(), (int) opened.readPragma("user_version"), FORMAT_VERSION);
        }
        return opened;
    }

    /** The caller has computed {@code hash} from {@code bytes}. */
    public synchronized void addCiphertext(CiphertextHash hash, byte[] bytes) {
        Slot slot = slots.get(hash);
        if (slot == null) {
            slot = new Slot(++lastRowId);
            slot.unflushedBytes = bytes;
            slots.put(hash, slot);
            unflushed.put(hash, slot);
            missing.remove(hash);
        }
        slot.generation = generation;
    }

    /** Returns the ciphertext, or null if it is absent or damaged. A damaged one is dropped. */
    public byte @Nullable [] findCiphertext(int asn, CiphertextHash hash) {
        Slot slot;
        synchronized (this) {
            slot = slots.get(hash);
            if (slot == null || slot.unflushedBytes != null) {
                return slot == null ? null : slot.unflushedBytes;
            }
        }
        byte[] bytes = readRow(slot.rowId);
        if (bytes != null && CiphertextHash.of(asn, bytes).equals(hash)) {
            return bytes;
        }
        synchronized (this) {
            if (slots.remove(hash, slot)) {
                LOGGER.warn("{}: the ciphertext of {} is damaged", path, Asn.format(asn));
                garbageRowIds.add(slot.rowId);
                missing.put(hash, new Key(asn, hash));
            }
        }
        return null;
    }

    private byte @Nullable [] readRow(long rowId) {
        try {
            List<byte[]> rows = Objects.requireNonNull(database)
                    .queryRows("SELECT content FROM ciphertexts WHERE id = " + rowId, row -> row.getBytes(1));
            return rows.isEmpty() ? null : rows.get(0);
        } catch (IOException e) {
            if (!Database.isCorruption(e)) {
                if (!hasReadError) {
                    LOGGER.warn("cannot read a ciphertext: {}", e.getMessage());
                }
                hasReadError = true;
                throw new UncheckedIOException(e);
            }
            return null;
        }
    }

    /** Returns whether a read has failed since the file was opened. */
    public boolean hasReadError() {
        return hasReadError;
    }

    /** Keeps the stored ciphertexts of {@code registers} for two more generations, and returns the others. */
    public synchronized List<Key> markRegisters(List<Register> registers) {
        List<Key> absent = new ArrayList<>();
        for (Register register : registers) {
            Slot slot = slots.get(register.hash());
            if (slot == null) {
                absent.add(new Key(register.asn(), register.hash()));
            } else {
                slot.generation = generation;
            }
        }
        return absent;
    }

    /** Call this for each snapshot that is taken or installed. The previous one must be durable. */
    public synchronized void startGeneration(List<Register> snapshotRegisters) {
        generation++;
        missing.clear();
        markRegisters(snapshotRegisters).forEach(key -> missing.put(key.hash(), key));
        slots.values().removeIf(slot -> {
            boolean isGarbage = slot.generation < generation - 1 && slot.unflushedBytes == null;
            return isGarbage && garbageRowIds.add(slot.rowId);
        });
    }

    /** Returns the ciphertexts that the last snapshot needs and the store lacks, and those found damaged since. */
    public synchronized List<Key> listMissing() {
        return List.copyOf(missing.values());
    }

    /** Makes every ciphertext that was added before this call durable. */
    public void flush() throws IOException {
        synchronized (writeLock) {
            Map<CiphertextHash, Slot> batch;
            List<@Nullable Object[]> rows = new ArrayList<>();
            synchronized (this) {
                batch = new HashMap<>(unflushed);
                unflushed.forEach(
                        (hash, slot) -> rows.add(new Object[] {slot.rowId, hash.toBytes(), slot.unflushedBytes}));
            }
            updateRows("INSERT INTO ciphertexts VALUES (?, ?, ?)", rows);
            synchronized (this) {
                batch.forEach((hash, slot) -> {
                    slot.unflushedBytes = null;
                    unflushed.remove(hash);
                });
            }
        }
    }

    /** Deletes some of the garbage from the file, which reuses its pages. */
    public void deleteGarbage() throws IOException {
        synchronized (writeLock) {
            List<@Nullable Object[]> rows = new ArrayList<>();
            synchronized (this) {
                while (!garbageRowIds.isEmpty() && rows.size() < MAX_DELETION_COUNT) {
                    rows.add(new Object[] {garbageRowIds.remove()});
                }
            }
            updateRows("DELETE FROM ciphertexts WHERE id = ?", rows);
        }
    }

    private void updateRows(String sql, List<@Nullable Object[]> rows) throws IOException {
        if (!rows.isEmpty()) {
            Database opened = getDatabase();
            opened.runTransaction(() -> opened.updateRows(sql, rows));
        }
    }

    private void closeDatabase() throws IOException {
        Database opened = database;
        database = null;
        if (opened != null) {
            opened.close();
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (writeLock) {
            isClosed = true;
            closeDatabase();
        }
    }
}
