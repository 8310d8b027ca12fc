package org.hopproof.prover.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.NetworkKeys;
import org.jspecify.annotations.Nullable;

/** Creates the store of a host with many networks. */
public final class Provisioning {
    /** One network's new secrets. The store keeps only hashes of the credentials. */
    public record ProvisionedNetwork(
            int asn, NetworkKeys keys, Admission admission, String routerCredential, String operatorCredential) {
        public StoredNetwork toStored(@Nullable Policy initialPolicy) {
            return StoredNetwork.create(asn, keys, routerCredential, operatorCredential, initialPolicy);
        }

        /** Omits the credentials. */
        @Override
        public String toString() {
            return "ProvisionedNetwork[" + Asn.format(asn) + "]";
        }
    }

    private Provisioning() {}

    /**
     * Generates a network for each of {@code initialPolicies} in parallel, and returns them in that order. Once the
     * federation admits them, the host binds and commits them by itself. The networks do not seal.
     */
    public static List<ProvisionedNetwork> provisionHost(Path dataDirectory, List<Policy> initialPolicies)
            throws IOException {
        return provisionHost(dataDirectory, initialPolicies, false);
    }

    /** Like {@link #provisionHost(Path, List)}, with the networks' choice of sealing. */
    public static List<ProvisionedNetwork> provisionHost(
            Path dataDirectory, List<Policy> initialPolicies, boolean isSealing) throws IOException {
        List<ProvisionedNetwork> networks = initialPolicies.parallelStream()
                .map(policy -> generateNetwork(policy.asn()))
                .toList();
        List<StoredNetwork> rows = IntStream.range(0, networks.size())
                .parallel()
                .mapToObj(i -> networks.get(i).toStored(initialPolicies.get(i)).withInitialSealing(isSealing))
                .toList();
        NodeStore.create(dataDirectory, rows);
        return networks;
    }

    public static ProvisionedNetwork generateNetwork(int asn) {
        NetworkKeys keys = NetworkKeys.generate();
        return new ProvisionedNetwork(
                asn, keys, keys.createAdmission(asn), Credentials.generate(), Credentials.generate());
    }
}
