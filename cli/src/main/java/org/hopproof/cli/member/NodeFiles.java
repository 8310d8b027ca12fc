package org.hopproof.cli.member;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Address;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.migration.OldHost;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateCache;
import org.hopproof.prover.state.StateCipher;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.DataDirectoryLock;
import org.jspecify.annotations.Nullable;

/** The files of a node on this machine, found through its configuration. */
record NodeFiles(NodeConfig config) {
    static final String CONFIG_NAME = "node.toml";

    static NodeFiles load(Path configFile) throws IOException {
        return new NodeFiles(NodeConfig.load(configFile));
    }

    /** Rejects a {@code directory} that holds any file of a node. */
    static void checkUnused(Path directory) {
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new BadInputException("--directory " + directory + " is not a directory");
        }
        Path dataDirectory = Path.of(new NodeConfig().dataDirectory);
        for (Path name : List.of(
                Path.of(CONFIG_NAME),
                Path.of(HostFiles.ADMISSION_FILE_NAME),
                Path.of(HostFiles.IDENTITY_FILE_NAME),
                Path.of(AccessFile.FILE_NAME),
                Path.of(AccessFile.RECOVERY_KEY_NAME),
                Path.of(getProfileName(Access.ROUTER)),
                Path.of(getProfileName(Access.OPERATOR)),
                dataDirectory.resolve(HostFiles.IDENTITY_FILE_NAME),
                dataDirectory.resolve(StateCache.FILE_NAME),
                dataDirectory.resolve(OldHost.STORE_NAME))) {
            if (Files.exists(directory.resolve(name))) {
                throw new BadInputException(directory.resolve(name) + " already exists; choose another --directory");
            }
        }
    }

    HostFiles getHostFiles() {
        return config.resolveFiles();
    }

    Path getDataDirectory() {
        return getHostFiles().dataDirectory();
    }

    Path getFederationFile() {
        return config.resolvePath(config.federationFile);
    }

    /** Returns the default file for the recovery key of the network of {@code --as}, or of all if that is null. */
    Path getRecoveryKeyFile(@Nullable String asnText) {
        return asnText == null
                ? getRecoveryKeyFile()
                : getHostFiles().keyDirectory().resolve(AccessFile.getRecoveryKeyName(Asn.parse(asnText)));
    }

    Path getRecoveryKeyFile() {
        return getHostFiles().keyDirectory().resolve(AccessFile.RECOVERY_KEY_NAME);
    }

    /** Returns the recovery keys that are on this machine under their default names. */
    List<Path> listRecoveryKeyFiles() throws IOException {
        Path directory = getHostFiles().keyDirectory();
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(file -> String.valueOf(file.getFileName()).matches("recovery(-[0-9]+)?\\.key"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns where {@code init} writes the profile with {@code access}. */
    Path getProfileFile(Access access) {
        return config.resolvePath(getProfileName(access));
    }

    private static String getProfileName(Access access) {
        return Labels.format(access) + ".toml";
    }

    /** Returns the files that a backup holds beside the configuration and the keys, by the name of their role. */
    Map<String, Path> mapSettingFiles() {
        return Map.of(
                "federation", getFederationFile(),
                "admission", getHostFiles().getAdmissionFile(),
                "router", getProfileFile(Access.ROUTER),
                "operator", getProfileFile(Access.OPERATOR));
    }

    Identity loadIdentity() throws IOException {
        return getHostFiles().readIdentity();
    }

    /** Waits for the other commands, which share the pending files. Take it before {@link #lockStoppedNode}. */
    DataDirectoryLock lockCommands() throws IOException {
        DurableFiles.createSecretDirectory(getDataDirectory());
        return DataDirectoryLock.acquireCommandLock(getDataDirectory());
    }

    /** Raises {@link BadInputException} while the node runs. */
    DataDirectoryLock lockStoppedNode() throws IOException {
        return DataDirectoryLock.acquireNow(getDataDirectory());
    }

    /** Returns the network of {@code --as}, or all if that is null. */
    List<NetworkOrigin> selectNetworks(Fingerprint host, @Nullable String asnText) throws IOException {
        List<NetworkOrigin> origins = getHostFiles().loadOrigins(host, config.budget);
        if (asnText == null) {
            return origins;
        }
        int asn = Asn.parse(asnText);
        return List.of(origins.stream()
                .filter(origin -> origin.asn() == asn)
                .findFirst()
                .orElseThrow(() -> new BadInputException("this node does not run " + Asn.format(asn))));
    }

    List<NetworkOrigin> selectNetworks(@Nullable String asnText) throws IOException {
        return selectNetworks(loadIdentity().getFingerprint(), asnText);
    }

    /** Returns the network of {@code --as}, which may be omitted if the node runs only one. */
    NetworkOrigin selectNetwork(@Nullable String asnText) throws IOException {
        List<NetworkOrigin> origins = selectNetworks(asnText);
        if (origins.size() != 1) {
            throw new BadInputException("this node runs " + origins.size() + " networks; select one with --as");
        }
        return origins.get(0);
    }

    /** Returns by ASN the record of each of {@code origins} that {@code ciphertexts} has and {@code host} can decrypt. */
    Map<Integer, NetworkState> decryptRecords(
            Identity host, List<NetworkOrigin> origins, Map<Integer, byte[]> ciphertexts) throws IOException {
        byte[] federationKey = Federation.load(getFederationFile()).publicKey();
        List<WriterKey> keys = List.of(new WriterKey(host));
        Map<Integer, NetworkState> records = new ConcurrentHashMap<>();
        origins.parallelStream()
                .filter(origin -> ciphertexts.containsKey(origin.asn()) && !origin.supersedesCache())
                .forEach(origin -> {
                    try {
                        records.put(
                                origin.asn(),
                                new StateCipher(federationKey, origin.asn(), origin.getPresharedKey())
                                        .decrypt(requireNonNull(ciphertexts.get(origin.asn())), keys));
                    } catch (IOException e) {
                        // It is from before a move, and the node ignores it too.
                    }
                });
        return records;
    }

    /** Returns a profile with this node's addresses and host key. */
    ClientProfile createProfile(int asn, String credential) throws IOException {
        return new ClientProfile(
                asn,
                getClientAddress(config.streamListen),
                getClientAddress(config.http.listen()),
                loadIdentity().getFingerprint(),
                credential);
    }

    /** Rewrites the profile in {@code file} for this node's addresses and host key. */
    void updateProfile(Path file) throws IOException {
        ClientProfile profile = ClientProfile.load(file);
        createProfile(profile.asn(), profile.credential()).save(file);
    }

    private Address getClientAddress(Address listen) {
        if (!isWildcard(listen)) {
            return listen;
        }
        return new Address(config.peerAddress == null ? "127.0.0.1" : config.peerAddress.host(), listen.port());
    }

    static boolean isWildcard(Address address) {
        return address.host().matches("[0.:]+");
    }
}
