package org.hopproof.cli.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.DataDirectoryLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code standby} commands. */
@Command(name = "standby", description = "Adds or removes a further host of a network.")
public final class StandbyCommand {

    private record ChangeReport(
            long asn, @Nullable String address, Fingerprint fingerprint, boolean isInEffect, boolean replicated) {}

    private record JoinReport(long asn, String config, Fingerprint hostFingerprint) {}

    private record ImportReport(int networkCount, List<String> warnings) {}

    /** The host to remove. */
    static final class HostArgument {
        @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "As in 'status'.")
        private @Nullable String addressText;

        @Option(names = "--fingerprint", required = true, paramLabel = "HEX", description = "As in 'status'.")
        private @Nullable String fingerprintText;

        Fingerprint selectHost(NetworkState state) {
            if (addressText == null) {
                return new Fingerprint(requireNonNull(fingerprintText));
            }
            return findHost(state, Address.parse(addressText))
                    .orElseThrow(() -> new BadInputException("--address " + addressText + " is not one of the hosts "
                            + state.getHostAddressesMap().values()));
        }
    }

    private static Optional<Fingerprint> findHost(NetworkState state, Address address) {
        return States.listHosts(state).stream()
                .filter(host -> address.toString().equals(HostChanges.findAddress(state, host)))
                .findFirst();
    }

    @Command(name = "add", description = "On a host of the network: lists a new standby and writes its invitation.")
    void addStandby(
            @Mixin ConfigOption config,
            @Mixin NetworkOption network,
            @Option(
                            names = "--address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description =
                                    "The standby's name, such as standby.example.net:8475. Nothing connects to that port.")
                    String addressText,
            @Option(
                            names = "--local-address",
                            paramLabel = "HOST:PORT",
                            description = "This host's name, for 'status' and 'standby remove'.")
                    @Nullable
                    String localAddressText,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The invitation to write.")
                    Path outputFile,
            @Mixin ReportOptions report)
            throws IOException {
        NodeFiles files = config.loadFiles();
        Address address = parseHostAddress("--address", addressText);
        checkAbsent(outputFile);
        Address localAddress = localAddressText == null ? null : parseHostAddress("--local-address", localAddressText);
        if (address.equals(localAddress)) {
            throw new BadInputException("--address " + address + " is a host of the network already");
        }
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        PendingFile file = PendingFile.ofOutput(outputFile);
        Fingerprint fingerprint;
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            // The command for which this one has waited may have written it.
            checkAbsent(outputFile);
            AccessFile key = selectInvitationKey(file, origin, address);
            WriterKey standby = new WriterKey(key.deriveIdentity());
            fingerprint = standby.getFingerprint();
            NetworkState known = session.findRecord(origin.asn());
            createInvitation(files, known == null ? origin.findInitialRecord() : known, key, address)
                    .save(file.getPath());
            session.submitWithFiles(
                    origin.asn(),
                    createAddition(standby, address, files.loadIdentity().getFingerprint(), localAddress),
                    List.of(file));
        }
        report.printReport(
                new ChangeReport(Asn.toLong(origin.asn()), address.toString(), fingerprint, true, true),
                "Added the standby at " + address + ".\nCopy " + outputFile
                        + ", which is secret, to that machine and run there:"
                        + "\n  hopproof standby join --input " + outputFile.getFileName() + " --directory DIR");
    }

    private static void checkAbsent(Path outputFile) {
        if (Files.exists(outputFile)) {
            throw new BadInputException("--output " + outputFile + " already exists; name another file");
        }
    }

    /** The record may list the key of an interrupted command. */
    private static AccessFile selectInvitationKey(PendingFile file, NetworkOrigin origin, Address address)
            throws IOException {
        Invitation earlier = file.exists() ? Invitation.load(file.getPath()) : null;
        return earlier != null
                        && earlier.getAsn() == origin.asn()
                        && earlier.address().equals(address)
                ? earlier.key()
                : AccessFile.generateKey(List.of(origin));
    }

    private static Change createAddition(
            WriterKey standby, Address address, Fingerprint localHost, @Nullable Address localAddress) {
        return Change.of((state, context) -> {
            if (findHost(state, address)
                    .filter(host -> !host.equals(standby.getFingerprint()))
                    .isPresent()) {
                throw new BadInputException("--address " + address
                        + " is a host of the network already; to replace it, run 'hopproof standby remove' first");
            }
            NetworkState updated = HostChanges.putAddress(
                    HostChanges.addHost(standby).update().apply(state, context),
                    standby.getFingerprint(),
                    address.toString());
            return localAddress == null ? updated : HostChanges.putAddress(updated, localHost, localAddress.toString());
        });
    }

    private static Address parseHostAddress(String option, String text) {
        Address address = Address.parse(text);
        if (address.port() == 0 || NodeFiles.isWildcard(address)) {
            throw new BadInputException(option + " " + text + " does not name a machine and a port");
        }
        return address;
    }

    private static Invitation createInvitation(
            NodeFiles files, @Nullable NetworkState state, AccessFile key, Address address) throws IOException {
        Map<Access, String> credentials = new EnumMap<>(Access.class);
        for (Access access : Access.values()) {
            if (Files.exists(files.getProfileFile(access))) {
                String credential =
                        ClientProfile.load(files.getProfileFile(access)).credential();
                if (state != null && States.authenticate(state, credential) == access) {
                    credentials.put(access, credential);
                }
            }
        }
        return new Invitation(
                Invitation.FORMAT_VERSION,
                key,
                address,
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
        config.keyDirectory = defaults.keyDirectory;
        ListenOptions.replaceHostName(config, invitation.address().host());
        listenOptions.applyTo(config);
        // It is renamed last. Until then the node does not start, and the command can be repeated.
        PendingFile accessFile = new PendingFile(directory.resolve(AccessFile.FILE_NAME));
        if (!accessFile.exists() || Files.exists(accessFile.target())) {
            NodeFiles.checkUnused(directory);
        }

        DurableFiles.createSecretDirectory(directory);
        AccessFile.createForHost(invitation.key().networks()).save(accessFile.getPath());
        DurableFiles.writePublic(
                directory.resolve(config.federationFile),
                invitation.federation().getBytes(UTF_8));
        Path configFile = directory.resolve(NodeFiles.CONFIG_NAME);
        config.save(configFile);
        NodeFiles files = NodeFiles.load(configFile);
        DurableFiles.createSecretDirectory(files.getDataDirectory());
        replaceInvitationKey(files, invitation);
        for (Map.Entry<Access, String> credential : invitation.credentials().entrySet()) {
            files.createProfile(invitation.getAsn(), credential.getValue())
                    .save(files.getProfileFile(credential.getKey()));
        }
        accessFile.commit();
        report.printReport(
                new JoinReport(
                        Asn.toLong(invitation.getAsn()),
                        configFile.toString(),
                        files.loadIdentity().getFingerprint()),
                String.join(
                        "\n",
                        "Created a standby of " + Asn.format(invitation.getAsn()) + " in " + directory + ". Next:",
                        "  1. Delete " + inputFile + " on both machines.",
                        "  2. Check the addresses in " + configFile + ", which is a copy of the other host's.",
                        "  3. hopproof node --config " + configFile,
                        "  4. Connect the routers to this host too."));
    }

    /** Lists this host's own key, so that the invitation works only once. */
    private static void replaceInvitationKey(NodeFiles files, Invitation invitation) throws IOException {
        List<NetworkOrigin> origins = invitation.key().listOrigins();
        Path keyFile = files.getHostFiles().getIdentityFile();
        if (!Files.exists(keyFile)) {
            Identity.generate().save(keyFile);
        } else if (!RecordSession.listReadable(files, files.loadIdentity(), origins)
                .isEmpty()) {
            return;
        }
        Identity hostKey = files.loadIdentity();
        Identity invited = invitation.key().deriveIdentity();
        try (RecordSession session = RecordSession.open(files, invited, origins)) {
            if (session.isDenied(invitation.getAsn())) {
                throw new IOException("the log does not accept the invitation: it was used or removed, or "
                        + Asn.format(invitation.getAsn()) + " was revoked; run 'hopproof standby add' again");
            }
            session.submitHandover(
                    origins, HostChanges.replaceHost(invited.getFingerprint(), new WriterKey(hostKey)), hostKey);
        }
    }

    @Command(name = "remove", description = "On a host that stays: removes another host, which then stops answering.")
    void removeStandby(
            @Mixin ConfigOption config,
            @Mixin NetworkOption network,
            @ArgGroup(multiplicity = "1") HostArgument host,
            @Mixin ReportOptions report)
            throws IOException {
        NodeFiles files = config.loadFiles();
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            NetworkState state = session.readRecord(origin.asn());
            Fingerprint removed = host.selectHost(state);
            String address = HostChanges.findAddress(state, removed);
            String name = Objects.requireNonNullElse(address, removed.toString());
            if (removed.equals(files.loadIdentity().getFingerprint())) {
                throw new BadInputException(name + " is this host; remove it on a host that stays");
            }
            // The removed host's limits end, which can need an epoch.
            session.submitChange(origin.asn(), HostChanges.removeHost(removed).withForce());
            report.printReport(
                    new ChangeReport(Asn.toLong(origin.asn()), address, removed, true, true),
                    "Removed the host " + name
                            + ".\nIts disk holds the network's keys: erase it, or rotate keys, credentials and tokens.");
        }
    }

    @Command(
            name = "import",
            description =
                    "On a stopped host of 0.4.0 or earlier whose import waits for the committer: imports this host's data.")
    void importData(@Mixin ConfigOption config, @Mixin NetworkOption network, @Mixin ReportOptions report)
            throws IOException {
        NodeFiles files = config.loadFiles();
        try (DataDirectoryLock ignoredCommandLock = files.lockCommands();
                DataDirectoryLock ignored = files.lockStoppedNode()) {
            List<NetworkOrigin> imports = files.selectNetworks(network.asnText).stream()
                    .filter(NetworkImport.class::isInstance)
                    .<NetworkOrigin>map(
                            origin -> ((NetworkImport) origin).withTakeover().withoutCache())
                    .toList();
            if (imports.isEmpty()) {
                throw new BadInputException(
                        files.getDataDirectory() + " holds no data of an earlier version to import");
            }
            List<String> warnings = new ArrayList<>();
            try (RecordSession session = RecordSession.openAsHost(files, files.loadIdentity(), imports)) {
                session.submitChanges(
                        imports.stream().map(NetworkOrigin::asn).toList(), RecordSession.NO_CHANGE.withTakeover());
                for (NetworkOrigin origin : imports) {
                    warnings.addAll(origin.listWarnings());
                    if (session.getView(origin.asn()).status() == StateStatus.COMMITMENT_LOST) {
                        String warning = "this host lacks the last policy of " + Asn.format(origin.asn())
                                + "; start the node, and run 'hopproof policy set' with all three lists";
                        warnings.add(warning);
                        report.printProgress("warning: " + warning);
                    }
                }
            }
            report.printReport(
                    new ImportReport(imports.size(), warnings),
                    "Imported " + imports.size() + " network(s). Start the node, check the customers with"
                            + " 'hopproof policy show', and remove any lost host with 'hopproof standby remove'.");
        }
    }
}
