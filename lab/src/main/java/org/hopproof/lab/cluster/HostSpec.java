package org.hopproof.lab.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * One provisioned host. The keys and credentials of its own networks derive from {@code secret}, which opens no other
 * network.
 *
 * @param asns the networks whose first host it is
 * @param standbyCount how many standbys each of those networks has
 * @param standbyHosts the hosts over which those standbys are spread
 * @param isInitiallySealing whether those networks are provisioned with sealing enabled
 */
@JsonIgnoreProperties(HostSpec.EARLIER_FIELD)
public record HostSpec(
        String name,
        Address peerAddress,
        Address streamAddress,
        Address httpAddress,
        Fingerprint fingerprint,
        int[] asns,
        byte[] secret,
        int standbyCount,
        List<Endpoint> standbyHosts,
        boolean isInitiallySealing) {
    /** Only a lab of version 0.4.0 or earlier has it. */
    static final String EARLIER_FIELD = "replication_address";

    private static final int DERIVATION_INPUT_LENGTH = 52;

    /** The public part of a host. */
    @JsonIgnoreProperties(EARLIER_FIELD)
    public record Endpoint(String name, Address streamAddress, Address httpAddress, Fingerprint fingerprint) {}

    /** Returns the hosts of one of {@link #asns}: this one, then its standbys. */
    public List<Endpoint> listHosts(int asn) {
        List<Endpoint> hosts = new ArrayList<>(List.of(new Endpoint(name, streamAddress, httpAddress, fingerprint)));
        int offset = HashCommon.murmurHash3(asn) >>> 1;
        for (int standby = 0; standby < standbyCount; standby++) {
            hosts.add(standbyHosts.get((offset % standbyHosts.size() + standby) % standbyHosts.size()));
        }
        return hosts;
    }

    public ClientProfile createOperatorProfile(int asn) {
        return createOperatorProfiles(asn).get(0);
    }

    public ClientProfile createRouterProfile(int asn) {
        return createRouterProfiles(asn).get(0);
    }

    /** Returns a profile for each of {@link #listHosts}. */
    public List<ClientProfile> createOperatorProfiles(int asn) {
        return createProfiles(asn, "operator");
    }

    /** Returns a profile for each of {@link #listHosts}. */
    public List<ClientProfile> createRouterProfiles(int asn) {
        return createProfiles(asn, "router");
    }

    public NetworkKeys deriveKeys(int asn) {
        return NetworkKeys.fromBytes(ByteBuffer.allocate(NetworkKeys.LENGTH)
                .put(deriveSecret(asn, "signing"))
                .put(deriveSecret(asn, "agreement"))
                .array());
    }

    /** Returns the link token of {@code asn} for each of {@code neighborAsns}, before any key rotation or change of sealing. */
    public LinkToken[] deriveLinkTokens(int asn, int... neighborAsns) {
        return LinkToken.derive(createEmptyRecord(asn), neighborAsns);
    }

    /** Returns the first record of {@code asn}, without a policy or a writer. */
    public NetworkState createEmptyRecord(int asn) {
        return States.create(
                        asn,
                        deriveKeys(asn),
                        createRouterProfile(asn).credential(),
                        createOperatorProfile(asn).credential())
                .toBuilder()
                .setIsSealingEnabled(isInitiallySealing)
                .build();
    }

    private List<ClientProfile> createProfiles(int asn, String purpose) {
        String credential = HexFormat.of().formatHex(deriveSecret(asn, purpose));
        return listHosts(asn).stream()
                .map(host -> new ClientProfile(
                        asn, host.streamAddress(), host.httpAddress(), host.fingerprint(), credential))
                .toList();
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
