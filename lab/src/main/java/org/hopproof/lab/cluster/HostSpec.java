package org.hopproof.lab.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.gateway.stream.ClientProfile;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;

/**
 * One provisioned host. The keys and credentials of its networks derive from {@code secret}, which opens nothing on
 * any other host.
 */
public record HostSpec(
        String name,
        Address peerAddress,
        Address streamAddress,
        Address httpAddress,
        Fingerprint fingerprint,
        int[] asns,
        byte[] secret) {

    public ClientProfile createOperatorProfile(int asn) {
        return createProfile(asn, "operator");
    }

    public ClientProfile createRouterProfile(int asn) {
        return createProfile(asn, "router");
    }

    private ClientProfile createProfile(int asn, String purpose) {
        String credential = HexFormat.of().formatHex(deriveSecret(asn, purpose));
        return new ClientProfile(asn, streamAddress, httpAddress, fingerprint, credential);
    }

    /** Every input has the same length, so one result cannot be extended into another. */
    byte[] deriveSecret(int asn, String purpose) {
        return Sha256.hash(ByteBuffer.allocate(52)
                .put(secret)
                .putInt(asn)
                .put(purpose.getBytes(US_ASCII))
                .array());
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "HostSpec[" + name + "]";
    }
}
