package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.WriterKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code recovery-key} commands. */
@Command(
        name = "recovery-key",
        description = "Manages the key that restores a network after the loss of all its hosts.")
public final class RecoveryKeyCommand {
    private record Report(String output, int networkCount, Fingerprint fingerprint) {}

    @Command(name = "create", description = "Writes a new recovery key. The previous one stops working.")
    void createKey(
            @Mixin ConfigOption config,
            @Option(
                            names = "--as",
                            paramLabel = "ASN",
                            description = "Only for this network. Default: all of the node.")
                    @Nullable
                    String asnText,
            @Option(
                            names = "--output",
                            paramLabel = "FILE",
                            description = "The file to write. Default: " + AccessFile.RECOVERY_KEY_NAME
                                    + " beside the configuration, or with --as recovery-ASN.key.")
                    @Nullable
                    Path outputFile,
            @Mixin ReportOptions report)
            throws IOException {
        NodeFiles files = config.loadFiles();
        PendingFile file = PendingFile.ofOutput(outputFile == null ? files.getRecoveryKeyFile(asnText) : outputFile);
        checkAbsent(file.target());
        List<NetworkOrigin> origins = files.selectNetworks(asnText);
        try (RecordSession session = RecordSession.openForNode(files, origins)) {
            // The command for which this one has waited may have written it.
            checkAbsent(file.target());
            List<NetworkOrigin> hosted = origins.stream()
                    .filter(origin -> !session.isDenied(origin.asn()))
                    .toList();
            // If the host runs none, the write fails with the cause.
            List<NetworkOrigin> selected = hosted.isEmpty() ? origins : hosted;
            AccessFile key = AccessFile.generateKey(selected);
            WriterKey writer = new WriterKey(key.deriveIdentity());
            key.save(file.getPath());
            session.submitChanges(
                    selected.stream().map(NetworkOrigin::asn).toList(), HostChanges.setRecoveryKey(writer));
            file.commit();
            removeEndedKeys(files, selected, file.target(), report);
            report.printReport(
                    new Report(file.target().toString(), selected.size(), writer.getFingerprint()),
                    "Wrote the recovery key of " + selected.size() + " network(s) to " + file.target()
                            + ". Move it off this machine: it is not encrypted, and gives full control."
                            + "\nEarlier recovery keys no longer work, also those inside backups.");
        }
    }

    private static void checkAbsent(Path file) {
        if (Files.exists(file)) {
            throw new BadInputException(file + " already exists; move it away, or name another --output");
        }
    }

    /** An ended key beside the configuration would pass for the current one. A file of several networks keeps the others. */
    private static void removeEndedKeys(
            NodeFiles files, List<NetworkOrigin> origins, Path newFile, ReportOptions report) throws IOException {
        Set<Long> asns =
                origins.stream().map(origin -> Asn.toLong(origin.asn())).collect(Collectors.toSet());
        List<Path> candidates = new ArrayList<>(List.of(files.getRecoveryKeyFile()));
        asns.forEach(asn -> candidates.add(files.getRecoveryKeyFile(asn.toString())));
        for (Path file : candidates) {
            if (!Files.exists(file) || Files.isSameFile(file, newFile)) {
                continue;
            }
            AccessFile earlier = RecoveryKey.loadFile(file);
            List<AccessFile.Network> kept = earlier.networks().stream()
                    .filter(entry -> !asns.contains(entry.asn()))
                    .toList();
            if (kept.isEmpty()) {
                Files.delete(file);
                report.printProgress("Deleted " + file + ", which no longer works.");
            } else {
                new AccessFile(earlier.version(), earlier.keySeed(), kept).save(file);
            }
        }
    }
}
