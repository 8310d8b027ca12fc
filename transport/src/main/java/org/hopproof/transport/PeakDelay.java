package org.hopproof.transport;

import org.hopproof.relay.link.Timing;

/**
 * The recent peak of the time that one host's replies take beyond its round trip. It rises with one late reply and falls by a
 * quarter with each timely one, so jitter keeps it high. The round trip follows only after seconds. Not thread-safe.
 */
final class PeakDelay {
    private int peakMillis;
    private int sampleMillis;

    void addSample(int delayMillis, int nowMillis) {
        peakMillis = Math.max(Math.min(delayMillis, Timing.REPLY_TIMEOUT_MILLIS), 3 * getMillis(nowMillis) / 4);
        sampleMillis = nowMillis;
    }

    /** Returns 0 unless the peak is late and the last sample recent, so that usual queues and old stalls move no question. */
    int getMillis(int nowMillis) {
        return peakMillis >= LateReplyDetector.LATE_DELAY_MILLIS
                        && Math.abs(nowMillis - sampleMillis) <= Timing.REPLY_TIMEOUT_MILLIS
                ? peakMillis
                : 0;
    }
}
