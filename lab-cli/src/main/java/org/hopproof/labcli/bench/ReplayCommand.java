package org.hopproof.labcli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.hopproof.cli.LabTarget;
import org.hopproof.cli.LinkTokenOption;
import org.hopproof.cli.TargetOptions;
import org.hopproof.core.Labels;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.workload.LoadReport;
import org.hopproof.lab.workload.Replay;
import org.hopproof.lab.workload.ReplayTarget;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "replay", description = "Sends timed updates open-loop, with optional policy changes and faults.")
public final class ReplayCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(names = "--updates", required = true, paramLabel = "FILE", description = "JSON Lines updates with time_ms.")
    private Path updatesFile;

    @Option(names = "--events", paramLabel = "FILE", description = "JSON Lines policy changes and faults.")
    private @Nullable Path eventsFile;

    @Option(
            names = "--speed",
            paramLabel = "X",
            defaultValue = "1",
            description = "Divides every time and duration. Default: 1.")
    private double speed;

    @Mixin
    private LinkTokenOption linkTokens;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Receives one result a line.")
    private Path outputFile;

    @Option(names = "--json", description = "Prints the summary as JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LabTarget labTarget = target.findLab();
        Lab lab = labTarget == null ? null : Lab.open(labTarget.getDirectory());
        Replay.Summary summary = Replay.runReplay(
                new ReplayTarget(lab, lab == null ? target.loadProfile() : null),
                new Replay.Options(
                        updatesFile,
                        eventsFile,
                        outputFile,
                        target.findAsn(),
                        speed,
                        linkTokens.isEnabled(lab != null)));
        ObjectNode fields = describeSummary(summary);
        if (isJson) {
            spec.commandLine().getOut().println(fields);
        } else {
            fields.properties()
                    .forEach(field ->
                            spec.commandLine().getOut().printf("%-22s %s%n", field.getKey(), field.getValue()));
        }
        summary.eventFailures().forEach(failure -> spec.commandLine().getErr().println("error: " + failure));
        return summary.eventFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static ObjectNode describeSummary(Replay.Summary summary) {
        LoadReport report = summary.report();
        ObjectNode fields = Json.MAPPER.createObjectNode();
        fields.put("updates", report.getResultCount() + summary.unreadableCount());
        for (Verdict verdict : Verdict.values()) {
            int unsentCount = verdict == Verdict.REFUSED ? summary.unreadableCount() : 0;
            fields.put(Labels.format(verdict), report.getCount(verdict) + unsentCount);
        }
        return fields.put("decided_in_200_ms", report.getDecidedInTimeCount())
                .put("p50_ms", report.getLatencyMicros().getValueAtPercentile(50) / 1000.0)
                .put("p99_9_ms", report.getLatencyMicros().getValueAtPercentile(99.9) / 1000.0)
                .put("max_ms", report.getLatencyMicros().getMaxValue() / 1000.0)
                .put("changes_acknowledged", summary.changeCount());
    }
}
