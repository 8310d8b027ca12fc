package org.hopproof.leaks.aspa;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Clock;

/**
 * The body of a response, with two checks that {@link java.net.HttpURLConnection} lacks: its length, and a deadline for
 * all of it. Not thread-safe.
 */
final class ResponseBody extends InputStream {
    static final int TIMEOUT_SECONDS = 600;

    private final InputStream input;
    private final long expectedLength;
    private final Clock clock;
    private final long startNanos;
    private long receivedLength;

    /** @param expectedLength the Content-Length header, or -1 without one */
    ResponseBody(InputStream input, long expectedLength, Clock clock) {
        this.input = input;
        this.expectedLength = expectedLength;
        this.clock = clock;
        startNanos = clock.getMonotonicNanos();
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) throws IOException {
        if (clock.getMonotonicNanos() - startNanos > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
            throw new IOException("the download did not finish within " + TIMEOUT_SECONDS + " s");
        }
        int length = input.read(target, offset, maxLength);
        if (length < 0 && receivedLength < expectedLength) {
            throw new IOException("the response ended after " + receivedLength + " of " + expectedLength + " bytes");
        }
        receivedLength += Math.max(0, length);
        return length;
    }
}
