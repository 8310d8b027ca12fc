package org.hopproof.log.register;

import java.util.List;
import org.hopproof.net.Fingerprint;

/**
 * One network's register, without its ciphertext.
 *
 * @param subscribers the writers whose {@linkplain RegisterTable#getDigest digest} covers it: those that have written it
 *     or were bound to its network at a write. Listing another member's host as a writer thus has no effect on that host.
 * @param signingKey the network's latest public key, which the directory does not keep after a revocation
 */
public record Register(
        int asn, CiphertextHash hash, Writers writers, List<Fingerprint> subscribers, byte[] signingKey) {
    Register withoutSubscribers() {
        return new Register(asn, hash, writers, List.of(), signingKey);
    }

    Register withSigningKey(byte[] newSigningKey) {
        return new Register(asn, hash, writers, subscribers, newSigningKey);
    }
}
