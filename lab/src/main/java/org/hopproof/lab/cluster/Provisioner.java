package org.hopproof.lab.cluster;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.replica.LogReplica;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.relay.RelayConfig;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new federation for a topology: one {@link ProcessDirectory} for each process, named like it. A host's
 * directory has the secrets and policies of its own networks only.
 *
 * @param standbyCount the further hosts of each network
 * @param listenHost the address that every process binds, or null for the one at which others reach it
 * @param hostConfigurer edits each host's configuration before it is saved; called from several threads
 */
public record Provisioner(
        Path directory,
        Topology topology,
        int standbyCount,
        boolean isSealing,
        @Nullable String listenHost,
        BiConsumer<HostSpec, NodeConfig> hostConfigurer,
        Consumer<RelayConfig> relayConfigurer) {
    private static final int SECRET_LENGTH = 32;

    /** A lost host's load is spread over this many others, each of which costs its routers a connection. */
    private static final int MAX_STANDBY_HOST_COUNT = 4;

    /** The addresses at which others reach a host. */
    public record HostAddresses(Address peer, Address stream, Address http) {}

    public static void checkCounts(Topology topology, int hostCount, int replicaCount, int standbyCount) {
        if (standbyCount < 0 || standbyCount >= Directory.SLOT_COUNT) {
            throw new BadInputException(
                    "the standby count " + standbyCount + " is outside the range 0 to " + (Directory.SLOT_COUNT - 1));
        }
        if (hostCount < 1 || hostCount > topology.getMemberCount()) {
            throw new BadInputException("the host count " + hostCount + " is outside the range 1 to "
                    + topology.getMemberCount() + ", the number of member networks");
        }
        if (standbyCount >= hostCount) {
            throw new BadInputException("the standby count " + standbyCount + " needs at least " + (standbyCount + 1)
                    + " hosts, not " + hostCount);
        }
        if (replicaCount < 1 || replicaCount > Federation.MAX_REPLICA_COUNT || replicaCount % 2 == 0) {
            throw new BadInputException("the log replica count " + replicaCount + " is not an odd number from 1 to "
                    + Federation.MAX_REPLICA_COUNT);
        }
    }

    public FederationLayout provision(
            List<HostAddresses> hostAddresses, List<Address> replicaAddresses, RelayPlan relayPlan) throws IOException {
        SigningKey federationKey = SigningKey.generate();
        Federation federation = provisionReplicas(federationKey, replicaAddresses);
        List<HostRecord> relays = provisionRelays(federation, relayPlan.relays());
        List<IntArrayList> asnsByHost =
                Stream.generate(IntArrayList::new).limit(hostAddresses.size()).toList();
        for (int index : topology.getMemberIndices()) {
            int asn = topology.getAsn(index);
            asnsByHost.get(topology.getHostIndex(asn, hostAddresses.size())).add(asn);
        }
        List<Identity> identities = hostAddresses.parallelStream()
                .map(unused -> Identity.generate())
                .toList();
        List<HostSpec> hosts = createHostSpecs(hostAddresses, relayPlan.hostSites(), identities, asnsByHost);
        List<NodeConfig> configs = IntStream.range(0, hosts.size())
                .mapToObj(index -> createHostConfig(
                        hosts.get(index), relayPlan.relaysByHost().get(index)))
                .toList();
        Map<Fingerprint, List<AccessFile.Network>> networks = createNetworks(hosts, identities, configs);
        IntStream.range(0, hosts.size()).parallel().forEach(index -> {
            try {
                HostSpec host = hosts.get(index);
                ProcessDirectory target = createDirectory(ProcessKind.HOST, index);
                configs.get(index).save(target.getConfigFile(ProcessKind.HOST));
                federation.save(target.getFederationFile());
                identities.get(index).save(target.getIdentityFile());
                target.writeHostSpec(host);
                DurableFiles.createSecretDirectory(target.getDataDirectory());
                AccessFile.createForHost(networks.getOrDefault(host.fingerprint(), List.of()))
                        .save(target.getHostFiles().getAccessFile());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        new Enrollment(createDirectory(ProcessKind.LOG, 0)).write(federation, federationKey, topology, hosts, relays);
        return FederationLayout.of(topology, hosts, replicaAddresses, relayPlan.relays());
    }

    /** Returns the number of provisioned networks that will have a bundle. One with a disclosure limit has none. */
    public int countSealingNetworks(FederationLayout layout) throws IOException {
        int count = 0;
        for (int index = 0; isSealing && index < layout.hosts().size(); index++) {
            ProcessDirectory host = createDirectory(ProcessKind.HOST, index);
            if (NodeConfig.load(host.getConfigFile(ProcessKind.HOST)).budget.disclosureLimit() == null) {
                count += host.readHostSpec().asns().length;
            }
        }
        return count;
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

    private List<HostRecord> provisionRelays(Federation federation, List<Address> addresses) throws IOException {
        List<HostRecord> relays = new ArrayList<>();
        for (Address address : addresses) {
            ProcessDirectory relay = createDirectory(ProcessKind.RELAY, relays.size());
            Identity identity = Identity.generate();
            identity.save(relay.getIdentityFile());
            federation.save(relay.getFederationFile());
            RelayConfig config = new RelayConfig();
            config.listen = toListenAddress(address);
            config.identityFile = ProcessDirectory.IDENTITY_NAME;
            relayConfigurer.accept(config);
            config.save(relay.getConfigFile(ProcessKind.RELAY));
            relays.add(new HostRecord(address, identity.getFingerprint()));
        }
        return relays;
    }

    /** Returns the hosts that follow {@code index} in its site, or in the whole list if the site has too few. */
    private int[] selectStandbyHosts(int index, List<String> sites) {
        int[] following = IntStream.range(1, sites.size())
                .map(offset -> (index + offset) % sites.size())
                .toArray();
        int[] near = IntStream.of(following)
                .filter(other -> sites.get(other).equals(sites.get(index)))
                .toArray();
        return IntStream.of(near.length >= standbyCount ? near : following)
                .limit(standbyCount == 0 ? 0 : MAX_STANDBY_HOST_COUNT)
                .toArray();
    }

    private List<HostSpec> createHostSpecs(
            List<HostAddresses> addresses,
            List<String> sites,
            List<Identity> identities,
            List<IntArrayList> asnsByHost) {
        int hostCount = addresses.size();
        List<HostSpec.Endpoint> endpoints = IntStream.range(0, hostCount)
                .mapToObj(index -> new HostSpec.Endpoint(
                        ProcessKind.HOST.formatName(index),
                        addresses.get(index).stream,
                        addresses.get(index).http,
                        identities.get(index).getFingerprint()))
                .toList();

        return IntStream.range(0, hostCount)
                .mapToObj(index -> {
                    HostSpec.Endpoint host = endpoints.get(index);
                    return new HostSpec(
                            host.name(),
                            addresses.get(index).peer,
                            host.streamAddress(),
                            host.httpAddress(),
                            host.fingerprint(),
                            asnsByHost.get(index).toIntArray(),
                            Secrets.generateBytes(SECRET_LENGTH),
                            standbyCount,
                            IntStream.of(selectStandbyHosts(index, sites))
                                    .mapToObj(endpoints::get)
                                    .toList(),
                            isSealing);
                })
                .toList();
    }

    /** Returns the networks of each host. The first host creates a record, which lists the standbys from the start. */
    private Map<Fingerprint, List<AccessFile.Network>> createNetworks(
            List<HostSpec> hosts, List<Identity> identities, List<NodeConfig> configs) {
        Map<Fingerprint, Writer> writers = IntStream.range(0, hosts.size())
                .parallel()
                .boxed()
                .collect(Collectors.toMap(
                        index -> hosts.get(index).fingerprint(),
                        index -> new WriterKey(identities.get(index))
                                .toWriter(Writer.Role.HOST).toBuilder()
                                        .setConfiguredLimits(States.toLimits(configs.get(index).budget))
                                        .build()));
        Map<Fingerprint, List<AccessFile.Network>> networks = new HashMap<>();
        for (HostSpec host : hosts) {
            Writer recoveryKey = new WriterKey(Identity.derive(host.secret())).toWriter(Writer.Role.RECOVERY);
            List<AccessFile.Network> ownNetworks = IntStream.of(host.asns())
                    .parallel()
                    .mapToObj(asn -> AccessFile.Network.ofNew(createRecord(host, asn, writers, recoveryKey)))
                    .toList();
            for (AccessFile.Network network : ownNetworks) {
                for (HostSpec.Endpoint endpoint : host.listHosts((int) network.asn())) {
                    networks.computeIfAbsent(endpoint.fingerprint(), key -> new ArrayList<>())
                            .add(
                                    endpoint.fingerprint().equals(host.fingerprint())
                                            ? network
                                            : new AccessFile.Network(network.asn(), network.presharedKey(), null));
                }
            }
        }
        return networks;
    }

    private NetworkState createRecord(HostSpec host, int asn, Map<Fingerprint, Writer> writers, Writer recoveryKey) {
        NetworkState.Builder record = host.createEmptyRecord(asn).toBuilder();
        host.listHosts(asn)
                .forEach(endpoint -> record.addWriters(Objects.requireNonNull(writers.get(endpoint.fingerprint()))));
        return PolicyChanges.replacePolicy(
                record.addWriters(recoveryKey).build(),
                Objects.requireNonNull(topology.getPolicy(topology.findIndex(asn))),
                System.currentTimeMillis());
    }

    private NodeConfig createHostConfig(HostSpec host, List<Address> relays) {
        NodeConfig config = new NodeConfig();
        config.dataDirectory = ProcessDirectory.DATA_NAME;
        config.federationFile = ProcessDirectory.FEDERATION_NAME;
        config.relays = relays;
        config.peerListen = toListenAddress(host.peerAddress());
        config.peerAddress = host.peerAddress();
        config.streamListen = toListenAddress(host.streamAddress());
        config.http = new HttpSettings(
                toListenAddress(host.httpAddress()),
                null,
                null,
                List.of(host.httpAddress().host()));
        hostConfigurer.accept(host, config);
        return config;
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
