package org.hopproof.log.head;

import java.util.Map;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.RegisterRead;

/**
 * The outcome of one linearizable read, through a relay or at a replica.
 *
 * @param isConfirmed whether the request's digest matches, and {@code reads} has every queried register that differs
 */
public record SyncResult(Directory directory, boolean isConfirmed, Map<Integer, RegisterRead> reads) {}
