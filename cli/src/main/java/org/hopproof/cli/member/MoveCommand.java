package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code move} command. */
@Command(
        name = "move",
        description = "Makes a stopped node take its networks over from another host at its next start. Without --as it"
                + " also replaces the host key, so it rotates that key too.")
public final class MoveCommand implements Callable<Integer> {
    private record Report(int networkCount, Fingerprint hostFingerprint) {}

    /** See {@link NodeFiles#readDirectory}. */
    @FunctionalInterface
    interface DirectoryReader {
        @Nullable
        Directory readDirectory(NodeFiles files, Identity identity, List<StoredNetwork> networks)
                throws IOException, InterruptedException;
    }

    @Mixin
    private ConfigOption config;

    @Option(names = "--as", paramLabel = "ASN", description = "Takes over only this network, and keeps the host key.")
    private @Nullable String asnText;

    @Mixin
    private ReportOptions report;

    private final DirectoryReader directoryReader;

    public MoveCommand() {
        this(NodeFiles::readDirectory);
    }

    MoveCommand(DirectoryReader directoryReader) {
        this.directoryReader = directoryReader;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        try (NodeStore store = files.openStore();
                DataDirectoryLock ignored = DataDirectoryLock.acquire(files.getDataDirectory())) {
            List<StoredNetwork> networks =
                    asnText == null ? replaceHostKey(files, store) : List.of(NodeFiles.selectNetwork(store, asnText));
            // Last, so that a crash leaves no move under the old key.
            store.setMoveRequested(networks.stream().map(StoredNetwork::asn).toList(), true);
            updateProfiles(files);
            Fingerprint fingerprint = files.loadFingerprint();
            report.printReport(
                    new Report(networks.size(), fingerprint),
                    "Start the node to take over " + networks.size()
                            + " network(s); their other hosts then stop answering. Add any standbys again."
                            + "\nCopies of the profiles need this node's addresses and host_fingerprint = \""
                            + fingerprint + "\".");
        }
        return ExitCode.OK;
    }

    /** Returns the networks that move to the new key. */
    private List<StoredNetwork> replaceHostKey(NodeFiles files, NodeStore store)
            throws IOException, InterruptedException {
        Identity replacedIdentity = loadIntactIdentity(files);
        Identity identity = Identity.generate();
        List<StoredNetwork> networks = store.loadNetworks();
        if (networks.size() > 1) {
            Directory directory = directoryReader.readDirectory(files, identity, networks);
            if (directory == null) {
                throw new IOException("cannot read the log, which shows whether any of this node's " + networks.size()
                        + " networks has left for another host; nothing has changed, so repeat the command later");
            }
            networks = omitDeparted(
                    networks,
                    directory,
                    findOwnKey(files, replacedIdentity, directory, networks),
                    store.loadMoveRequests());
        }
        if (replacedIdentity != null) {
            MoveFile.saveKey(files.getDataDirectory(), replacedIdentity, networks);
        }
        // With the old host's key, both hosts would answer, each from its own budget.
        identity.save(files.getHostKeyFile());
        Files.deleteIfExists(files.config().resolvePath(RejoinFile.FILE_NAME));
        return networks;
    }

    /** Returns null if the host key is missing or damaged, which a move repairs. */
    private @Nullable Identity loadIntactIdentity(NodeFiles files) throws IOException {
        try {
            return Files.exists(files.getHostKeyFile()) ? Identity.load(files.getHostKeyFile()) : null;
        } catch (BadInputException e) {
            report.printProgress("warning: " + e.getMessage() + "; the node cannot fetch its standbys' last changes");
            return null;
        }
    }

    /**
     * Returns the key under which the log binds this host to any of {@code networks}, or null. The profiles still name it
     * if the key file is damaged, or if a move was interrupted after it had replaced that file.
     */
    private static @Nullable Fingerprint findOwnKey(
            NodeFiles files, @Nullable Identity identity, Directory directory, List<StoredNetwork> networks)
            throws IOException {
        List<Fingerprint> candidates = new ArrayList<>();
        if (identity != null) {
            candidates.add(identity.getFingerprint());
        }
        for (Access access : Access.values()) {
            if (Files.exists(files.getProfileFile(access))) {
                candidates.add(ClientProfile.load(files.getProfileFile(access)).hostFingerprint());
            }
        }
        return candidates.stream()
                .filter(key -> networks.stream().anyMatch(network -> isHostedBy(directory, network.asn(), key)))
                .findFirst()
                .orElse(null);
    }

    private static boolean isHostedBy(Directory directory, int asn, Fingerprint host) {
        int index = directory.findIndex(asn);
        return index >= 0 && directory.isHostedBy(index, directory.findHostIndex(host));
    }

    /** A host that runs or is about to run some networks leaves alone those of other hosts, and those whose hosts a revocation has erased. Any other host takes all. */
    private List<StoredNetwork> omitDeparted(
            List<StoredNetwork> networks, Directory directory, @Nullable Fingerprint ownKey, Set<Integer> movingAsns) {
        if (ownKey == null && movingAsns.isEmpty()) {
            return networks;
        }
        List<StoredNetwork> selected = new ArrayList<>();
        for (StoredNetwork network : networks) {
            int asn = network.asn();
            int index = directory.findIndex(asn);
            if (movingAsns.contains(asn)
                    || index < 0
                    || (directory.getCommitterIndex(index) < 0 && directory.getLastEpoch(index) == 0)
                    || (ownKey != null && isHostedBy(directory, asn, ownKey))) {
                selected.add(network);
            } else {
                report.printProgress(Asn.format(asn)
                        + (directory.getCommitterIndex(index) < 0
                                ? " was revoked, and may have another host"
                                : " stays on its other host")
                        + "; 'hopproof move --as " + Asn.toLong(asn) + "' takes it over.");
            }
        }
        return selected;
    }

    private void updateProfiles(NodeFiles files) throws IOException {
        for (Access access : Access.values()) {
            Path file = files.getProfileFile(access);
            if (Files.exists(file)) {
                ClientProfile profile = ClientProfile.load(file);
                files.createProfile(profile.asn(), profile.credential()).save(file);
                report.printProgress("Updated " + file);
            }
        }
    }
}
