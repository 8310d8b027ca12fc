package org.hopproof.lab.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.node.budget.BudgetState;
import org.hopproof.node.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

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
    private static final int DERIVATION_INPUT_LENGTH = 52;

    public ClientProfile createOperatorProfile(int asn) {
        return createProfile(asn, "operator");
    }

    public ClientProfile createRouterProfile(int asn) {
        return createProfile(asn, "router");
    }

    public NetworkKeys deriveKeys(int asn) {
        return NetworkKeys.fromBytes(ByteBuffer.allocate(NetworkKeys.LENGTH)
                .put(deriveSecret(asn, "signing"))
                .put(deriveSecret(asn, "agreement"))
                .array());
    }

    /** Returns the link token of {@code asn} for each of {@code neighborAsns}, before any key rotation. */
    public long[] deriveLinkTokens(int asn, int... neighborAsns) {
        return BudgetState.decode(createStoredNetwork(asn, null).budgetState()).createLinkTokens(asn, neighborAsns);
    }

    StoredNetwork createStoredNetwork(int asn, @Nullable Policy initialPolicy) {
        return StoredNetwork.create(
                asn,
                deriveKeys(asn),
                createRouterProfile(asn).credential(),
                createOperatorProfile(asn).credential(),
                initialPolicy);
    }

    private ClientProfile createProfile(int asn, String purpose) {
        String credential = HexFormat.of().formatHex(deriveSecret(asn, purpose));
        return new ClientProfile(asn, streamAddress, httpAddress, fingerprint, credential);
    }

    /** Every input has the same length, which rules out length extension. */
    private byte[] deriveSecret(int asn, String purpose) {
        return Sha256.hash(ByteBuffer.allocate(DERIVATION_INPUT_LENGTH)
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
