package org.hopproof.lab.cluster;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.gateway.daemon.NodeConfig;
import org.hopproof.gateway.http.HttpSettings;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.HostRecord;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new federation for a topology: one {@link ProcessDirectory} for each process, named like it. A host's
 * directory has the secrets and policies of its own networks only.
 *
 * @param listenHost the address that every process binds, or null for the one at which others reach it
 * @param hostConfigurer edits each host's configuration before it is saved; called from several threads
 */
public record Provisioner(
        Path directory,
        Topology topology,
        @Nullable String listenHost,
        BiConsumer<HostSpec, NodeConfig> hostConfigurer) {
    private static final int SECRET_LENGTH = 32;

    /** The addresses at which others reach a host. */
    public record HostAddresses(Address peer, Address stream, Address http) {}

    public static void checkCounts(Topology topology, int hostCount, int replicaCount) {
        if (hostCount < 1 || hostCount > topology.getMemberCount()) {
            throw new BadInputException("the host count " + hostCount + " is outside the range 1 to "
                    + topology.getMemberCount() + ", the number of member networks");
        }
        if (replicaCount < 1 || replicaCount > Federation.MAX_REPLICA_COUNT || replicaCount % 2 == 0) {
            throw new BadInputException("the log replica count " + replicaCount + " is not an odd number from 1 to "
                    + Federation.MAX_REPLICA_COUNT);
        }
    }

    public Roster provision(List<HostAddresses> hostAddresses, List<Address> replicaAddresses) throws IOException {
        SigningKey federationKey = SigningKey.generate();
        Federation federation = provisionReplicas(federationKey, replicaAddresses);
        List<IntArrayList> asnsByHost =
                Stream.generate(IntArrayList::new).limit(hostAddresses.size()).toList();
        for (int index : topology.getMemberIndices()) {
            int asn = topology.getAsn(index);
            asnsByHost.get(topology.getHostIndex(asn, hostAddresses.size())).add(asn);
        }
        List<HostSpec> hosts = IntStream.range(0, hostAddresses.size())
                .parallel()
                .mapToObj(index -> {
                    try {
                        int[] asns = asnsByHost.get(index).toIntArray();
                        return provisionHost(federation, index, hostAddresses.get(index), asns);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .toList();
        new Enrollment(createDirectory(ProcessKind.LOG, 0)).write(federation, federationKey, topology, hosts);
        return Roster.of(topology, hosts.stream().map(HostSpec::peerAddress).toList(), replicaAddresses);
    }

    private Federation provisionReplicas(SigningKey federationKey, List<Address> addresses) throws IOException {
        List<HostRecord> replicas = new ArrayList<>();
        for (Address address : addresses) {
            Identity identity = Identity.generate();
            identity.save(createDirectory(ProcessKind.LOG, replicas.size()).getIdentityFile());
            replicas.add(new HostRecord(address, identity.getFingerprint()));
        }
        Federation federation = Federation.of(federationKey.getPublicKey(), replicas);
        for (int index = 0; index < addresses.size(); index++) {
            ProcessDirectory replica = createDirectory(ProcessKind.LOG, index);
            federation.save(replica.getFederationFile());
            new ReplicaConfig(
                            toListenAddress(addresses.get(index)),
                            Path.of(ProcessDirectory.FEDERATION_NAME),
                            Path.of(ProcessDirectory.IDENTITY_NAME),
                            Path.of(ProcessDirectory.DATA_NAME))
                    .save(replica.getConfigFile(ProcessKind.LOG));
            LogReplica.bootstrap(ReplicaConfig.load(replica.getConfigFile(ProcessKind.LOG)));
        }
        return federation;
    }

    private HostSpec provisionHost(Federation federation, int index, HostAddresses addresses, int[] asns)
            throws IOException {
        Identity identity = Identity.generate();
        byte[] secret = Secrets.generateBytes(SECRET_LENGTH);
        HostSpec host = new HostSpec(
                ProcessKind.HOST.formatName(index),
                addresses.peer,
                addresses.stream,
                addresses.http,
                identity.getFingerprint(),
                asns,
                secret);

        NodeConfig config = new NodeConfig();
        config.dataDirectory = ProcessDirectory.DATA_NAME;
        config.federationFile = ProcessDirectory.FEDERATION_NAME;
        config.peerListen = toListenAddress(addresses.peer);
        config.peerAddress = addresses.peer;
        config.streamListen = toListenAddress(addresses.stream);
        config.http = new HttpSettings(toListenAddress(addresses.http), null, null, List.of(addresses.http.host()));
        hostConfigurer.accept(host, config);

        ProcessDirectory target = createDirectory(ProcessKind.HOST, index);
        config.save(target.getConfigFile(ProcessKind.HOST));
        federation.save(target.getFederationFile());
        identity.save(target.getIdentityFile());
        target.writeHostSpec(host);
        target.installNetworks(host, asn -> topology.getPolicy(topology.findIndex(asn)));
        return host;
    }

    private ProcessDirectory createDirectory(ProcessKind kind, int index) throws IOException {
        Path path = directory.resolve(kind.formatName(index));
        DurableFiles.createSecretDirectory(path);
        return new ProcessDirectory(path);
    }

    private Address toListenAddress(Address address) {
        return listenHost == null ? address : new Address(listenHost, address.port());
    }
}
