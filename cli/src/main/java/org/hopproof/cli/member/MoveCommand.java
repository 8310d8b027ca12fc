package org.hopproof.cli.member;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.store.DataDirectoryLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code move} command. */
@Command(
        name = "move",
        description =
                "Makes a stopped node the only host of its networks. Without --as it also replaces the host key, so"
                        + " it rotates that key too.")
public final class MoveCommand implements Callable<Integer> {
    private record Report(int networkCount, Fingerprint hostFingerprint) {}

    @Mixin
    private ConfigOption config;

    @Option(
            names = "--as",
            paramLabel = "ASN",
            description = "Takes over only this network, and keeps a host key that is in use.")
    private @Nullable String asnText;

    @Mixin
    private ReportOptions report;

    @Mixin
    private RecoveryKeyOption recoveryKey;

    @Override
    public Integer call() throws IOException {
        NodeFiles files = config.loadFiles();
        HostMove move = new HostMove(
                files,
                recoveryKey.listMoveKeys(files, asnText).stream()
                        .map(RecoveryKey::of)
                        .toList(),
                report);
        try (DataDirectoryLock ignoredCommandLock = files.lockCommands();
                DataDirectoryLock ignored = files.lockStoppedNode()) {
            int networkCount = 1;
            // Another machine may have a removed key.
            List<NetworkOrigin> selected = asnText == null ? List.of() : files.selectNetworks(asnText);
            if (asnText == null || move.isKeyRemoved()) {
                networkCount = move.replaceHostKey();
            } else {
                move.moveNetworks(selected);
            }
            move.updateProfiles();
            Fingerprint fingerprint = files.loadIdentity().getFingerprint();
            report.printReport(
                    new Report(networkCount, fingerprint),
                    "This is now the only host of " + networkCount
                            + " network(s), and the others stop answering. Start the node, and add any standbys again."
                            + "\nCopies of the profiles need this node's addresses and host_fingerprint = \""
                            + fingerprint + "\".");
        }
        return ExitCode.OK;
    }
}
