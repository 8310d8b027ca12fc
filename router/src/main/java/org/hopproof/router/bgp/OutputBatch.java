package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.UpdateWriter;
import org.jspecify.annotations.Nullable;

/** Announcements, withdrawals and markers that any thread can encode. One thread owns it at a time. */
final class OutputBatch {
    /** In place of the code of an announcement. */
    static final int WITHDRAWAL = -1;

    static final int END_OF_RIB = -2;
    static final int BEGIN_OF_REFRESH = -3;
    static final int END_OF_REFRESH = -4;

    /** The address in two words, then the path identifier above a byte each for the code, the IP version and the length. */
    private static final int ROW_LENGTH = 3;

    /** So many entries are loaded into the CPU cache together, so that the misses overlap. */
    private static final int PREFETCH_GROUP_SIZE = 32;

    private final LongArrayList rows = new LongArrayList();

    /** Not a list, whose store would load the class of the entry and so miss the cache. */
    private byte[][] entries = new byte[1][];

    private int rowCount;
    private int maxByteCount;

    /** Set by {@link #encodeMessages}. */
    volatile @Nullable ByteBuf messages;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    /** Returns an upper bound on the length of the messages. */
    int getMaxByteCount() {
        return maxByteCount;
    }

    void clear() {
        rows.clear();
        // A new array is in the young generation, where a store needs no memory fence.
        entries = new byte[rowCount][];
        rowCount = 0;
        maxByteCount = 0;
        messages = null;
    }

    /** {@code entry} is that of {@link ReceivedAttributes}, and is not read here. {@code code} replaces its verdict. */
    void addRow(Update prefix, int pathId, int code, byte[] entry, int attributeLength) {
        rows.add(prefix.prefixHigh);
        rows.add(prefix.prefixLow);
        rows.add((long) pathId << 32 | ((code & 0xFF) << 16 | prefix.ipVersion << 8 | prefix.prefixLength));
        if (rowCount == entries.length) {
            entries = Arrays.copyOf(entries, 2 * rowCount);
        }
        entries[rowCount++] = entry;
        maxByteCount += UpdateWriter.MAX_ROUTE_OVERHEAD + attributeLength;
    }

    void encodeMessages(int maxMessageLength, ByteBufAllocator allocator) {
        ByteBuf output = allocator.ioBuffer(maxByteCount);
        UpdateWriter writer = new UpdateWriter(maxMessageLength, true, message -> message.copyTo(output));
        ByteWriter attributes = new ByteWriter();
        Update prefix = new Update();
        for (int row = 0; row < rowCount; row++) {
            if (row % PREFETCH_GROUP_SIZE == 0) {
                prefetchEntries(row, Math.min(rowCount, row + PREFETCH_GROUP_SIZE));
            }
            encodeRow(row, writer, attributes, prefix, output);
        }
        writer.finishMessage();
        messages = output;
    }

    private void prefetchEntries(int startRow, int endRow) {
        int sum = 0;
        for (int row = startRow; row < endRow; row++) {
            sum += entries[row].length;
        }
        for (int row = startRow; row < endRow; row++) {
            sum += new ReceivedAttributes(entries[row]).prefetchBytes();
        }
        prefetchedSum = sum;
    }

    private void encodeRow(int row, UpdateWriter writer, ByteWriter attributes, Update prefix, ByteBuf output) {
        long qualifiers = rows.getLong(ROW_LENGTH * row + 2);
        prefix.prefixHigh = rows.getLong(ROW_LENGTH * row);
        prefix.prefixLow = rows.getLong(ROW_LENGTH * row + 1);
        prefix.prefixLength = (int) qualifiers & 0xFF;
        Family family = Family.ofIpVersion((byte) (qualifiers >> 8));
        int code = (byte) (qualifiers >> 16);
        if (code == END_OF_RIB) {
            writer.writeEndOfRib(family);
            return;
        }
        if (code == BEGIN_OF_REFRESH || code == END_OF_REFRESH) {
            writer.finishMessage();
            RouteRefresh.writeMessage(
                    attributes.clear(), family, code == BEGIN_OF_REFRESH ? RouteRefresh.BEGIN : RouteRefresh.END);
            attributes.copyTo(output);
            return;
        }
        if (code == WITHDRAWAL) {
            writer.startWithdrawals(family);
        } else {
            ReceivedAttributes received = new ReceivedAttributes(entries[row]);
            attributes
                    .clear()
                    .writeBytes(received.entry, 0, received.getLength())
                    .setByte(received.getLength() - 1, code);
            byte[] nextHop = received.copyNextHop();
            if (!writer.isAnnouncing(family, nextHop, attributes)) {
                writer.startAnnouncements(family, nextHop).writeBytes(attributes);
            }
        }
        writer.addPrefix(prefix, (int) (qualifiers >> 32));
    }
}
