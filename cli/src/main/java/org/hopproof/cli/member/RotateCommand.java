package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.node.store.Access;
import org.hopproof.node.store.Credentials;
import org.hopproof.node.store.NodeStore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rotate} commands. They write to the store, which a running node reloads. */
@Command(
        name = "rotate",
        description = "Replaces a network's keys or one of its credentials. For the host key, see 'move'.")
public final class RotateCommand {
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final String ASN_DESCRIPTION = "The network, if the node runs several.";

    private record KeyReport(long asn, boolean isFinished) {}

    private record CredentialReport(long asn, String profile) {}

    @Command(
            name = "keys",
            description =
                    "Replaces the signing and agreement keys. The running node publishes them, then commits a new epoch.")
    void rotateKeys(
            @Mixin ConfigOption config,
            @Option(names = "--as", paramLabel = "ASN", description = ASN_DESCRIPTION) @Nullable String asnText,
            @Option(
                            names = "--timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "60",
                            description = "How long to wait for the node; 0 does not wait. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        if (timeoutSeconds < 0) {
            throw new BadInputException("--timeout " + timeoutSeconds + " is negative");
        }
        try (NodeStore store = config.loadFiles().openStore()) {
            int asn = NodeFiles.selectNetwork(store, asnText).asn();
            store.requestKeyRotation(asn, NetworkKeys.generate());
            if (timeoutSeconds > 0) {
                report.printProgress("Waiting for the node to publish the new keys, which takes about 10 s...");
                waitForRotation(store, asn, Duration.ofSeconds(timeoutSeconds));
            }
            report.printReport(
                    new KeyReport(Asn.toLong(asn), timeoutSeconds > 0),
                    Asn.format(asn)
                            + (timeoutSeconds > 0 ? " has new keys." : " will rotate its keys while the node runs.")
                            + " Earlier backups no longer work: run 'hopproof backup'.");
        }
    }

    private static void waitForRotation(NodeStore store, int asn, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (NodeFiles.selectNetwork(store, Asn.format(asn)).nextKeys() != null) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException(
                        "the rotation did not finish in " + timeout.toSeconds()
                                + " s. It stays requested, and finishes once the node runs and reaches the log; run 'hopproof backup' now");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    @Command(
            name = "credential",
            description =
                    "Replaces a credential and writes its profile. Within seconds the node rejects the old one and closes its connections.")
    void rotateCredential(
            @Parameters(paramLabel = "router|operator", description = "The credential to replace.") Access access,
            @Mixin ConfigOption config,
            @Option(names = "--as", paramLabel = "ASN", description = ASN_DESCRIPTION) @Nullable String asnText,
            @Option(
                            names = "--output",
                            paramLabel = "FILE",
                            description = "The profile to write. Default: the one that 'init' wrote.")
                    @Nullable
                    Path outputFile,
            @Mixin ReportOptions report)
            throws IOException {
        NodeFiles files = config.loadFiles();
        Path file = outputFile == null ? files.getProfileFile(access) : outputFile;
        try (NodeStore store = files.openStore()) {
            int asn = NodeFiles.selectNetwork(store, asnText).asn();
            if (Files.exists(file) && ClientProfile.load(file).asn() != asn) {
                throw new BadInputException(
                        file + " is the profile of another network; name another file with --output");
            }
            String credential = Credentials.generate();
            // The profile is written first, so that an unwritable file leaves the old credential in effect.
            files.createProfile(asn, credential).save(file);
            store.saveCredential(asn, access, credential);
            report.printReport(
                    new CredentialReport(Asn.toLong(asn), file.toString()),
                    "Wrote the new credential of " + Asn.format(asn) + " to " + file
                            + ". Earlier backups hold the old one.");
        }
    }
}
