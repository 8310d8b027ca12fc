package org.hopproof.prover.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.DurableFiles;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/** Creates the access file of a host with many networks. */
public final class Provisioning {
    /** One network's new secrets. The record keeps only hashes of the credentials. */
    public record ProvisionedNetwork(
            int asn, NetworkKeys keys, Admission admission, String routerCredential, String operatorCredential) {
        /** Returns the network's first record, which seals. The host that creates it adds itself as a writer. */
        public NetworkState createRecord(@Nullable Policy initialPolicy) {
            NetworkState record = States.create(asn, keys, routerCredential, operatorCredential);
            return initialPolicy == null
                    ? record
                    : PolicyChanges.replacePolicy(record, initialPolicy, System.currentTimeMillis());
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
    public static List<ProvisionedNetwork> provisionHost(Path keyDirectory, List<Policy> initialPolicies)
            throws IOException {
        return provisionHost(keyDirectory, initialPolicies, false);
    }

    /** Like {@link #provisionHost(Path, List)}, with the networks' choice of sealing. */
    public static List<ProvisionedNetwork> provisionHost(
            Path keyDirectory, List<Policy> initialPolicies, boolean isSealing) throws IOException {
        List<ProvisionedNetwork> networks = initialPolicies.parallelStream()
                .map(policy -> generateNetwork(policy.asn()))
                .toList();
        List<AccessFile.Network> entries = IntStream.range(0, networks.size())
                .parallel()
                .mapToObj(index -> AccessFile.Network.ofNew(
                        networks.get(index).createRecord(initialPolicies.get(index)).toBuilder()
                                .setIsSealingEnabled(isSealing)
                                .build()))
                .toList();
        DurableFiles.createSecretDirectory(keyDirectory);
        AccessFile.createForHost(entries).save(keyDirectory.resolve(AccessFile.FILE_NAME));
        return networks;
    }

    public static ProvisionedNetwork generateNetwork(int asn) {
        NetworkKeys keys = NetworkKeys.generate();
        return new ProvisionedNetwork(
                asn, keys, keys.createAdmission(asn), Credentials.generate(), Credentials.generate());
    }
}
