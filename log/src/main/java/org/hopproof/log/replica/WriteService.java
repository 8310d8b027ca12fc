package org.hopproof.log.replica;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Operation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.VerifiedBatch;
import org.hopproof.log.register.LogEditor;
import org.hopproof.log.register.LogRequest;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.log.replica.ClientService.Client;
import org.hopproof.log.wire.EntryCodec;
import org.hopproof.log.wire.RegisterCodec;
import org.hopproof.net.MetricSet;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Serves clients' commands and transactions. The replica that receives one verifies its signatures and forwards it to
 * the leader, so each signature is verified once and that work is spread over the replicas. Thread-safe.
 */
final class WriteService {
    private final ClientService clients;
    private final ClientLimits limits;
    private final Consensus consensus;
    private final GroupCommitter committer;
    private final DirectoryFeed feed;
    private final Executor verifier;
    private final LongAdder acceptedCommandCount = new LongAdder();
    private final LongAdder rejectedCommandCount = new LongAdder();

    /** {@code verifier} is separate from the threads that serve reads, so that writes never delay a sync. */
    WriteService(
            ClientService clients,
            Consensus consensus,
            GroupCommitter committer,
            DirectoryFeed feed,
            Executor verifier) {
        this.clients = clients;
        this.limits = clients.limits;
        this.consensus = consensus;
        this.committer = committer;
        this.feed = feed;
        this.verifier = verifier;
    }

    /** Anyone can read the metrics, so a transaction counts only by its commands, and only once they are public. */
    void collectMetrics(MetricSet metrics) {
        metrics.addCounter(
                "replica_commands",
                "Public commands that this replica received, by result.",
                "result",
                Map.of("accepted", acceptedCommandCount, "rejected", rejectedCommandCount));
    }

    /** Runs {@code write} on the verifier, if the client may write and the queue has capacity for {@code length} bytes. */
    private <T> CompletableFuture<T> serveWrite(Client client, int length, Supplier<CompletableFuture<T>> write)
            throws RpcException {
        if (consensus.findLeader() == null) {
            throw RpcException.createUnavailable("it is recovering or knows no leader");
        }
        limits.addQueuedBytes(client.account(), length);
        return clients.authorizeKey(client.key(), client.grant())
                .thenComposeAsync(
                        ignored -> {
                            if (!clients.canAppend(client.key(), client.grant())) {
                                throw new CompletionException(
                                        new RpcException(RpcException.Code.DENIED, "this key may only read the log"));
                            }
                            return write.get();
                        },
                        verifier)
                .whenComplete((response, failure) -> limits.removeQueuedBytes(client.account(), length));
    }

    private CompletableFuture<List<LogRequest.Result>> proposeRequests(Client client, List<LogRequest> requests) {
        return requests.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : committer.sendProposal(Proposal.of(client.account(), requests));
    }

    private static <T> List<T> requireBatchSize(List<T> batch, String elements) {
        if (batch.size() > RemoteLogClient.MAX_BATCH_COUNT) {
            throw new BadInputException(batch.size() + " " + elements + " in one request exceed the limit of "
                    + RemoteLogClient.MAX_BATCH_COUNT);
        }
        return batch;
    }

    CompletableFuture<List<Outcome>> appendCommands(Client client, byte[] payload) throws RpcException {
        return serveWrite(
                client,
                payload.length,
                () -> proposeCommands(client, requireBatchSize(EntryCodec.decodeCommands(payload), "commands")));
    }

