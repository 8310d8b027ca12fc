package org.hopproof.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code audit} command. It contacts nothing; a failed check exits with status 1. */
@Command(
        name = "audit",
        description = "Checks the log's hash chain, signatures and epochs offline, and saved evidence against it.")
public final class AuditCommand implements Callable<Integer> {
    private record Report(
            String federationKey,
            String head,
            long commandCount,
            int commitmentCount,
            int listedCount,
            int memberCount,
            EvidenceAudit.@Nullable Report evidence) {}

    @Option(
            names = "--log",
            required = true,
            paramLabel = "PATH",
            description = "A file from 'log export', or a replica's data directory.")
    private Path logPath;

    @Option(
            names = "--federation",
            paramLabel = "FILE",
            description = "The federation's public file. Without it, the log's own key is trusted.")
    private @Nullable Path federationFile;

    @Option(
            names = "--evidence",
            paramLabel = "FILE",
            description = "Results from 'verify --evidence', the page or the HTTP API. Checks each proof and verdict.")
    private @Nullable Path evidenceFile;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        LogHistory history = LogHistory.load(logPath, federationFile == null ? null : Federation.load(federationFile));
        Directory directory = history.getDirectory();
        String federationKey =
                Base64.getEncoder().encodeToString(directory.getFederation().publicKey());
        if (federationFile == null) {
            report.printProgress(
                    "note: without --federation, check yourself that the federation's key is " + federationKey);
        }
        EvidenceAudit.Report evidence = evidenceFile == null ? null : EvidenceAudit.checkFile(evidenceFile, history);
        report.printReport(
                new Report(
                        federationKey,
                        directory.getHead().toString(),
                        history.getCommandCount(),
                        history.getCommitmentCount(),
                        directory.getSize(),
                        directory.getMemberCount(),
                        evidence),
                "The log is valid up to " + directory.getHead() + ":\n" + history.getCommandCount()
                        + " signed commands, " + history.getCommitmentCount() + " commitments, "
                        + directory.getMemberCount() + " members, " + directory.getSize() + " listed ASNs."
                        + describeEvidence(evidence));
        return evidence == null || evidence.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static String describeEvidence(EvidenceAudit.@Nullable Report evidence) {
        if (evidence == null) {
            return "";
        }
        return "\nEvidence: " + evidence.confirmedCount() + " results confirmed with " + evidence.proofCount()
                + " proofs, " + evidence.unprovenCount() + " refused or without citations, " + evidence.aspaCount()
                + " with public ASPA records that the log cannot confirm, " + evidence.unconfirmedCount()
                + " with other statements that have no proof, "
                + evidence.failures().size() + " failed."
                + evidence.findings().stream()
                        .map(AuditCommand::describeFinding)
                        .collect(Collectors.joining())
                + evidence.failures().stream().map(failure -> "\n  " + failure).collect(Collectors.joining());
    }

    private static String describeFinding(EvidenceAudit.Finding finding) {
        String leak = finding.leaker() != null
                ? "leaker AS" + finding.leaker()
                : finding.leakProven() ? "a leak is proven" : "no leak is proven";
        return "\n  result " + finding.number() + ": " + finding.verdict() + ", " + leak + ": " + finding.explanation()
                + (finding.isConfirmed() ? "" : ". Not checked: " + finding.unchecked());
    }
}
