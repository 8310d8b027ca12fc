package org.hopproof.gateway.router;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs warnings that a remote party can cause at will: the first few, then only at each power of two. */
final class WarningLog {
    private static final Logger LOG = LoggerFactory.getLogger(WarningLog.class);
    private static final int UNLIMITED_COUNT = 16;

    private long count;

    /** Not thread-safe. */
    void logWarning(String source, String message) {
        count++;
        if (count <= UNLIMITED_COUNT) {
            LOG.warn("{}: {}", source, message);
        } else if (Long.bitCount(count) == 1) {
            LOG.warn("{}: {} (warning {}; most are not logged)", source, message, count);
        }
    }
}
