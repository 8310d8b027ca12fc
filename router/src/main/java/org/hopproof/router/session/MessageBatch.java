package org.hopproof.router.session;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.MalformedMessageException;

/**
 * The messages of one read. Any thread decodes them to {@link DecodedRoutes}, beside other batches of the connection, and
 * the connection's event loop then applies them in order. A message that changes the session's state, or that was decoded
 * with a state that has changed since, is decoded on that loop when its turn comes.
 *
 * <p>One thread owns a batch at a time. Once it is applied, the verifier's loops read it until they release it.
 */
public abstract class MessageBatch {
    /** Decoding stops at one row for this many bytes, which bounds the rows' memory. A real table has about 40. */
    private static final int MIN_BYTES_PER_ROW = 16;

    protected final DecodedRoutes routes = new DecodedRoutes();

    private final ByteReader message = new ByteReader();
    private final ByteReader unread = new ByteReader();

    /** The offset and the first row of each message, and of the end. A message without rows is not decoded. */
    private final IntArrayList messageOffsets = IntArrayList.of(0);

    private final IntArrayList firstRows = IntArrayList.of(0);
    private byte[] bytes = new byte[1 << 10];
    private int length;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    /** The connection's event loop maintains these three. */
    boolean isDecoded;

    int referenceCount;
    long countedBytes;

    /** Returns the unchecked length, header included, that the header at {@code offset} of {@code input} states. */
    protected abstract int getMessageLength(byte[] input, int offset);

    /** Precedes the calls of {@link #decodeMessage}, on their thread. */
    protected abstract void startDecoding();

    /**
     * Adds the rows of a message whose header is unchecked, on any thread and with no effect on the session. Returning
     * false, adding no row or throwing {@link MalformedMessageException} leaves the message to {@link #handleMessage}.
     */
    protected abstract boolean decodeMessage(int messageIndex, ByteReader input);

    /** Follows the calls of {@link #decodeMessage}, on their thread. */
    protected void finishDecoding() {}

    /** Loads the table slots of the rows into the CPU cache, in a loop so short that the misses overlap. Returns their sum. */
    protected abstract int prefetchSlots();

    /** Applies the rows of a decoded message. Returns false, and has no effect, if they are outdated. */
    protected abstract boolean applyRows(int messageIndex, int startRow, int endRow);

    /** Decodes and applies a message. A {@link MalformedMessageException} ends the session. */
    protected abstract void handleMessage(ByteReader input);

    protected final int getMessageCount() {
        return messageOffsets.size() - 1;
    }

    /** {@code messageIndex} may equal {@link #getMessageCount}. */
    protected final int getFirstRow(int messageIndex) {
        return firstRows.getInt(messageIndex);
    }

    /** Returns an estimate of the batch's memory, which allows for a subclass's copy of the bytes. */
    final long getByteCount() {
        return 2L * bytes.length + routes.getByteCount();
    }

    /** Appends {@code input}, and finds the messages that are now whole. */
    final void appendBytes(ByteBuf input, int headerLength) {
        int count = input.readableBytes();
        bytes = ByteArrays.grow(bytes, length + count, length);
        input.readBytes(bytes, length, count);
        length += count;
        int offset = messageOffsets.topInt();
        while (length - offset >= headerLength) {
            int messageLength = getMessageLength(bytes, offset);
            if (messageLength < headerLength || messageLength > length - offset) {
                break;
            }
            offset += messageLength;
            messageOffsets.add(offset);
        }
    }

    /** Empties this batch, except for the incomplete message of {@code previous}. */
    final void continueFrom(MessageBatch previous) {
        int offset = previous.messageOffsets.topInt();
        length = previous.length - offset;
        bytes = ByteArrays.grow(bytes, length, 0);
        System.arraycopy(previous.bytes, offset, bytes, 0, length);
        messageOffsets.size(1);
        firstRows.size(1);
        routes.clear();
        isDecoded = false;
    }

    final int getLength() {
        return length;
    }

    final void decodeMessages() {
        startDecoding();
        for (int index = 0; index < getMessageCount(); index++) {
            int firstRow = routes.getRowCount();
            try {
                if (firstRow <= length / MIN_BYTES_PER_ROW && !decodeMessage(index, selectMessage(index))) {
                    routes.truncateRows(firstRow);
                }
            } catch (MalformedMessageException reportedByHandleMessage) {
                routes.truncateRows(firstRow);
            }
            firstRows.add(routes.getRowCount());
        }
        finishDecoding();
    }

    /** Applies the messages until the session ends. */
    final void applyMessages(RouterConnection connection) {
        prefetchedSum = routes.prefetchRows() + prefetchSlots();
        for (int index = 0; index < getMessageCount() && !connection.isClosed(); index++) {
            int startRow = getFirstRow(index);
            int endRow = getFirstRow(index + 1);
            if (startRow == endRow || !applyRows(index, startRow, endRow)) {
                connection.checkHeader(selectMessage(index));
                handleMessage(selectMessage(index));
                routes.truncateRows(firstRows.topInt());
            }
            connection.checkRouteLimit();
        }
        if (length - messageOffsets.topInt() >= connection.headerLength && !connection.isClosed()) {
            connection.checkHeader(selectBytes(messageOffsets.topInt(), length));
        }
    }

    private ByteReader selectMessage(int index) {
        return selectBytes(messageOffsets.getInt(index), messageOffsets.getInt(index + 1));
    }

    private ByteReader selectBytes(int start, int end) {
        unread.wrap("input", bytes, end).skip(start);
        return message.copyRange("message", unread);
    }
}
