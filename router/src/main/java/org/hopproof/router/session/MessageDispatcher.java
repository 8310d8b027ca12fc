package org.hopproof.router.session;

import java.util.Arrays;
import org.hopproof.formats.bgp.ByteReader;

/**
 * Frames the input of a connection, and has it apply the messages in order. Consecutive announcements are first scanned as a
 * group, and their table entries are loaded in one loop for each dependent load, so that the cache misses overlap. Not
 * thread-safe.
 */
final class MessageDispatcher {
    private final ScannedMessage[] group = new ScannedMessage[ScannedMessage.GROUP_SIZE];
    private final ByteReader input = new ByteReader();
    private final ByteReader message = new ByteReader();
    private int groupSize;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedSum;

    MessageDispatcher() {
        Arrays.setAll(group, ScannedMessage::new);
    }

    /** Applies the whole messages until the session ends, and returns their length. */
    int applyMessages(RouterConnection connection, byte[] bytes, int length) {
        groupSize = 0;
        int start = 0;
        while (length - start >= connection.headerLength && !connection.isClosed()) {
            int messageLength = connection.getMessageLength(bytes, start);
            if (messageLength < connection.headerLength || messageLength > length - start) {
                break;
            }
            addMessage(connection, bytes, start, start + messageLength);
            start += messageLength;
        }
        applyGroup(connection, bytes);
        // A header is checked without waiting for the rest of its message.
        if (length - start >= connection.headerLength && !connection.isClosed()) {
            connection.checkHeader(selectBytes(bytes, start, length));
        }
        return start;
    }

    private void addMessage(RouterConnection connection, byte[] bytes, int start, int end) {
        ScannedMessage scanned = group[groupSize];
        if (connection.scanMessage(selectBytes(bytes, start, end), scanned)) {
            scanned.start = start;
            scanned.end = end;
            if (++groupSize == ScannedMessage.GROUP_SIZE) {
                applyGroup(connection, bytes);
            }
            return;
        }
        applyGroup(connection, bytes);
        if (!connection.isClosed()) {
            connection.checkHeader(selectBytes(bytes, start, end));
            connection.handleMessage(selectBytes(bytes, start, end));
            connection.checkRouteLimit();
        }
    }

    private void applyGroup(RouterConnection connection, byte[] bytes) {
        prefetchEntries(connection.stores);
        for (int position = 0; position < groupSize && !connection.isClosed(); position++) {
            ScannedMessage scanned = group[position];
            if (!connection.applyKnownUpdate(scanned)) {
                connection.handleMessage(selectBytes(bytes, scanned.start, scanned.end));
            }
            connection.checkRouteLimit();
        }
        groupSize = 0;
    }

    private void prefetchEntries(RouteStores stores) {
        int sum = 0;
        for (int position = 0; position < groupSize; position++) {
            ScannedMessage scanned = group[position];
            RouteStore store = stores.getStore(scanned.storeNumber);
            sum += store.getSets().prefetchSlot(scanned.update)
                    + store.getPrefixes().prefetchSlot(scanned.prefixHash);
        }
        for (int position = 0; position < groupSize; position++) {
            ScannedMessage scanned = group[position];
            sum += stores.getStore(scanned.storeNumber).getSets().prefetchEntry(scanned.update);
        }
        prefetchedSum = sum;
    }

    private ByteReader selectBytes(byte[] bytes, int start, int end) {
        input.wrap("input", bytes, end).skip(start);
        return message.copyRange("message", input);
    }
}
