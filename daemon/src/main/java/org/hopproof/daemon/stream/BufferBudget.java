package org.hopproof.daemon.stream;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the buffers of all stream connections together: incomplete frames, queued requests and unsent results.
 * Thread-safe.
 *
 * <p>Past half of the limit, a connection that holds more than an equal share of that half must stop reading. That
 * cannot stop results that are already due, such as pushed changes. So past the limit, the connection that holds most is
 * closed.
 */
final class BufferBudget {
    private final long maxBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private final Set<Account> accounts = ConcurrentHashMap.newKeySet();

    BufferBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** @param evictor closes the connection and frees its buffers; it is called at most once, on any thread */
    Account openAccount(Runnable evictor) {
        Account account = new Account(evictor);
        accounts.add(account);
        return account;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    private synchronized void evictLargest() {
        while (totalBytes.get() > maxBytes) {
            Account largest = accounts.stream()
                    .max(Comparator.comparingLong(Account::getHeldBytes))
                    .orElse(null);
            if (largest == null) {
                return;
            }
            largest.close();
            largest.evictor.run();
        }
    }

    /** The buffers of one connection. */
    final class Account {
        private final Runnable evictor;
        private long reservedBytes;
        private volatile boolean isClosed;

        private Account(Runnable evictor) {
            this.evictor = evictor;
        }

        /** Records a change of {@code byteCount}, which is negative for a release. */
        void addBytes(long byteCount) {
            if (updateTotal(byteCount) > maxBytes && byteCount > 0) {
                evictLargest();
            }
        }

        private synchronized long updateTotal(long byteCount) {
            if (isClosed) {
                return 0;
            }
            reservedBytes += byteCount;
            return totalBytes.addAndGet(byteCount);
        }

        private synchronized long getHeldBytes() {
            return reservedBytes;
        }

        /** Returns whether a connection must stop reading until it has released some of its {@code backlogBytes}. */
        boolean isOverShare(long backlogBytes) {
            return totalBytes.get() > maxBytes / 2 && backlogBytes * accounts.size() > maxBytes / 2;
        }

        /** Once this is true, the connection must release each buffer instead of queueing it. */
        boolean isClosed() {
            return isClosed;
        }

        synchronized void close() {
            updateTotal(-reservedBytes);
            isClosed = true;
            accounts.remove(this);
        }
    }
}
