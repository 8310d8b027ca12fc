package org.hopproof.cli.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.hopproof.cli.member.ReportOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.wire.ReplicaStatus;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Publishes a new replica list and waits until the replicas have applied it. */
@Command(
        name = "replace",
        description = "Adds and removes replicas, and rewrites the federation file. Start the new replicas first.")
final class LogReplaceCommand implements Callable<Integer> {
    private static final long TIMEOUT_SECONDS = 120;
    private static final long POLL_INTERVAL_MILLIS = 200;

    private record Report(List<HostRecord> replicas) {}

    @Mixin
    private OperatorOptions operator;

    @Option(names = "--add", paramLabel = "FILE", description = "A new replica's replica.json, from 'log init'.")
    private List<Path> addedFiles = new ArrayList<>();

    @Option(names = "--remove", paramLabel = "HOST:PORT", description = "A replica to remove. It may be down.")
    private List<String> removedAddresses = new ArrayList<>();

    @Mixin
    private ReportOptions report;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (addedFiles.isEmpty() && removedAddresses.isEmpty()) {
            throw new BadInputException("give --add, --remove or both");
        }
        try (RemoteLogClient client = operator.connect()) {
            Directory directory = client.sync().join();
            List<HostRecord> current = directory.getFederation().replicas();
            Federation next = isPublished(current) ? directory.getFederation() : publishReplicas(client, directory);
            report.printProgress("published the new list; waiting for the replicas to adopt it");
            waitForVoters(client, next.replicas());
            next.save(operator.federationFile);
            report.printReport(
                    new Report(next.replicas()),
                    "The replicas are now "
                            + next.replicas().stream().map(HostRecord::address).toList()
                            + ".\nStop the removed ones, and copy " + operator.federationFile
                            + " to the others. Running hosts learn the list from the log.");
        }
        return ExitCode.OK;
    }

    /** Returns whether an interrupted run of this command has already published {@code current}. */
    private boolean isPublished(List<HostRecord> current) throws IOException {
        List<Address> replaced = new ArrayList<>();
        for (Path file : addedFiles) {
            HostRecord added = SetupFiles.loadReplica(file);
            if (!current.contains(added)) {
                return false;
            }
            replaced.add(added.address());
        }
        Federation.load(operator.federationFile).replicas().stream()
                .filter(replica -> !current.contains(replica))
                .forEach(replica -> replaced.add(replica.address()));
        return removedAddresses.stream().map(Address::parse).allMatch(replaced::contains);
    }

    private Federation publishReplicas(RemoteLogClient client, Directory directory) throws IOException {
        List<HostRecord> current = directory.getFederation().replicas();
        Federation next = Federation.of(directory.getFederation().publicKey(), editReplicas(current));
        List<HostRecord> added = next.replicas().stream()
                .filter(replica -> !current.contains(replica))
                .toList();
        if (readStatuses(client, added).size() < added.size()) {
            throw new IOException("a new replica does not answer; start it with 'log --config' first");
        }
        if (2 * readStatuses(client, next.replicas()).size() <= next.replicas().size()) {
            throw new IOException("the replicas that would remain have no reachable majority; nothing was changed");
        }
        client.appendAll(List.of(Commands.setReplicas(directory, operator.loadKey(), next.replicas())))
                .join();
        // Until the replacement is complete, the earlier replicas may be the only ones that serve.
        next.addReplicas(client.getFederation().replicas()).save(operator.federationFile);
        return next;
    }

    private List<HostRecord> editReplicas(List<HostRecord> current) throws IOException {
        List<HostRecord> replicas = new ArrayList<>(current);
        for (String text : removedAddresses) {
            Address address = Address.parse(text);
            if (!replicas.removeIf(replica -> replica.address().equals(address))) {
                throw new BadInputException("--remove " + text + " is not one of "
                        + current.stream().map(HostRecord::address).toList());
            }
        }
        for (Path file : addedFiles) {
            HostRecord added = SetupFiles.loadReplica(file);
            if (current.stream().anyMatch(replica -> replica.fingerprint().equals(added.fingerprint()))) {
                throw new BadInputException(
                        file + " has the key of a current replica; create a new one with 'log init'");
            }
            replicas.add(added);
        }
        if (replicas.isEmpty()) {
            throw new BadInputException("no replica would remain");
        }
        return replicas;
    }

    /** Omits the replicas that do not answer. */
    static List<ReplicaStatus> readStatuses(RemoteLogClient client, List<HostRecord> replicas) {
        List<CompletableFuture<ReplicaStatus>> statuses = replicas.stream()
                .map(replica -> client.readStatus(replica).exceptionally(failure -> null))
                .toList();
        return statuses.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList();
    }

    private static void waitForVoters(RemoteLogClient client, List<HostRecord> replicas)
            throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (System.nanoTime() - deadline < 0) {
            List<ReplicaStatus> reconfigured = readStatuses(client, replicas).stream()
                    .filter(status -> Set.copyOf(status.voters()).equals(Set.copyOf(replicas)))
                    .toList();
            if (2 * reconfigured.size() > replicas.size()
                    && reconfigured.stream().anyMatch(status -> status.state() == ReplicaStatus.State.LEADER)) {
                return;
            }
            TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MILLIS);
        }
        throw new IOException(
                "the change is not complete after " + TIMEOUT_SECONDS
                        + " s; the replicas keep trying. Repeat this command to wait again, or undo it by exchanging --add and --remove");
    }
}
