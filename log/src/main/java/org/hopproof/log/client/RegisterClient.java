package org.hopproof.log.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;

/** One TLS key's access to the registers. Thread-safe. Futures may complete on an I/O thread. */
public interface RegisterClient {
    /**
     * If the future fails (with an {@link IOException}), the transaction may or may not take effect, now or later. A
     * network that exceeds its limit on writes gets a failure that names the limit.
     */
    CompletableFuture<TransactionOutcome> submit(Transaction transaction);

    /**
     * Like {@link LogClient#sync(Directory)}, and reads the registers of {@code queries} at the same position in the log.
     * It takes one round trip of constant size if they are unchanged, and are all those of which this key is a subscriber.
     */
    CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries);

    /** Like {@link #sync}, for the syncs of a fixed schedule; see {@link LogClient#poll}. */
    default CompletableFuture<RegisterSync> poll(Directory known, List<RegisterQuery> queries) {
        return sync(known, queries);
    }
}
