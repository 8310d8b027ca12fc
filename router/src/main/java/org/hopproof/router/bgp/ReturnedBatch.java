package org.hopproof.router.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.UpdateWriter;

/**
 * Routes that go back with their stored attributes, each at its position among other messages. The routers' loop only lists
 * them; the socket's loop then reads the attributes and encodes them. One thread uses it at a time.
 */
final class ReturnedBatch {
    private static final int MAX_ROUTE_COUNT = 512;
    private static final int MAX_BYTE_COUNT = 1 << 17;

    /** So many routes have their attributes loaded into the CPU cache together, so that the misses overlap. */
    private static final int PREFETCH_GROUP_SIZE = 32;

    /** The words of a route. */
    private static final int HANDLE = 0;

    private static final int PREFIX_HIGH = 1;
    private static final int PREFIX_LOW = 2;

    /** The path identifier above the length of the other messages that precede the route. */
    private static final int POSITION = 3;

    /** A byte each for the verdict code, the IP version and the prefix length. */
    private static final int FORMAT = 4;

    private static final int ROUTE_LENGTH = 5;

    final AttributeTable table;
    private final LongArrayList words;
    private int byteCount;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    ReturnedBatch(AttributeTable table) {
        this.table = table;
        words = new LongArrayList(ROUTE_LENGTH * PREFETCH_GROUP_SIZE);
    }

    /** The attributes of {@code handle} must fit a message. {@code messageOffset} is an offset in the other messages. */
    void addRoute(Update route, int pathId, int code, long handle, int messageOffset) {
        words.add(handle);
        words.add(route.prefixHigh);
        words.add(route.prefixLow);
        words.add((long) pathId << Integer.SIZE | messageOffset);
        words.add((code & 0xFF) << 16 | route.ipVersion << 8 | route.prefixLength);
        byteCount += AttributeTable.getLength(handle) + UpdateWriter.MAX_ROUTE_OVERHEAD;
    }

    /** Returns an upper bound of the encoded routes' length. */
    int getByteCount() {
        return byteCount;
    }

    boolean isFull() {
        return words.size() == ROUTE_LENGTH * MAX_ROUTE_COUNT || byteCount >= MAX_BYTE_COUNT;
    }

    /** Writes the routes and {@code otherMessages} to {@code channel}, and flushes it. */
    void writeRoutes(ByteBuf otherMessages, int maxMessageLength, Channel channel) {
        ByteBuf output = channel.alloc().ioBuffer(byteCount + otherMessages.writerIndex());
        UpdateWriter writer = new UpdateWriter(maxMessageLength, true, message -> message.copyTo(output));
        long[] routes = words.elements();
        Update prefix = new Update();
        byte[] entry = {};
        byte[] nextHop = {};
        long groupHandle = 0;
        long groupFormat = 0;
        for (int offset = 0; offset < words.size(); offset += ROUTE_LENGTH) {
            if (offset % (ROUTE_LENGTH * PREFETCH_GROUP_SIZE) == 0) {
                prefetchEntries(offset);
            }
            int precedingLength = (int) routes[offset + POSITION] - otherMessages.readerIndex();
            if (precedingLength > 0) {
                writer.finishMessage();
                output.writeBytes(otherMessages, precedingLength);
            }
            long handle = routes[offset + HANDLE];
            int format = (int) routes[offset + FORMAT];
            prefix.prefixHigh = routes[offset + PREFIX_HIGH];
            prefix.prefixLow = routes[offset + PREFIX_LOW];
            prefix.ipVersion = format >> 8 & 0xFF;
            prefix.prefixLength = format & 0xFF;
            if (handle != groupHandle || format >> 8 != groupFormat) {
                groupHandle = handle;
                groupFormat = format >> 8;
                entry = table.loadEntry(handle, entry);
                nextHop = ReceivedAttributes.readNextHop(entry, AttributeTable.getLength(handle), nextHop);
                int length = ReceivedAttributes.getLength(entry, AttributeTable.getLength(handle));
                writer.startAnnouncements(Family.ofIpVersion(prefix.ipVersion), nextHop)
                        .writeBytes(entry, 0, length)
                        .setByte(length - 1, format >> 16);
            }
            writer.addPrefix(prefix, (int) (routes[offset + POSITION] >> Integer.SIZE));
        }
        writer.finishMessage();
        output.writeBytes(otherMessages);
        // The channel's limit counts only the written bytes, so a buffer that may have to wait must not be much larger.
        channel.writeAndFlush(
                output.writerIndex() < output.capacity() / 2 ? output.capacity(output.writerIndex()) : output);
    }

    private void prefetchEntries(int start) {
        int sum = 0;
        int end = Math.min(words.size(), start + ROUTE_LENGTH * PREFETCH_GROUP_SIZE);
        for (int offset = start; offset < end; offset += ROUTE_LENGTH) {
            sum += table.prefetchEntry(words.getLong(offset + HANDLE));
        }
        prefetchedSum = sum;
    }
}
