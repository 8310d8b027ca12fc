package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.gateway.client.ClientProfile;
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

    @Mixin
    private ConfigOption config;

    @Option(names = "--as", paramLabel = "ASN", description = "Takes over only this network, and keeps the host key.")
    private @Nullable String asnText;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        NodeFiles files = config.loadFiles();
        try (NodeStore store = files.openStore();
                DataDirectoryLock ignored = DataDirectoryLock.acquire(files.getDataDirectory())) {
            List<StoredNetwork> networks =
                    asnText == null ? store.loadNetworks() : List.of(NodeFiles.selectNetwork(store, asnText));
            if (asnText == null) {
                if (Files.exists(files.getHostKeyFile())) {
                    MoveFile.saveKey(files.getDataDirectory(), Identity.load(files.getHostKeyFile()), networks);
                }
                // With the old host's key, both hosts would answer, each from its own budget.
                Identity.generate().save(files.getHostKeyFile());
                Files.deleteIfExists(files.config().resolvePath(RejoinFile.FILE_NAME));
            }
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
