package org.hopproof.prover.state;

import org.hopproof.core.path.Asn;

/** A change was not acknowledged, for a cause other than its own input. */
public final class ChangeFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String detail;
    private final boolean isIndeterminate;

    public ChangeFailedException(int asn, String cause, boolean isIndeterminate) {
        super(Asn.format(asn) + ": " + cause
                + (isIndeterminate
                        ? "; the change may take effect until a later one is acknowledged"
                        : "; nothing has changed"));
        detail = cause;
        this.isIndeterminate = isIndeterminate;
    }

    /** Returns the indeterminate failure of a change that {@code refusal} ends after it was sent. */
    static ChangeFailedException createIndeterminate(int asn, RuntimeException refusal) {
        return new ChangeFailedException(
                asn,
                refusal instanceof ChangeFailedException failure
                        ? failure.detail
                        : String.valueOf(refusal.getMessage()),
                true);
    }

    /** Returns whether the log may have accepted the change, or may still do so. */
    public boolean isIndeterminate() {
        return isIndeterminate;
    }
}
