package org.hopproof.cli.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** Tells the running replicas that none of their disks is an old copy, which lets a bare majority continue. */
@Command(
        name = "resume",
        description = {
            "Resumes the log with a bare majority, such as 2 of 3, whose replicas wait after a reboot.",
            LogResumeCommand.RISK
        })
final class LogResumeCommand implements Callable<Integer> {
    static final String RISK =
            "Nothing is lost unless a running replica's disk was restored from a backup or a snapshot,"
                    + " or dropped synced writes. In that case, acknowledged changes that only the absent replicas hold are lost.";

    private static final long TIMEOUT_SECONDS = 120;
    private static final long POLL_INTERVAL_MILLIS = 200;

    private record Report(boolean resumed, long height, String risk) {}

    @Mixin
    private OperatorOptions operator;

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (RemoteLogClient client = operator.connect()) {
            ReplicaStatus leader = findLeader(client);
            if (leader != null) {
                report.printReport(
                        new Report(false, leader.height(), ""), "The log has a leader; nothing was changed.");
                return ExitCode.OK;
            }
            requestResume(client);
            waitForLeader(client);
            long height = client.sync().join().getHeight();
            report.printReport(
                    new Report(true, height, RISK),
                    "The log has resumed at height " + height + ".\n" + RISK
                            + "\nReplace a replica that will not return with 'log replace'.");
        }
        return ExitCode.OK;
    }

    private static @Nullable ReplicaStatus findLeader(RemoteLogClient client) {
        return LogReplaceCommand.readStatuses(client, client.getFederation().replicas()).stream()
                .filter(status -> status.state() == ReplicaStatus.State.LEADER)
                .findFirst()
                .orElse(null);
    }

    private static void requestResume(RemoteLogClient client) throws IOException {
        List<CompletableFuture<?>> requests = client.getFederation().replicas().stream()
                .<CompletableFuture<?>>map(client::requestResume)
                .toList();
        List<String> failures = new ArrayList<>();
        for (CompletableFuture<?> request : requests) {
            try {
                request.join();
            } catch (CompletionException e) {
                failures.add(RpcException.from(e).getMessage());
            }
        }
        if (2 * failures.size() >= requests.size()) {
            throw new IOException("no majority of the replicas can resume; " + String.join("; ", failures)
                    + ". Start more replicas, or see 'log force-recovery'");
        }
    }

    private static void waitForLeader(RemoteLogClient client) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (System.nanoTime() - deadline < 0) {
            if (findLeader(client) != null) {
                return;
            }

            TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MILLIS);
        }
        throw new IOException("the log has no leader after " + TIMEOUT_SECONDS + " s; see 'log status'");
    }
}
