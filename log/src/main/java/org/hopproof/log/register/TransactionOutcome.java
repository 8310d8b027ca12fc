package org.hopproof.log.register;

/** What the log did with a transaction. {@code message} gives the cause unless it was accepted. */
public record TransactionOutcome(Status status, String message) {
    public enum Status {
        APPLIED,
        /** The register already holds this ciphertext, as after a retry. */
        DUPLICATE,
        /** The register holds neither the expected ciphertext nor this one. */
        CONFLICT,
        /** The network is no member, or the sender is no writer. */
        DENIED,
        /** A signature is invalid, or the directory rejected a command. */
        REJECTED,
        /** The network writes too much or too often. A later attempt may succeed. */
        LIMITED
    }

    public static final TransactionOutcome APPLIED = new TransactionOutcome(Status.APPLIED, "");
    public static final TransactionOutcome DUPLICATE = new TransactionOutcome(Status.DUPLICATE, "");
    public static final TransactionOutcome BAD_SIGNATURE =
            new TransactionOutcome(Status.REJECTED, "a signature is invalid for this federation or sender");

    /** Returns whether the ciphertext is on a majority of the replicas. */
    public boolean isAccepted() {
        return status == Status.APPLIED || status == Status.DUPLICATE;
    }
}
