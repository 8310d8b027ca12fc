package org.hopproof.prover;

/** An operator's request that the node cannot serve now. The message gives the cause and what to do. */
public final class ProverUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ProverUnavailableException(String message) {
        super(message);
    }
}
