package org.hopproof.log.register;

import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a network's register and applies its public commands, or does neither. Sending it again is safe.
 *
 * @param expectedHash the hash of the ciphertext that it replaces, or null to create the register
 * @param commands commands that are signed by network {@code asn}; a binding or a route must name the sender
 * @param grant the network's grant for the sender, which is needed only to create the register
 */
public record Transaction(
        int asn,
        @Nullable CiphertextHash expectedHash,
        Writers writers,
        byte[] ciphertext,
        List<Command> commands,
        @Nullable SessionGrant grant) {
    public static final int MAX_CIPHERTEXT_LENGTH = 1 << 20;
    public static final int MAX_COMMAND_COUNT = 16;

    public Transaction {
        commands = List.copyOf(commands);
        if (ciphertext.length == 0 || ciphertext.length > MAX_CIPHERTEXT_LENGTH) {
            throw new BadInputException("the ciphertext of " + Asn.format(asn) + " has " + ciphertext.length
                    + " bytes, outside the range 1 to " + MAX_CIPHERTEXT_LENGTH);
        }
        if (commands.size() > MAX_COMMAND_COUNT) {
            throw new BadInputException(
                    commands.size() + " commands in one transaction exceed the limit of " + MAX_COMMAND_COUNT);
        }
    }

    public CiphertextHash computeHash() {
        return CiphertextHash.of(asn, ciphertext);
    }

    /** The state machine only compares keys, so a replica calls this before it replicates the transaction. */
    public boolean hasValidSignatures(Federation federation, Fingerprint sender) {
        return (grant == null || grant.hasValidSignature(federation, sender))
                && commands.stream().allMatch(command -> command.hasValidSignature(federation));
    }
}
