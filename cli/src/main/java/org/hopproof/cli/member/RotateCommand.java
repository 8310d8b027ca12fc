package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.DurableFiles;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rotate} commands. They leave a request in the store, which the node records in the log. */
@Command(name = "rotate", description = "Replaces a network's keys or credentials. For the host key, see 'move'.")
public final class RotateCommand {
    private static final String ASN_DESCRIPTION = "The network, if the node runs several.";

    private record KeyReport(long asn, boolean isFinished, boolean replicated) {}

    private record CredentialReport(long asn, String profile, boolean isInEffect, boolean replicated) {}

    private record RevocationReport(long asn, boolean isInEffect, boolean replicated) {}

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
            SecretsRequest.Queued queued = store.addRequest(asn, SecretsRequest.rotateKeys(NetworkKeys.generate()));
            if (timeoutSeconds > 0) {
                report.printProgress("Waiting for the node to publish the new keys, which takes about 10 s...");
                NodeFiles.waitForRequest(
                        store, queued, secrets -> secrets.nextKeys() == null, Duration.ofSeconds(timeoutSeconds));
            }
            NodeFiles.Effect effect =
                    new NodeFiles.Effect(timeoutSeconds > 0, timeoutSeconds > 0 && store.isLastRequestReplicated(asn));
            effect.printWarning(report);
            report.printReport(
                    new KeyReport(Asn.toLong(asn), effect.isInEffect(), effect.isReplicated()),
                    Asn.format(asn)
                            + (timeoutSeconds > 0 ? " has new keys." : " will rotate its keys while the node runs.")
                            + " Earlier backups then no longer work: run 'hopproof backup'.");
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
            throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        Path file = outputFile == null ? files.getProfileFile(access) : outputFile;
        try (NodeStore store = files.openStore()) {
            int asn = NodeFiles.selectNetwork(store, asnText).asn();
            String credential = Credentials.generate();
            SecretsRequest.Queued queued = queueWithProfiles(
                    files, store, asn, SecretsRequest.replaceCredential(access, credential), Map.of(file, credential));
            NodeFiles.Effect effect =
                    files.waitForEffect(store, queued, secrets -> secrets.authenticate(credential) == access);
            effect.printWarning(report);
            report.printReport(
                    new CredentialReport(Asn.toLong(asn), file.toString(), effect.isInEffect(), effect.isReplicated()),
                    "Wrote the new credential of " + Asn.format(asn) + " to " + file + effect.describe());
        }
    }

    /**
     * Queues {@code request} and replaces the profiles of {@code credentialByFile}. They are written before the request
     * and renamed after it, so that a failed write leaves the old credentials in effect and in their profiles.
     */
    private static SecretsRequest.Queued queueWithProfiles(
            NodeFiles files, NodeStore store, int asn, SecretsRequest request, Map<Path, String> credentialByFile)
            throws IOException {
        try {
            for (Map.Entry<Path, String> entry : credentialByFile.entrySet()) {
                Path file = entry.getKey();
                if (Files.exists(file) && ClientProfile.load(file).asn() != asn) {
                    throw new BadInputException(
                            file + " is the profile of another network; name another with --output");
                }
                files.createProfile(asn, entry.getValue()).save(getStagedFile(file));
            }
            SecretsRequest.Queued queued = store.addRequest(asn, request);
            for (Path file : credentialByFile.keySet()) {
                Files.move(getStagedFile(file), file, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncPath(
                        Objects.requireNonNull(file.toAbsolutePath().getParent()));
            }
            return queued;
        } finally {
            for (Path file : credentialByFile.keySet()) {
                Files.deleteIfExists(getStagedFile(file));
            }
        }
    }

    private static Path getStagedFile(Path file) {
        return file.resolveSibling(
                "." + file.getFileName() + "." + ProcessHandle.current().pid() + ".tmp");
    }

    @Command(
            name = "all",
            description = "For a node whose status is secrets_outdated, if no newer backup exists. Replaces both"
                    + " credentials and the token key, removes all standbys, and sets guess_limit to 0.")
    void rotateAll(
            @Mixin ConfigOption config,
            @Option(names = "--as", paramLabel = "ASN", description = ASN_DESCRIPTION) @Nullable String asnText,
            @Option(
                            names = "--output",
                            paramLabel = "DIR",
                            description = "Where to write the two profiles. Default: where 'init' wrote them.")
                    @Nullable
                    Path outputDirectory,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        try (NodeStore store = files.openStore()) {
            StoredNetwork network = NodeFiles.selectNetwork(store, asnText);
            int asn = network.asn();
            boolean isRunning = files.isNodeRunning();
            OptionalLong loggedSequence = isRunning ? OptionalLong.empty() : files.readLoggedSequence(network);
            if (!isRunning && loggedSequence.isEmpty()) {
                report.printProgress(
                        "warning: the log cannot be read, so this rotation applies only if the node's secrets"
                                + " are current. If 'hopproof status' says that they are outdated, run this command again.");
            }
            String routerCredential = Credentials.generate();
            String operatorCredential = Credentials.generate();
            SecretsRequest.Queued queued = queueWithProfiles(
                    files,
                    store,
                    asn,
                    loggedSequence.isEmpty()
                            ? SecretsRequest.revokeAll(routerCredential, operatorCredential)
                            : SecretsRequest.revokeAll(
                                    routerCredential, operatorCredential, loggedSequence.getAsLong()),
                    Map.of(
                            selectOutputFile(files.getProfileFile(Access.ROUTER), outputDirectory), routerCredential,
                            selectOutputFile(files.getProfileFile(Access.OPERATOR), outputDirectory),
                                    operatorCredential));
            NodeFiles.Effect effect = files.waitForEffect(
                    store, queued, secrets -> secrets.authenticate(operatorCredential) == Access.OPERATOR);
            effect.printWarning(report);
            report.printReport(
                    new RevocationReport(Asn.toLong(asn), effect.isInEffect(), effect.isReplicated()),
                    "Replaced the credentials and the token key of " + Asn.format(asn)
                            + effect.describe()
                            + "\nBefore that, repeat any 'budget block', give the routers the new profile and the output of"
                            + " 'tokens export', and set your limits with 'budget set'.");
        }
    }

    private static Path selectOutputFile(Path defaultFile, @Nullable Path outputDirectory) {
        return outputDirectory == null ? defaultFile : outputDirectory.resolve(defaultFile.getFileName());
    }
}
