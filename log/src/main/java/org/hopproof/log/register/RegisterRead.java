package org.hopproof.log.register;

/** The response to a {@link RegisterQuery} whose known hash is not confirmed. */
public sealed interface RegisterRead {
    record Present(CiphertextHash hash, Writers writers, byte[] ciphertext) implements RegisterRead {}

    /** The member has no register. */
    record Absent() implements RegisterRead {}

    /** The network is no member, or the reader is no writer. */
    record Denied() implements RegisterRead {}

    /** The replica that responded has lost the ciphertext. It fetches it again if another replica has it. */
    record Unreadable(CiphertextHash hash) implements RegisterRead {}
}
