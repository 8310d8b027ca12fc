package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.replication.AdmissionFile;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** The files of a node on this machine, found through its configuration. */
record NodeFiles(NodeConfig config) {
    static final String CONFIG_NAME = "node.toml";
    static final String ADMISSION_NAME = AdmissionFile.FILE_NAME;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final long POLL_INTERVAL_MILLIS = 100;

    static NodeFiles load(Path configFile) throws IOException {
        return new NodeFiles(NodeConfig.load(configFile));
    }

    Path getDataDirectory() {
        return config.resolvePath(config.dataDirectory);
    }

    /** Rejects a {@code directory} that holds any file of a node. */
    static void checkUnused(Path directory, NodeConfig config) {
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new BadInputException("--directory " + directory + " is not a directory");
        }
        NodeFiles files = new NodeFiles(config);
        for (Path name : List.of(
                Path.of(CONFIG_NAME),
                Path.of(ADMISSION_NAME),
                Path.of(RejoinFile.FILE_NAME),
                files.getHostKeyFile(),
                files.getDataDirectory().resolve(NodeStore.FILE_NAME),
                files.getProfileFile(Access.ROUTER),
                files.getProfileFile(Access.OPERATOR))) {
            if (Files.exists(directory.resolve(name))) {
                throw new BadInputException(directory.resolve(name) + " already exists; choose another --directory");
            }
        }
    }

    Path getFederationFile() {
        return config.resolvePath(config.federationFile);
    }

    Path getLedgerDirectory() {
        return getDataDirectory().resolve(ProverGroup.LEDGER_DIRECTORY);
    }

    /** Returns the files that a backup holds beside the configuration, by the name of their role. */
    Map<String, Path> mapSettingFiles() {
        return Map.of(
                "federation", getFederationFile(),
                "router", getProfileFile(Access.ROUTER),
                "operator", getProfileFile(Access.OPERATOR));
    }

    /** See {@link MoveFile}. */
    Path getReplacedKeyFile() {
        return getDataDirectory().resolve(MoveFile.FILE_NAME);
    }

    Fingerprint loadFingerprint() throws IOException {
        return Identity.load(getHostKeyFile()).getFingerprint();
    }

    /** What has become of a request. One that waits for the node's start counts as not replicated. */
    record Effect(boolean isInEffect, boolean isReplicated) {
        /** Ends the sentence that reports the change. */
        String describe() {
            return (isInEffect ? "." : "; this takes effect when the node starts.")
                    + " Earlier backups are then outdated: run 'hopproof backup'.";
        }

        void printWarning(ReportOptions report) {
            if (isInEffect && !isReplicated) {
                report.printProgress("warning: the change is in effect, but not replicated: another host of the network"
                        + " has not confirmed it. Bring that host back, or run 'hopproof backup'.");
            }
        }
    }

    /**
     * Leaves {@code request} for the node. If that runs, it waits until the log holds the change, with any new epoch and
     * without any removed host.
     *
     * @param isApplied whether secrets show the change
     */
    Effect submitRequest(NodeStore store, int asn, SecretsRequest request, Predicate<NetworkSecrets> isApplied)
            throws IOException, InterruptedException {
        return waitForEffect(store, store.addRequest(asn, request), isApplied);
    }

    /** Like {@link #submitRequest}, for a request that is in the store. */
    Effect waitForEffect(NodeStore store, SecretsRequest.Queued queued, Predicate<NetworkSecrets> isApplied)
            throws IOException, InterruptedException {
        if (!isNodeRunning()) {
            return new Effect(false, false);
        }
        if (!isApplied.test(waitForRequest(store, queued, secrets -> true, REQUEST_TIMEOUT))) {
            throw new IOException("a change on another host of the network replaced this one; run the command again");
        }
        return new Effect(true, store.isLastRequestReplicated(queued.asn()));
    }

    boolean isNodeRunning() throws IOException {
        return DataDirectoryLock.isLocked(getDataDirectory());
    }

    /** Returns the log's security sequence number of {@code network}; empty if the log cannot be read or lacks it. */
    OptionalLong readLoggedSequence(StoredNetwork network) throws IOException, InterruptedException {
        Directory directory = readDirectory(Identity.load(getHostKeyFile()), List.of(network));
        int index = directory == null ? -1 : directory.findIndex(network.asn());
        return directory == null || index < 0
                ? OptionalLong.empty()
                : OptionalLong.of(directory.getSecuritySequence(index));
    }

    /** Returns the log's present directory, or null if the keys of {@code networks} cannot read it. */
    @Nullable
    Directory readDirectory(Identity identity, List<StoredNetwork> networks) throws IOException, InterruptedException {
        try (LogClient log = RemoteLogClient.createForHost(
                Federation.load(getFederationFile()),
                identity,
                networks.stream().collect(Collectors.toMap(StoredNetwork::asn, StoredNetwork::keys)),
                Environment.SYSTEM)) {
            return log.sync().get();
        } catch (ExecutionException e) {
            return null;
        }
    }

    /** Returns the secrets once the node has finished {@code queued} and they meet {@code condition}. */
    static NetworkSecrets waitForRequest(
            NodeStore store, SecretsRequest.Queued queued, Predicate<NetworkSecrets> condition, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (store.hasRequest(queued)
                || !condition.test(store.loadNetwork(queued.asn()).secrets())) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("the node did not finish the change in " + timeout.toSeconds()
                        + " s. It stays requested, and takes effect once the node is admitted and reaches the log");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return store.loadNetwork(queued.asn()).secrets();
    }

    Path getHostKeyFile() {
        return getDataDirectory().resolve(NodeConfig.IDENTITY_FILE_NAME);
    }

    /** Returns where {@code init} writes the profile with {@code access}. */
    Path getProfileFile(Access access) {
        return config.resolvePath(access.name().toLowerCase(Locale.ROOT) + ".toml");
    }

    NodeStore openStore() throws IOException {
        return NodeStore.open(getDataDirectory());
    }

    /** Returns a profile with this node's addresses and host key. */
    ClientProfile createProfile(int asn, String credential) throws IOException {
        return new ClientProfile(
                asn,
                getClientAddress(config.streamListen),
                getClientAddress(config.http.listen()),
                loadFingerprint(),
                credential);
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

    /** Returns the network of {@code --as}, which may be omitted if the store holds only one. */
    static StoredNetwork selectNetwork(NodeStore store, @Nullable String asnText) throws IOException {
        List<StoredNetwork> networks = store.loadNetworks();
        if (asnText == null) {
            if (networks.size() != 1) {
                throw new BadInputException("this node runs " + networks.size() + " networks; select one with --as");
            }
            return networks.get(0);
        }
        int asn = Asn.parse(asnText);
        return networks.stream()
                .filter(network -> network.asn() == asn)
                .findFirst()
                .orElseThrow(() -> new BadInputException("this node does not run " + Asn.format(asn)));
    }
}
