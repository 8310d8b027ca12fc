package org.hopproof.prover.store;

import java.io.IOException;

/** The store's content cannot be read, so only a backup helps. */
public final class DamagedStoreException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedStoreException(String message, Throwable cause) {
        super(message, cause);
    }
}
