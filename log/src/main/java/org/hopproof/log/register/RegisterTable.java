package org.hopproof.log.register;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** The registers by ASN, with a digest for each host. Immutable and thread-safe. */
public final class RegisterTable {
    public static final RegisterTable EMPTY = of(List.of());

    private final ShardedMap<Integer, Register> registers;
    private final ShardedMap<Fingerprint, CiphertextHash> digests;

    private RegisterTable(ShardedMap<Integer, Register> registers, ShardedMap<Fingerprint, CiphertextHash> digests) {
        this.registers = registers;
        this.digests = digests;
    }

    public static RegisterTable of(List<Register> registers) {
        Map<Integer, Register> byAsn = new HashMap<>();
        Map<Fingerprint, CiphertextHash> digests = new HashMap<>();
        for (Register register : registers) {
            byAsn.put(register.asn(), register);
            register.subscribers().forEach(host -> digests.merge(host, register.hash(), CiphertextHash::xor));
        }
        return new RegisterTable(ShardedMap.copyOf(byAsn), ShardedMap.copyOf(digests));
    }

    public @Nullable Register findRegister(int asn) {
        return registers.findValue(asn);
    }

    /** Returns all registers, in no particular order. Takes linear time. */
    public List<Register> listRegisters() {
        return registers.streamValues().toList();
    }

    /** Returns the XOR of the hashes of the registers that have {@code host} as a subscriber. */
    public CiphertextHash getDigest(Fingerprint host) {
        return Objects.requireNonNullElse(digests.findValue(host), CiphertextHash.ZERO);
    }

    /** Returns a copy in which {@code asn} has {@code register}, or none if that is null. */
    RegisterTable withRegister(int asn, @Nullable Register register) {
        return new RegisterTable(
                registers.withValue(asn, register), toggleHash(toggleHash(digests, findRegister(asn)), register));
    }

    private static ShardedMap<Fingerprint, CiphertextHash> toggleHash(
            ShardedMap<Fingerprint, CiphertextHash> digests, @Nullable Register register) {
        if (register == null) {
            return digests;
        }
        ShardedMap<Fingerprint, CiphertextHash> result = digests;
        for (Fingerprint host : register.subscribers()) {
            CiphertextHash digest =
                    register.hash().xor(Objects.requireNonNullElse(result.findValue(host), CiphertextHash.ZERO));
            result = result.withValue(host, digest.equals(CiphertextHash.ZERO) ? null : digest);
        }
        return result;
    }
}
