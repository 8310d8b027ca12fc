package org.hopproof.router.session;

import org.slf4j.Logger;

/** Logs warnings that a remote party can cause at will: the first few, then only at each power of two. */
public final class WarningLog {
    private static final int UNLIMITED_COUNT = 16;

    private final Logger log;
    private long count;

    public WarningLog(Logger log) {
        this.log = log;
    }

    /** Not thread-safe. */
    public void logWarning(String source, String message) {
        count++;
        if (count <= UNLIMITED_COUNT) {
            log.warn("{}: {}", source, message);
        } else if (Long.bitCount(count) == 1) {
            log.warn("{}: {} (warning {}; most are not logged)", source, message, count);
        }
    }
}
