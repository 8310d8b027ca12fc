package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.Labels;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.replica.ReplicaConfig;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Asks each replica for its own state, which works while the log is unavailable. */
@Command(name = "status", description = "Shows each replica's state. Exits with 1 if none is the leader.")
final class LogStatusCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-24s %-11s %8s %16s %9s %9s  %s";

    private record Row(
            Address address,
            String state,
            int term,
            int lastLogTerm,
            long lastLogIndex,
            long height,
            long historyHeight,
            String detail) {}

    private record Report(List<Row> replicas) {}

    private static final class Credentials {
        @ArgGroup(exclusive = false)
        OperatorOptions operator;

        @Option(names = "--config", paramLabel = "FILE", description = "Asks with a replica's key instead.")
        @Nullable
        Path configFile;
    }

    @ArgGroup(multiplicity = "1")
    private Credentials credentials;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException {
        List<Row> rows = credentials.configFile == null ? readAsOperator() : readAsReplica(credentials.configFile);
        List<String> lines = new ArrayList<>();
        lines.add(ROW_FORMAT
                .formatted("REPLICA", "STATE", "TERM", "LOG (TERM:INDEX)", "HEIGHT", "HISTORY", "")
                .stripTrailing());
        for (Row row : rows) {
            lines.add(ROW_FORMAT
                    .formatted(
                            row.address(),
                            row.state(),
                            row.term(),
                            row.lastLogTerm() + ":" + row.lastLogIndex(),
                            row.height(),
                            row.historyHeight(),
                            row.detail())
                    .stripTrailing());
        }
        report.printReport(new Report(rows), String.join("\n", lines));
        return rows.stream().anyMatch(row -> row.state().equals("leader")) ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private List<Row> readAsOperator() throws IOException {
        try (RemoteLogClient client = credentials.operator.connect()) {
            return readRows(client.getFederation(), client::readStatus);
        }
    }

    private static List<Row> readAsReplica(Path configFile) throws IOException {
        ReplicaConfig config = ReplicaConfig.load(configFile);
        Identity identity = Identity.load(config.identityFile());
        try (Transport transport = new Transport("log-status", 1, Transport.Interceptor.NONE)) {
            return readRows(
                    Federation.load(config.federationFile()),
                    replica -> ReplicaStatus.fetchFrom(new RpcClient(transport, identity, replica, null)));
        }
    }

    private static List<Row> readRows(
            Federation federation, Function<HostRecord, CompletableFuture<ReplicaStatus>> readStatus) {
        List<CompletableFuture<Row>> rows = federation.replicas().stream()
                .map(replica -> readStatus
                        .apply(replica)
                        .thenApply(status -> new Row(
                                replica.address(),
                                Labels.format(status.state()),
                                status.term(),
                                status.lastLogTerm(),
                                status.lastLogIndex(),
                                status.height(),
                                status.historyHeight(),
                                status.detail()))
                        .exceptionally(failure -> new Row(
                                replica.address(),
                                "unreachable",
                                0,
                                0,
                                0,
                                0,
                                0,
                                String.valueOf(RpcException.from(failure).getMessage()))))
                .toList();
        return rows.stream().map(CompletableFuture::join).toList();
    }
}
