package org.hopproof.lab.bench.interfaces;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Drains a socket from a thread of its own and records when each byte arrived, so that parsing the bytes neither slows
 * their sender nor counts as its latency. One thread reads it. The draining thread ends with the socket.
 */
final class RecordedInput extends InputStream {
    private record Chunk(
            int endOffset, long arrivalNanos, @Nullable IOException failure) {}

    private final byte[] bytes;
    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    private Chunk chunk = new Chunk(0, 0, null);
    private int position;

    /** A stream of more than {@code capacity} bytes fails. */
    RecordedInput(int capacity) {
        bytes = new byte[capacity];
    }

    InputStream startDraining(InputStream source) {
        new Thread(() -> drainSource(source), "table-receiver").start();
        return this;
    }

    private void drainSource(InputStream source) {
        int length = 0;
        try {
            while (true) {
                int count = source.read(bytes, length, bytes.length - length);
                if (count <= 0) {
                    throw new IOException(
                            "the stream " + (count < 0 ? "ended after " : "exceeds ") + length + " bytes");
                }
                length += count;
                chunks.add(new Chunk(length, System.nanoTime(), null));
            }
        } catch (IOException e) {
            chunks.add(new Chunk(length, 0, e));
        }
    }

    /** Returns when the last byte that was read had arrived. */
    long getArrivalNanos() {
        return chunk.arrivalNanos;
    }

    @Override
    public int read() throws IOException {
        waitForBytes();
        return Byte.toUnsignedInt(bytes[position++]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        waitForBytes();
        int count = Math.min(length, chunk.endOffset - position);
        System.arraycopy(bytes, position, target, offset, count);
        position += count;
        return count;
    }

    private void waitForBytes() throws IOException {
        while (position == chunk.endOffset) {
            if (chunk.failure != null) {
                throw chunk.failure;
            }
            try {
                chunk = chunks.take();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the socket");
            }
        }
    }
}