    private CompletableFuture<List<Outcome>> proposeCommands(Client client, List<Command> commands) {
        limits.checkCommands(client.account(), commands);
        VerifiedBatch batch = VerifiedBatch.verifyCommands(
                feed.getDirectory().getFederation(), commands, command -> findRefusal(client, command));
        List<Command> validCommands = batch.getValidCommands();
        return proposeRequests(
                        client, validCommands.isEmpty() ? List.of() : List.of(new LogRequest.Append(validCommands)))
                .thenApply(results -> {
                    List<Outcome> outcomes = batch.mergeOutcomes(
                            results.isEmpty() ? List.of() : ((LogRequest.AppendResult) results.get(0)).outcomes());
                    limits.chargeCommands(
                            client.account(), clients.countHostedNetworks(client.key()), commands, outcomes);
                    outcomes.forEach(outcome ->
                            (outcome.isAccepted() ? acceptedCommandCount : rejectedCommandCount).increment());
                    return outcomes;
                });
    }

    private static @Nullable String findRefusal(Client client, Command command) {
        return client.account() == ClientLimits.OPERATOR_ACCOUNT
                        || command.operation().isPermittedFrom(client.key())
                ? null
                : Operation.WRONG_SENDER_MESSAGE;
    }

    /** Denies a transaction only on a current state, since this replica may not yet have applied the sender's addition. */
    CompletableFuture<List<LogRequest.Result>> submitTransactions(Client client, byte[] payload) throws RpcException {
        return serveWrite(client, payload.length, () -> {
            limits.checkCommands(client.account(), List.of());
            List<Transaction> transactions =
                    requireBatchSize(RegisterCodec.decodeTransactions(payload), "transactions");
            LogState state = feed.getState();
            return transactions.stream().allMatch(transaction -> hasAccess(state, client, transaction))
                    ? proposeTransactions(state, client, transactions)
                    : clients.waitUntilCurrent()
                            .thenComposeAsync(
                                    ignored -> proposeTransactions(feed.getState(), client, transactions), verifier);
        });
    }

    private static boolean hasAccess(LogState state, Client client, Transaction transaction) {
        return state.hasAccess(transaction.asn(), client.key(), transaction.grant());
    }

    private CompletableFuture<List<LogRequest.Result>> proposeTransactions(
            LogState state, Client client, List<Transaction> transactions) {
        List<Optional<TransactionOutcome>> refusals = transactions.parallelStream()
                .map(transaction -> Optional.ofNullable(checkTransaction(state, client, transaction)))
                .toList();
        List<LogRequest> requests = IntStream.range(0, transactions.size())
                .filter(index -> refusals.get(index).isEmpty())
                .<LogRequest>mapToObj(index -> new LogRequest.Write(client.key(), transactions.get(index)))
                .toList();
        return proposeRequests(client, requests).thenApply(executed -> {
            Iterator<LogRequest.Result> iterator = executed.iterator();
            List<LogRequest.Result> results = new ArrayList<>();
            for (int index = 0; index < transactions.size(); index++) {
                LogRequest.WriteResult result = refusals.get(index)
                        .map(LogRequest.WriteResult::new)
                        .orElseGet(() -> (LogRequest.WriteResult) iterator.next());
                if (result.outcome().status() == TransactionOutcome.Status.APPLIED) {
                    acceptedCommandCount.add(transactions.get(index).commands().size());
                }
                results.add(result);
            }
            return results;
        });
    }

    /** Returns a refusal, or charges the network. Only a writer reaches its limits, which would show others its writes. */
    private @Nullable TransactionOutcome checkTransaction(LogState state, Client client, Transaction transaction) {
        if (!hasAccess(state, client, transaction)) {
            limits.chargeIneffective(client.account(), 1);
            return LogEditor.createDenial(transaction.asn(), client.key());
        }
        if (!transaction.hasValidSignatures(state.directory().getFederation(), client.key())) {
            limits.chargeIneffective(
                    client.account(), 1 + transaction.commands().size());
            return TransactionOutcome.BAD_SIGNATURE;
        }
        String cause = limits.admitTransaction(transaction);
        if (cause != null) {
            limits.chargeIneffective(
                    client.account(), 1 + transaction.commands().size());
            return new TransactionOutcome(TransactionOutcome.Status.LIMITED, cause);
        }
        return null;
    }
}
