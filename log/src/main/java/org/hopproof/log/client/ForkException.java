package org.hopproof.log.client;

import java.io.IOException;
import org.hopproof.log.directory.ChainHead;

/** The log's hash chain does not extend what this process has already read: it was rolled back or has forked. */
public final class ForkException extends IOException {
    private static final long serialVersionUID = 1;

    /** Returns whether {@code failure}, which a future may have wrapped, is of this class. */
    public static boolean isCauseOf(Throwable failure) {
        return failure instanceof ForkException || failure.getCause() instanceof ForkException;
    }

    public ForkException(ChainHead known, ChainHead offered) {
        super("the log was rolled back or has forked: this process has read up to " + known + ", but the log has "
                + offered + "; a node or relay restarts by itself if the other replicas agree");
    }
}
