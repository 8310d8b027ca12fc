package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.net.Address;
import org.hopproof.router.synthetic.EncodedTable;

/** Plays thousands of routers from one thread, open-loop. It discards what the node returns. Not thread-safe. */
final class SessionSender implements AutoCloseable {
    /** A router collects its updates for this long. The wait counts toward their latency. */
    private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long KEEPALIVE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_WRITE_BYTES = 1 << 18;

    /** The routes of {@code table} from {@code startIndex} to {@code endIndex}, exclusive, on one connection. */
    static final class Feed {
        final SocketChannel channel;
        final int startIndex;
        final int endIndex;
        private final EncodedTable table;
        private final double routesPerSecond;
        private int offset;
        private long startNanos;
        private long nextWriteNanos;

        Feed(SocketChannel channel, EncodedTable table, int startIndex, int endIndex, double routesPerSecond) {
            this.channel = channel;
            this.table = table;
            this.startIndex = startIndex;
            this.endIndex = endIndex;
            this.routesPerSecond = routesPerSecond;
            offset = startIndex == 0 ? 0 : table.endOffsets()[startIndex - 1];
        }

        /** Returns the time from which the latency of a route counts. A message is due with its first route. */
        long getDueNanos(int index) {
            int firstIndex = index;
            while (firstIndex > startIndex && table.endOffsets()[firstIndex - 1] == table.endOffsets()[index]) {
                firstIndex--;
            }
            return startNanos + (long) ((firstIndex - startIndex) * 1e9 / routesPerSecond);
        }

        private boolean isComplete() {
            return offset == table.endOffsets()[endIndex - 1];
        }

        private void writeDueRoutes(long now) throws IOException {
            int lastIndex = (int) Math.min(endIndex - 1, startIndex + (now - startNanos) * routesPerSecond / 1e9);
            int length = Math.min(MAX_WRITE_BYTES, table.endOffsets()[lastIndex] - offset);
            int writtenLength = length == 0 ? 0 : channel.write(ByteBuffer.wrap(table.bytes(), offset, length));
            offset += writtenLength;
            nextWriteNanos = length == MAX_WRITE_BYTES && writtenLength > 0 ? now : now + WRITE_INTERVAL_NANOS;
        }
    }

    private final Selector selector = Selector.open();
    private final List<SocketChannel> channels = new ArrayList<>();
    private final Map<SocketChannel, Feed> lastFeeds = new HashMap<>();
    private final ByteBuffer discarded = ByteBuffer.allocateDirect(1 << 18);
    private long lastReadNanos;

    SessionSender() throws IOException {}

    SocketChannel connect(String sourceHost, Address target, byte[] greeting) throws IOException {
        SocketChannel channel = SocketChannel.open();
        channels.add(channel);
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        channel.bind(new InetSocketAddress(sourceHost, 0)).connect(target.resolve());
        channel.write(ByteBuffer.wrap(greeting));
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        return channel;
    }

    /** Starts all feeds at once, and returns when the {@code awaited} ones are written. Returns the time of the start. */
    long sendFeeds(List<Feed> awaited, List<Feed> others) throws IOException {
        List<Feed> feeds = new ArrayList<>(awaited);
        feeds.addAll(others);
        feeds.forEach(feed -> lastFeeds.put(feed.channel, feed));
        long startNanos = System.nanoTime();
        for (int position = 0; position < feeds.size(); position++) {
            feeds.get(position).startNanos = startNanos;
            feeds.get(position).nextWriteNanos = startNanos + WRITE_INTERVAL_NANOS * position / feeds.size();
        }
        while (!awaited.stream().allMatch(Feed::isComplete)) {
            for (Feed feed : feeds) {
                long now = System.nanoTime();
                if (now - feed.nextWriteNanos >= 0) {
                    feed.writeDueRoutes(now);
                }
            }
            discardInput();
            LockSupport.parkNanos(100_000);
        }
        return startNanos;
    }

    /** Writes a BGP KEEPALIVE to each session whose last write is long ago, and has ended a message. */
    void sendKeepalives() throws IOException {
        ByteWriter message = new ByteWriter();
        MessageHeader.finishMessage(message, MessageHeader.startMessage(message, MessageHeader.KEEPALIVE));
        for (Feed feed : lastFeeds.values()) {
            if (System.nanoTime() - feed.nextWriteNanos > KEEPALIVE_NANOS
                    && Arrays.binarySearch(feed.table.endOffsets(), feed.offset) >= 0) {
                feed.nextWriteNanos = System.nanoTime();
                // A full socket takes none of it, and has input for the node anyway.
                feed.channel.write(ByteBuffer.wrap(message.copyBytes()));
            }
        }
    }

    /** Returns the number of routes whose messages {@code feed} has written in full. */
    static int countWrittenRoutes(Feed feed) {
        int index = feed.startIndex;
        while (index < feed.endIndex && feed.table.endOffsets()[index] <= feed.offset) {
            index++;
        }
        return index - feed.startIndex;
    }

    /** Throws if the node has closed a session. */
    void discardInput() throws IOException {
        selector.selectNow();
        for (SelectionKey key : selector.selectedKeys()) {
            SocketChannel channel = (SocketChannel) key.channel();
            int length;
            while ((length = channel.read(discarded.clear())) > 0) {
                // A KEEPALIVE is no returned route.
                lastReadNanos = length > MessageHeader.LENGTH ? System.nanoTime() : lastReadNanos;
            }
            if (length < 0) {
                throw new IOException("the node has closed the session from " + channel.getLocalAddress());
            }
        }
        selector.selectedKeys().clear();
    }

    /** Returns when the node last sent more than a KEEPALIVE. */
    long getLastReadNanos() {
        return lastReadNanos;
    }

    @Override
    public void close() throws IOException {
        selector.close();
        for (SocketChannel channel : channels) {
            channel.close();
        }
    }
}
