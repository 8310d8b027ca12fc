package org.hopproof.net;

/** The two clocks of a process. Injected, so that tests can step them. Implementations are thread-safe. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }
    };

    long getMonotonicNanos();

    long getWallMillis();
}
