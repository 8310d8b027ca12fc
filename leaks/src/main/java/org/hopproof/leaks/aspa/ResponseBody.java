package org.hopproof.leaks.aspa;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Clock;

/** The body of a response, with a deadline for all of it. Closing it reads nothing more. Not thread-safe. */
final class ResponseBody extends InputStream {
    static final int TIMEOUT_SECONDS = 600;

    private final InputStream input;
    private final Clock clock;
    private final long startNanos;

    ResponseBody(InputStream input, Clock clock) {
        this.input = input;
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
        return input.read(target, offset, maxLength);
    }
}
