package org.hopproof.log.register;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.net.Fingerprint;

/**
 * The registers whose ciphertext a replica lacks and could not fetch. Their hosts are told although their hash is current, so
 * that one with a copy writes the record again. Immutable.
 */
public record LostRegisters(Set<CiphertextHash> hashes, Set<Fingerprint> subscribers) {
    public static final LostRegisters NONE = of(List.of());

    public static LostRegisters of(List<Register> registers) {
        return new LostRegisters(
                registers.stream().map(Register::hash).collect(Collectors.toUnmodifiableSet()),
                registers.stream()
                        .flatMap(register -> register.subscribers().stream())
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** Returns whether {@code digest} covers the registers of {@code host} in {@code table}, and none of them is lost. */
    public boolean confirmsDigest(RegisterTable table, Fingerprint host, CiphertextHash digest) {
        return digest.equals(table.getDigest(host)) && !subscribers.contains(host);
    }

    /** Returns {@code query} without its hash if that is of a lost ciphertext. */
    public RegisterQuery adjustQuery(RegisterQuery query) {
        return query.knownHash() != null && hashes.contains(query.knownHash())
                ? new RegisterQuery(query.asn(), null)
                : query;
    }
}
