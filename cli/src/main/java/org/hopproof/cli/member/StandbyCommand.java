package org.hopproof.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code standby} commands. */
@Command(name = "standby", description = "Adds or removes a further host of a network.")
public final class StandbyCommand {
    private static final String ASN_DESCRIPTION = "The network, if the node runs several.";

    private record ChangeReport(
            long asn, Address address, Fingerprint fingerprint, boolean isInEffect, boolean replicated) {}

    private record JoinReport(long asn, String config, Fingerprint hostFingerprint) {}

    @Command(name = "add", description = "On a host of the network: lists a new standby and writes its invitation.")
    void addStandby(
            @Mixin ConfigOption config,
            @Option(names = "--as", paramLabel = "ASN", description = ASN_DESCRIPTION) @Nullable String asnText,
            @Option(
                            names = "--address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description = "Where the standby will accept this host, such as standby.example.net:8475.")
                    String addressText,
            @Option(
                            names = "--local-address",
                            paramLabel = "HOST:PORT",
                            description = "Where this host will accept the standby. Required for the first standby.")
                    @Nullable
                    String localAddressText,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The invitation to write.")
                    Path outputFile,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        Address address = parseHostAddress("--address", addressText);
        if (Files.exists(outputFile)) {
            throw new BadInputException("--output " + outputFile + " already exists; name another file");
        }
        try (NodeStore store = files.openStore()) {
            StoredNetwork network = NodeFiles.selectNetwork(store, asnText);
            NetworkSecrets secrets = applyQueuedRequests(files, store, network);
            HostRecord local = findLocalHost(files, secrets, localAddressText);
            List<HostRecord> hosts = new ArrayList<>(secrets.hosts());
            hosts.removeIf(host -> host.fingerprint().equals(local.fingerprint()));
            hosts.add(0, local);
            if (hosts.stream().anyMatch(host -> host.address().equals(address))) {
                throw new BadInputException("--address " + address
                        + " is a host of the network already; to replace it, run 'hopproof standby remove' first");
            }
            if (hosts.size() >= Directory.SLOT_COUNT) {
                throw new BadInputException(Asn.format(network.asn()) + " has the limit of " + Directory.SLOT_COUNT
                        + " hosts; run 'hopproof standby remove' first");
            }
            Identity identity = Identity.generate();
            HostRecord standby = new HostRecord(address, identity.getFingerprint());
            // Written first, so that an unwritable file lists no host whose key is lost.
            createInvitation(files, network, RejoinFile.create(identity, standby, hosts, 1))
                    .save(outputFile);
            NodeFiles.Effect effect = files.submitRequest(
                    store,
                    network.asn(),
                    SecretsRequest.addHosts(List.of(local, standby)),
                    applied -> applied.hosts().contains(standby));
            effect.printWarning(report);
            report.printReport(
                    new ChangeReport(
                            Asn.toLong(network.asn()),
                            address,
                            standby.fingerprint(),
                            effect.isInEffect(),
                            effect.isReplicated()),
                    "Added the standby at " + address + effect.describe() + "\nCopy " + outputFile
                            + ", which is secret, to that machine and run there:"
                            + "\n  hopproof standby join --input " + outputFile.getFileName() + " --directory DIR");
        }
    }

    /** Returns the secrets that the network will have once the node has finished its queue. */
    private static NetworkSecrets applyQueuedRequests(NodeFiles files, NodeStore store, StoredNetwork network)
            throws IOException {
        NetworkSecrets secrets = network.secrets();
        for (SecretsRequest.Queued queued : store.loadRequests()) {
            if (queued.asn() == network.asn() && !queued.isIncludedIn(network.secrets())) {
                secrets = queued.request().applyTo(secrets, files.config().budget);
            }
        }
        return secrets;
    }

    private static Address parseHostAddress(String option, String text) {
        Address address = Address.parse(text);
        if (address.port() == 0 || NodeFiles.isWildcard(address)) {
            throw new BadInputException(option + " " + text + " is no address that another host can connect to");
        }
        return address;
    }

    private static HostRecord findLocalHost(NodeFiles files, NetworkSecrets secrets, @Nullable String addressText)
            throws IOException {
        Fingerprint fingerprint = files.loadFingerprint();
        if (addressText != null) {
            return new HostRecord(parseHostAddress("--local-address", addressText), fingerprint);
        }
        int position = secrets.findHostPosition(fingerprint);
        if (position < 0) {
            throw new BadInputException(
                    "give --local-address, such as node.example.net:8475; it is required for the first standby");
        }
        return secrets.hosts().get(position);
    }

    private static Invitation createInvitation(NodeFiles files, StoredNetwork network, RejoinFile rejoin)
            throws IOException {
        Map<Access, String> credentials = new EnumMap<>(Access.class);
        for (Access access : Access.values()) {
            if (Files.exists(files.getProfileFile(access))) {
                String credential =
                        ClientProfile.load(files.getProfileFile(access)).credential();
                if (network.secrets().authenticate(credential) == access) {
                    credentials.put(access, credential);
                }
            }
        }
        return new Invitation(
                Invitation.FORMAT_VERSION,
                Asn.toLong(network.asn()),
                rejoin,
                Json.TOML.writeValueAsString(files.config()),
                Files.readString(files.getFederationFile()),
                credentials);
    }

    @Command(
            name = "join",
            description = "On the new machine: creates the standby's files, with the settings of the inviting host.")
    void joinNetwork(
            @Option(names = "--input", required = true, paramLabel = "FILE", description = "From 'standby add'.")
                    Path inputFile,
            @Option(names = "--directory", required = true, paramLabel = "DIR", description = "Where to create them.")
                    Path directory,
            @Mixin ListenOptions listenOptions,
            @Mixin ReportOptions report)
            throws IOException {
        Invitation invitation = Invitation.load(inputFile);
        NodeConfig config = invitation.parseConfig();
        NodeConfig defaults = new NodeConfig();
        config.dataDirectory = defaults.dataDirectory;
        config.federationFile = defaults.federationFile;
        config.replicationListen = null;
        ListenOptions.replaceHostName(
                config, invitation.rejoin().host().address().host());
        listenOptions.applyTo(config);
        NodeFiles.checkUnused(directory, config);

        DurableFiles.createSecretDirectory(directory);
        DurableFiles.writePublic(
                directory.resolve(config.federationFile),
                invitation.federation().getBytes(UTF_8));
        Path configFile = directory.resolve(NodeFiles.CONFIG_NAME);
        config.save(configFile);
        NodeFiles files = NodeFiles.load(configFile);
        invitation.rejoin().save(directory.resolve(RejoinFile.FILE_NAME));
        invitation.rejoin().restoreHostKey(files.getHostKeyFile());
        for (Map.Entry<Access, String> credential : invitation.credentials().entrySet()) {
            files.createProfile(invitation.getAsn(), credential.getValue())
                    .save(files.getProfileFile(credential.getKey()));
        }
        report.printReport(
                new JoinReport(Asn.toLong(invitation.getAsn()), configFile.toString(), files.loadFingerprint()),
                String.join(
                        "\n",
                        "Created a standby of " + Asn.format(invitation.getAsn()) + " in " + directory + ". Next:",
                        "  1. Delete " + inputFile + " on both machines.",
                        "  2. Check the addresses in " + configFile + ", which is a copy of the other host's.",
                        "  3. hopproof node --config " + configFile,
                        "  4. Connect the routers to this host too."));
    }

    @Command(name = "remove", description = "On a host that stays: removes another host, which then stops answering.")
    void removeStandby(
            @Mixin ConfigOption config,
            @Option(names = "--as", paramLabel = "ASN", description = ASN_DESCRIPTION) @Nullable String asnText,
            @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "As in 'status'.")
                    String addressText,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        Address address = Address.parse(addressText);
        try (NodeStore store = files.openStore()) {
            StoredNetwork network = NodeFiles.selectNetwork(store, asnText);
            List<HostRecord> hosts = network.secrets().hosts();
            HostRecord removed = hosts.stream()
                    .filter(host -> host.address().equals(address))
                    .findFirst()
                    .orElseThrow(() -> new BadInputException("--address " + address + " is not one of the hosts "
                            + hosts.stream().map(HostRecord::address).toList()));
            if (removed.fingerprint().equals(files.loadFingerprint())) {
                throw new BadInputException("--address " + address + " is this host; remove it on a host that stays");
            }
            NodeFiles.Effect effect = files.submitRequest(
                    store,
                    network.asn(),
                    SecretsRequest.removeHost(removed.fingerprint()),
                    secrets -> !secrets.hosts().contains(removed));
            effect.printWarning(report);
            report.printReport(
                    new ChangeReport(
                            Asn.toLong(network.asn()),
                            address,
                            removed.fingerprint(),
                            effect.isInEffect(),
                            effect.isReplicated()),
                    "Removed the host at " + address + effect.describe()
                            + "\nIts disk holds the network's keys: erase it, or rotate keys, credentials and tokens.");
        }
    }
}
