package org.hopproof.cli.member;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.ApiException;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.migration.NetworkImport;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rotate} commands. Each is one write to the log, whether or not the node runs. */
@Command(name = "rotate", description = "Replaces a network's keys or credentials. For the host key, see 'move'.")
public final class RotateCommand {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(25);

    private record KeyReport(long asn, boolean isFinished, boolean replicated) {}

    private record CredentialReport(long asn, String profile, boolean isInEffect, boolean replicated) {}

    private record RevocationReport(long asn, boolean isInEffect, boolean replicated) {}

    @Command(
            name = "keys",
            description = "Replaces the signing and agreement keys. A running host commits a new epoch 10 s later.")
    void rotateKeys(
            @Mixin ConfigOption config,
            @Mixin NetworkOption network,
            @Option(
                            names = "--timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "60",
                            description =
                                    "How long to wait for that epoch while the node runs; 0 does not wait. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        if (timeoutSeconds < 0) {
            throw new BadInputException("--timeout " + timeoutSeconds + " is negative");
        }
        NodeFiles files = config.loadFiles();
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        int asn = origin.asn();
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            NetworkKeys keys = NetworkKeys.generate();
            session.submitChange(asn, AccessChanges.rotateKeys(keys));
            updateAdmission(files, keys.createAdmission(asn));
            if (timeoutSeconds > 0 && session.isNodeRunning()) {
                report.printProgress("Waiting for the epoch under the new keys, which takes about 10 s...");
                waitForEpoch(session, asn, Duration.ofSeconds(timeoutSeconds));
            }
            boolean isFinished = !isEpochDue(session, asn);
            report.printReport(
                    new KeyReport(Asn.toLong(asn), isFinished, true),
                    Asn.format(asn) + " has new keys."
                            + (isFinished ? "" : " A running host commits an epoch under them after about 10 s."));
        }
    }

    /** The file is sent again after a revocation, and must not bring retired keys back. */
    private static void updateAdmission(NodeFiles files, Admission admission) throws IOException {
        Path file = files.getHostFiles().getAdmissionFile();
        if (Files.exists(file) && Admission.load(file).asn() == admission.asn()) {
            try {
                admission.save(file);
            } catch (IOException e) {
                throw new IOException(
                        "the new keys are in effect, but " + file + " still has the replaced ones (" + e.getMessage()
                                + "); the node rewrites it at its next start",
                        e);
            }
        }
    }

    private static boolean isEpochDue(RecordSession session, int asn) {
        NetworkState state = session.findRecord(asn);
        return state == null || (state.hasPolicy() && state.getKeys().getIsEpochDue());
    }

    private static void waitForEpoch(RecordSession session, int asn, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (isEpochDue(session, asn)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("the new keys are in effect, but no host has committed an epoch under them in "
                        + timeout.toSeconds() + " s; check 'hopproof status'");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            session.syncRecords();
        }
    }

    @Command(
            name = "credential",
            description =
                    "Replaces a credential and writes its profile. Within seconds the node rejects the old one and closes its connections.")
    void rotateCredential(
            @Parameters(paramLabel = "router|operator", description = "The credential to replace.") Access access,
            @Mixin ConfigOption config,
            @Mixin NetworkOption network,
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
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            String credential = Credentials.generate();
            replaceCredentials(
                    files,
                    session,
                    origin.asn(),
                    AccessChanges.replaceCredential(access, credential),
                    Map.of(file, credential));
        }
        report.printReport(
                new CredentialReport(Asn.toLong(origin.asn()), file.toString(), true, true),
                "Wrote the new credential of " + Asn.format(origin.asn()) + " to " + file + ".");
    }

    /** Submits {@code change}, and replaces the profiles of {@code credentialByFile} once the log has acknowledged it. */
    private static void replaceCredentials(
            NodeFiles files, RecordSession session, int asn, Change change, Map<Path, String> credentialByFile)
            throws IOException, InterruptedException {
        for (Path file : credentialByFile.keySet()) {
            if (Files.exists(file) && ClientProfile.load(file).asn() != asn) {
                throw new BadInputException(file + " is the profile of another network; name another with --output");
            }
        }
        for (Map.Entry<Path, String> entry : credentialByFile.entrySet()) {
            files.createProfile(asn, entry.getValue())
                    .save(PendingFile.ofOutput(entry.getKey()).getPath());
        }
        session.submitWithFiles(
                asn,
                change,
                credentialByFile.keySet().stream().map(PendingFile::new).toList());
        if (session.isNodeRunning()) {
            waitForAcceptance(files.createProfile(
                    asn, credentialByFile.values().iterator().next()));
        }
    }

    /** The node learns of the change with its next sync, and a script may use the new profile at once. */
    private static void waitForAcceptance(ClientProfile profile) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (isRefused(profile) && System.nanoTime() - startNanos < ACCEPTANCE_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private static boolean isRefused(ClientProfile profile) {
        try {
            new ApiClient(profile, ACCEPTANCE_TIMEOUT).get("metrics-credential", JsonNode.class);
            return false;
        } catch (IOException e) {
            return e instanceof ApiException refusal
                    && refusal.getStatusCode() == HttpResponseStatus.UNAUTHORIZED.code();
        }
    }

    @Command(
            name = "all",
            description =
                    "Ends all access but the recovery key's: replaces both credentials and the token key, removes all"
                            + " other hosts, and sets guess_limit to 0.")
    void rotateAll(
            @Mixin ConfigOption config,
            @Mixin NetworkOption network,
            @Option(
                            names = "--output",
                            paramLabel = "DIR",
                            description = "Where to write the two profiles. Default: where 'init' wrote them.")
                    @Nullable
                    Path outputDirectory,
            @Mixin ReportOptions report)
            throws IOException, InterruptedException {
        NodeFiles files = config.loadFiles();
        NetworkOrigin origin = files.selectNetwork(network.asnText);
        int asn = origin.asn();
        String routerCredential = Credentials.generate();
        String operatorCredential = Credentials.generate();
        if (origin instanceof NetworkImport old) {
            // It applies only if this command imports the network, whose stored secrets may then be outdated.
            origin = old.withRevocation(routerCredential, operatorCredential, readLoggedSequence(files, old));
        }
        try (RecordSession session = RecordSession.openForNode(files, List.of(origin))) {
            Change change = AccessChanges.replaceCredential(Access.ROUTER, routerCredential)
                    .andThen(AccessChanges.replaceCredential(Access.OPERATOR, operatorCredential))
                    .andThen(AccessChanges.closeBudget())
                    .andThen(HostMove.createChange(files.loadIdentity()))
                    .withForce();
            replaceCredentials(
                    files,
                    session,
                    asn,
                    origin instanceof NetworkImport ? change.withTakeover() : change,
                    Map.of(
                            selectOutputFile(files.getProfileFile(Access.ROUTER), outputDirectory), routerCredential,
                            selectOutputFile(files.getProfileFile(Access.OPERATOR), outputDirectory),
                                    operatorCredential));
        }
        report.printReport(
                new RevocationReport(Asn.toLong(asn), true, true),
                "Replaced the credentials and the token key of " + Asn.format(asn) + ", and removed its other hosts."
                        + "\nGive the routers the new profile and the output of 'tokens export', check the blocks with"
                        + " 'budget show', and set your limits with 'budget set'.");
    }

    private static long readLoggedSequence(NodeFiles files, NetworkImport origin) throws IOException {
        try (RecordSession session = RecordSession.open(files, files.loadIdentity(), List.of(origin))) {
            Directory directory = session.getView(origin.asn()).logView().directory();
            int index = directory.findIndex(origin.asn());
            return index < 0 ? 0 : directory.getSecuritySequence(index);
        }
    }

    private static Path selectOutputFile(Path defaultFile, @Nullable Path outputDirectory) {
        return outputDirectory == null ? defaultFile : outputDirectory.resolve(defaultFile.getFileName());
    }
}
