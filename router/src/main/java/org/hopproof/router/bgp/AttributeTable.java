package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.hopproof.router.session.PagedIntArray;

/**
 * The bytes of one router's distinct {@link ReceivedAttributes}, outside the heap, where the collector neither copies nor
 * marks them. An entry is a chain of cells of one size, so whatever lengths other networks choose, freed memory fits any
 * later entry. Its handle has the first cell above the length.
 *
 * <p>One thread changes it. Between {@link #beginRead} and {@link #endRead}, another may call {@link #loadEntry} and {@link
 * #prefetchEntry} for the entries that existed at the beginning.
 */
final class AttributeTable {
    private static final int CELL_BYTES = 64;
    private static final int CELLS_PER_PAGE = 256;
    private static final int NO_CELL = -1;
    private static final int CACHE_SIZE = 8;

    private final ByteBufAllocator allocator;
    private final LongConsumer memoryCounter;
    private final List<ByteBuf> buffers = new ArrayList<>();

    /** Views of {@link #buffers}, whose calls the compiler can inline. */
    private volatile ByteBuffer[] pages = {};

    /** By cell, the next one XOR its successor. So it is 0 within a run of consecutive cells, which is copied at once. */
    private final PagedIntArray links;

    /** The latest results of {@link #getAttributes}, since the routes of one prefix are each read several times. */
    private final ReceivedAttributes[] cachedAttributes = new ReceivedAttributes[CACHE_SIZE];

    private final long[] cachedHandles = new long[CACHE_SIZE];
    private int nextCachePosition;

    /** For each unfinished read, oldest first, the entries that were removed while it was the newest. */
    private final ArrayDeque<LongArrayList> removalsByRead = new ArrayDeque<>(0);

    private boolean isClosed;
    private int cellLimit;
    private int firstFreeCell = NO_CELL;

    /** {@code memoryCounter} gets the bytes outside the heap, and {@code heapCounter} the others. */
    AttributeTable(ByteBufAllocator allocator, LongConsumer memoryCounter, LongConsumer heapCounter) {
        links = new PagedIntArray(heapCounter);
        this.allocator = allocator;
        this.memoryCounter = memoryCounter;
    }

    /** Stores the first {@code length} bytes of {@code entry}, and returns their handle, which is never 0. */
    long addEntry(byte[] entry, int length) {
        int firstCell = allocateCell();
        for (int cell = firstCell, offset = CELL_BYTES; offset < length; offset += CELL_BYTES) {
            int nextCell = allocateCell();
            setNextCell(cell, nextCell);
            cell = nextCell;
        }
        long handle = (long) firstCell << Integer.SIZE | length;
        copyEntry(handle, entry, true);
        return handle;
    }

    void beginRead() {
        removalsByRead.add(new LongArrayList());
    }

    /** Ends the oldest read. */
    void endRead() {
        removalsByRead.remove().forEach(this::freeEntry);
        if (isClosed) {
            close();
        }
    }

    void removeEntry(long handle) {
        if (removalsByRead.isEmpty()) {
            freeEntry(handle);
        } else {
            removalsByRead.getLast().add(handle);
        }
    }

    private void freeEntry(long handle) {
        int lastCell = getFirstCell(handle);
        for (int offset = CELL_BYTES; offset < getLength(handle); offset += CELL_BYTES) {
            lastCell = getNextCell(lastCell);
        }
        setNextCell(lastCell, firstFreeCell);
        firstFreeCell = getFirstCell(handle);
        Arrays.fill(cachedHandles, 0);
    }

    static int getLength(long handle) {
        return (int) handle;
    }

    /** Returns an array that starts with the entry: {@code buffer} if that is long enough. */
    byte[] loadEntry(long handle, byte[] buffer) {
        return copyEntry(handle, buffer.length < getLength(handle) ? new byte[2 * getLength(handle)] : buffer, false);
    }

    ReceivedAttributes getAttributes(long handle) {
        for (int position = 0; position < CACHE_SIZE; position++) {
            if (cachedHandles[position] == handle) {
                return cachedAttributes[position];
            }
        }
        nextCachePosition = (nextCachePosition + 1) % CACHE_SIZE;
        cachedHandles[nextCachePosition] = handle;
        cachedAttributes[nextCachePosition] =
                new ReceivedAttributes(copyEntry(handle, new byte[getLength(handle)], false));
        return cachedAttributes[nextCachePosition];
    }

    /** Reads the cells that an entry has if they are consecutive. The caller must keep the result. */
    int prefetchEntry(long handle) {
        ByteBuffer page = getPage(getFirstCell(handle));
        int start = getOffset(getFirstCell(handle));
        int end = Math.min(start + getLength(handle), CELLS_PER_PAGE * CELL_BYTES) - 1;
        return page.get(start) + page.get((start + end) >>> 1) + page.get(end);
    }

    /** Copies between an entry and the start of {@code bytes}, and returns that array. */
    private byte[] copyEntry(long handle, byte[] bytes, boolean isWrite) {
        int length = getLength(handle);
        int cell = getFirstCell(handle);
        for (int offset = 0; offset < length; cell = getNextCell(cell)) {
            int firstCell = cell;
            int end = offset + CELL_BYTES;
            while (end < length && links.getShared(cell) == 0 && getOffset(cell + 1) != 0) {
                cell++;
                end += CELL_BYTES;
            }
            if (isWrite) {
                getPage(firstCell).put(getOffset(firstCell), bytes, offset, Math.min(end, length) - offset);
            } else {
                getPage(firstCell).get(getOffset(firstCell), bytes, offset, Math.min(end, length) - offset);
            }
            offset = end;
        }
        return bytes;
    }

    private int allocateCell() {
        int cell = firstFreeCell;
        if (cell != NO_CELL) {
            firstFreeCell = getNextCell(cell);
            return cell;
        }
        if (cellLimit == buffers.size() * CELLS_PER_PAGE) {
            ByteBuf buffer = allocator.directBuffer(CELLS_PER_PAGE * CELL_BYTES);
            ByteBuffer[] grownPages = ObjectArrays.grow(pages, buffers.size() + 1);
            grownPages[buffers.size()] = buffer.nioBuffer(0, buffer.capacity());
            pages = grownPages;
            buffers.add(buffer);
            memoryCounter.accept(buffer.capacity());
        }
        return cellLimit++;
    }

    private static int getFirstCell(long handle) {
        return (int) (handle >>> Integer.SIZE);
    }

    private ByteBuffer getPage(int cell) {
        return pages[cell / CELLS_PER_PAGE];
    }

    private static int getOffset(int cell) {
        return (cell & (CELLS_PER_PAGE - 1)) * CELL_BYTES;
    }

    private int getNextCell(int cell) {
        return links.getShared(cell) ^ (cell + 1);
    }

    private void setNextCell(int cell, int nextCell) {
        links.set(cell, nextCell ^ (cell + 1));
    }

    /** Frees the memory once the unfinished reads have ended. Any later read fails. */
    void close() {
        isClosed = true;
        if (!removalsByRead.isEmpty()) {
            return;
        }
        pages = new ByteBuffer[0];
        buffers.forEach(ByteBuf::release);
        buffers.clear();
    }
}
