package org.hopproof.cli.verify;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.hopproof.cli.LabTarget;
import org.hopproof.cli.LinkTokenOption;
import org.hopproof.cli.TargetOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.input.InputRecord;
import org.hopproof.formats.input.PastedText;
import org.hopproof.formats.input.UpdateReader;
import org.hopproof.formats.text.ResultText;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.net.DurableFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "verify", description = "Verifies one AS path, or every route of a file, and explains each leak.")
public final class VerifyCommand implements Callable<Integer> {
    private static final int TYPICAL_RESULT_LENGTH = 768;

    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description = "What the neighbor is to the verifier: customer, peer, provider, route_server,"
                    + " route_server_client, or observer for a path seen elsewhere. 'policy' takes it from"
                    + " the policy. Default: observer for a collector's routes, and otherwise policy.")
    private @Nullable String roleText;

    @Option(
            names = "--input",
            paramLabel = "FILE",
            description = "MRT, JSON, a router's output, lines of bgpdump -m or one path a line; plain, gzip, bzip2 or"
                    + " xz; - for standard input. A line's own verifier and neighbor_role override --as and --role.")
    private @Nullable Path inputFile;

    @Option(
            names = "--route-server",
            paramLabel = "ASN",
            split = ",",
            description = "A peer in the file that is a transparent route server, and so need not be the first AS.")
    private List<String> routeServerTexts = new ArrayList<>();

    @Option(
            names = "--evidence",
            paramLabel = "FILE",
            description = "Saves the results with their proofs in a new file, for 'audit --evidence'.")
    private @Nullable Path evidenceFile;

    @Mixin
    private LinkTokenOption linkTokenOption;

    @Option(names = "--json", description = "Prints one JSON result a line.")
    private boolean isJson;

    @Parameters(paramLabel = "ASN", description = "The AS path, neighbor first.")
    private List<String> pathWords = new ArrayList<>();

    private final Int2ObjectMap<ClientProfile> profiles = new Int2ObjectOpenHashMap<>();
    private final long[] verdictCounts = new long[Verdict.values().length];
    private final NormalizedPath scratchPath = new NormalizedPath();
    private long unknownLeakCount;
    private long observedCount;
    private @Nullable Role role;
    private @Nullable LabTarget linkTokenSource;
    private @Nullable Result lastFailure;

    @Override
    public Integer call() throws IOException {
        if (pathWords.isEmpty() == (inputFile == null)) {
            throw new BadInputException("give either an AS path or --input FILE");
        }
        if (roleText != null) {
            role = InputRecord.parseRoleOption("--role", roleText);
        }
        LabTarget lab = target.findLab();
        if (linkTokenOption.isEnabled(lab != null)) {
            linkTokenSource = lab;
        }
        if (inputFile == null) {
            Route route = parseArguments();
            verifyRoutes((client, pipeline) -> pipeline.addRoute(route));
            return lastFailure != null
                    ? ExitCode.SOFTWARE
                    : getCount(Verdict.REFUSED) > 0 ? ExitCode.USAGE : ExitCode.OK;
        }
        int defaultVerifier = target.findAsn();
        if (defaultVerifier != 0) {
            profiles.put(defaultVerifier, target.selectStreamProfile(defaultVerifier));
        }
        try (UpdateReader reader = UpdateReader.open(inputFile)) {
            verifyRoutes((client, pipeline) -> readRoutes(reader, defaultVerifier, client, pipeline));
            printSummary(reader.getSkipped().formatCounts());
        }
        return lastFailure == null ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private Route parseArguments() throws IOException {
        InputRecord record = PastedText.parseRecord(String.join(" ", pathWords));
        int verifier = record.verifier != 0 ? record.verifier : target.requireAsn();
        resolveSession(record, verifier, parseRouteServers());
        return new Route(0, createRequest(target.selectStreamProfile(verifier), record.update));
    }

    private IntSet parseRouteServers() {
        return IntOpenHashSet.toSet(routeServerTexts.stream().mapToInt(Asn::parse));
    }

    private VerifyClient.Request createRequest(ClientProfile profile, Update update) {
        if (linkTokenSource != null) {
            linkTokenSource.attachLinkTokens(profile.asn(), update);
        }
        return new VerifyClient.Request(profile, update);
    }

    @FunctionalInterface
    private interface RouteSource {
        void addRoutes(VerifyClient client, RoutePipeline pipeline) throws IOException;
    }

    private void verifyRoutes(RouteSource source) throws IOException {
        try (Writer evidence = openEvidenceFile();
                VerifyClient client = new VerifyClient()) {
            RoutePrinter evidencePrinter = new RoutePrinter(evidence, true);
            try (RoutePipeline pipeline = new RoutePipeline(
                    client,
                    evidenceFile != null,
                    this::formatRoutes,
                    (routes, text) -> printRoutes(routes, text, evidencePrinter))) {
                source.addRoutes(client, pipeline);
            }
        }
    }

    /** Proofs disclose relationships, and the node cannot produce them again once their epoch has passed. */
    private Writer openEvidenceFile() throws IOException {
        if (evidenceFile == null) {
            return Writer.nullWriter();
        }
        if (Files.exists(evidenceFile) && (Files.isDirectory(evidenceFile) || Files.size(evidenceFile) > 0)) {
            throw new BadInputException("--evidence " + evidenceFile + " already exists");
        }
        if (!Files.exists(evidenceFile)) {
            DurableFiles.writeSecret(evidenceFile, new byte[0]);
        }
        return Files.newBufferedWriter(evidenceFile);
    }

    private void readRoutes(UpdateReader reader, int defaultVerifier, VerifyClient client, RoutePipeline pipeline)
            throws IOException {
        InputRecord record = new InputRecord();
        IntSet routeServers = parseRouteServers();
        TableDumpProbe probe = new TableDumpProbe(client, routeServers);
        while (reader.readRecord(record)) {
            if (record.error != null) {
                pipeline.addRoute(new Route(record.number, null, Result.refuse(Reason.MALFORMED_PATH, record.error)));
            } else {
                int verifier = record.verifier != 0 ? record.verifier : defaultVerifier;
                if (role == null && verifier != 0 && record.isObserved(verifier)) {
                    if (record.recorderAsn == 0 && probe.isOwnDump(profiles.get(verifier), record.recorderPeers)) {
                        record.recorder = InputRecord.Recorder.VERIFIER;
                    } else {
                        observedCount++;
                    }
                }
                resolveSession(record, verifier, routeServers);
                pipeline.addRoute(createRoute(reader, record, verifier));
            }
            if (!reader.isReady()) {
                pipeline.sendBatch();
            }
        }
    }

    private void resolveSession(InputRecord record, int verifier, IntSet routeServers) {
        Update update = record.update;
        record.resolveSession(verifier, verifier == 0 && role == null ? Role.OBSERVER : role);
        if (routeServers.contains(update.neighborAsn)) {
            if (update.role == Role.OBSERVER) {
                update.neighborAsn = 0;
            } else {
                update.role = Role.ROUTE_SERVER;
            }
        }
    }

    private Route createRoute(UpdateReader reader, InputRecord record, int verifier) throws IOException {
        Update update = record.update.copy();
        String problem = verifier == 0 && update.role != Role.OBSERVER
                ? "verifier is missing, and --as is not given"
                : scratchPath.loadUpdate(update);
        if (problem != null) {
            String detail = reader.describePosition(record.number) + ": " + problem;
            return new Route(record.number, update, Result.refuse(Reason.MALFORMED_PATH, detail));
        }
        // A path with no hop to the verifier gets the same verdict from any member.
        int asn = verifier != 0 ? verifier : requireNonNull(target.findLab()).getAnyMember();
        try {
            if (!profiles.containsKey(asn)) {
                profiles.put(asn, target.selectStreamProfile(asn));
            }
            return new Route(record.number, createRequest(profiles.get(asn), update));
        } catch (BadInputException e) {
            String detail = reader.describePosition(record.number) + ": " + e.getMessage();
            return new Route(record.number, update, Result.refuse(Reason.UNREACHABLE, detail));
        }
    }

    private String formatRoutes(List<Route> routes) {
        StringWriter text = new StringWriter(TYPICAL_RESULT_LENGTH * routes.size());
        try {
            RoutePrinter printer = new RoutePrinter(text, isJson);
            for (Route route : routes) {
                printer.printRoute(route);
            }
            printer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    /** Runs on the pipeline's output thread. */
    private void printRoutes(List<Route> routes, String text, RoutePrinter evidencePrinter) throws IOException {
        for (Route route : routes) {
            Result result = requireNonNull(route.result);
            verdictCounts[result.verdict.ordinal()]++;
            unknownLeakCount += result.leakProven && result.verdict != Verdict.INVALID ? 1 : 0;
            if (route.request != null && result.verdict == Verdict.REFUSED && result.reason != Reason.MALFORMED_PATH) {
                lastFailure = result;
            }
            if (evidenceFile != null) {
                evidencePrinter.saveRoute(route);
            }
        }
        evidencePrinter.flush();
        spec.commandLine().getOut().append(text).flush();
        if (System.out.checkError()) {
            throw new IOException("cannot write to standard output");
        }
    }

    private long getCount(Verdict verdict) {
        return verdictCounts[verdict.ordinal()];
    }

    private void printSummary(String skippedCounts) {
        String counts = Arrays.stream(Verdict.values())
                .map(verdict -> getCount(verdict) + " " + Labels.format(verdict))
                .collect(Collectors.joining(", "));
        spec.commandLine()
                .getErr()
                .println(Arrays.stream(verdictCounts).sum() + " routes: " + counts
                        + (unknownLeakCount == 0 ? "" : "; " + unknownLeakCount + " of the unknown are proven leaks"));
        if (observedCount > 0) {
            spec.commandLine()
                    .getErr()
                    .println(observedCount + " routes were read as a collector's, without a hop to this network; give"
                            + " --role policy if its own router received them");
        }
        if (!skippedCounts.isEmpty()) {
            spec.commandLine().getErr().println("skipped " + skippedCounts);
        }
        if (lastFailure != null) {
            spec.commandLine()
                    .getErr()
                    .println("error: not every route was verified: "
                            + ResultText.describeCause(lastFailure, Role.UNSPECIFIED));
        }
    }
}
