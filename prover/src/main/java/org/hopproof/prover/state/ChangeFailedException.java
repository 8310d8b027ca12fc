package org.hopproof.prover.state;

import org.hopproof.core.path.Asn;

/** A change was not acknowledged, for a cause other than its own input. */
public final class ChangeFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isIndeterminate;

    ChangeFailedException(int asn, String cause, boolean isIndeterminate) {
        super(Asn.format(asn) + ": " + cause
                + (isIndeterminate
                        ? "; the change may take effect until a later one is acknowledged"
                        : "; nothing has changed"));
        this.isIndeterminate = isIndeterminate;
    }

    /** Returns whether the log may have accepted the change, or may still do so. */
    public boolean isIndeterminate() {
        return isIndeterminate;
    }
}
