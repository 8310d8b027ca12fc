package org.hopproof.log.register;

import java.util.Arrays;
import java.util.function.Function;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** The public directory and the private registers after one log entry. Immutable and thread-safe. */
public record LogState(Directory directory, RegisterTable registers) {
    public static LogState createEmpty(Federation federation) {
        return new LogState(Directory.createEmpty(federation), RegisterTable.EMPTY);
    }

    /** Returns whether {@code asn} is a member whose register lists {@code key}. */
    public boolean isListedWriter(int asn, Fingerprint key) {
        return hasAccess(asn, key, null);
    }

    /** Returns whether {@code key} may write the register of {@code asn}. The signature of {@code grant} is not checked. */
    public boolean hasAccess(int asn, Fingerprint key, @Nullable SessionGrant grant) {
        int index = directory.findIndex(asn);
        return index >= 0 && hasAccess(registers.findRegister(asn), directory.getSigningKey(index), key, grant);
    }

    /** {@code signingKey} is the network's key in the directory, which is empty for a non-member. */
    static boolean hasAccess(
            @Nullable Register register, byte[] signingKey, Fingerprint key, @Nullable SessionGrant grant) {
        if (signingKey.length == 0) {
            return false;
        }
        return register == null
                ? grant != null && Arrays.equals(grant.signer(), signingKey)
                : register.writers().fingerprints().contains(key);
    }

    /**
     * Answers {@code query}, or returns null if the register has the known hash. {@code findCiphertext} returns the
     * stored bytes of a register, or null if they are lost.
     */
    public @Nullable RegisterRead readRegister(
            Fingerprint reader, RegisterQuery query, Function<Register, byte @Nullable []> findCiphertext) {
        Register register = registers.findRegister(query.asn());
        if (register == null && isMember(query.asn())) {
            return new RegisterRead.Absent();
        }
        if (register == null || !isListedWriter(query.asn(), reader)) {
            return new RegisterRead.Denied();
        }
        if (register.hash().equals(query.knownHash())) {
            return null;
        }
        byte[] ciphertext = findCiphertext.apply(register);
        return ciphertext == null
                ? new RegisterRead.Unreadable(register.hash())
                : new RegisterRead.Present(register.hash(), register.writers(), ciphertext);
    }

    private boolean isMember(int asn) {
        int index = directory.findIndex(asn);

        return index >= 0 && directory.isMember(index);
    }
}
