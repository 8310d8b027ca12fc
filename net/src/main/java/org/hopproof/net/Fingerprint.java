package org.hopproof.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.security.PublicKey;
import java.util.HexFormat;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;

/** The SHA-256 of a TLS public key's SubjectPublicKeyInfo, in lower-case hex. It identifies a host or a replica. */
public record Fingerprint(@JsonValue String hex) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Fingerprint {
        if (!hex.matches("[0-9a-f]{64}")) {
            throw new BadInputException("key fingerprint '" + hex + "' is not 64 lower-case hex digits");
        }
    }

    public static Fingerprint of(PublicKey key) {
        return fromBytes(Sha256.hash(key.getEncoded()));
    }

    public static Fingerprint fromBytes(byte[] hash) {
        return new Fingerprint(HexFormat.of().formatHex(hash));
    }

    public byte[] toBytes() {
        return HexFormat.of().parseHex(hex);
    }

    @Override
    public String toString() {
        return hex;
    }
}
