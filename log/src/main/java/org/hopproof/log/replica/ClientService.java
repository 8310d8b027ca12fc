package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.VerifiedBatch;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.MetricSet;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Serves hosts and the federation operator. The replica that receives a command verifies its signature and forwards it
 * to the leader, so each signature is verified once and that work is spread over the replicas. Thread-safe.
 */
final class ClientService {
    private static final int MAX_QUEUED_BYTE_COUNT = 32 << 20;

    /** Who is on a connection: the TLS key, the verified grant for it, and its account in {@link ClientLimits}. */
    record Client(Fingerprint key, SessionGrant grant, int account) {}

    private final Consensus consensus;
    private final DirectoryFeed feed;
    private final ReadBarrier barrier;
    private final Executor verifier;
    private final ClientLimits limits;
    private final Semaphore queuedBytes = new Semaphore(MAX_QUEUED_BYTE_COUNT);
    private final LongAdder sessionCount = new LongAdder();
    private final LongAdder servedSyncCount = new LongAdder();
    private final LongAdder failedSyncCount = new LongAdder();
    private final LongAdder acceptedCommandCount = new LongAdder();
    private final LongAdder rejectedCommandCount = new LongAdder();

    /** {@code reader} builds sync responses; {@code verifier} is separate, so that appends never delay a sync. */
    ClientService(Consensus consensus, DirectoryFeed feed, Executor reader, Executor verifier, Clock clock) {
        this.consensus = consensus;
        this.feed = feed;
        this.verifier = verifier;
        barrier = new ReadBarrier(consensus, feed, reader);
        limits = new ClientLimits(clock);
    }

    /** The caller passes the client to {@link #closeSession} when its connection ends. */
    CompletableFuture<Client> openSession(Fingerprint key, byte[] payload) throws RpcException {
        SessionGrant grant = Binary.decode(payload, SessionGrant::readFrom);
        if (!grant.hasValidSignature(feed.getDirectory().getFederation(), key)) {
            throw new RpcException(
                    RpcException.Code.DENIED, "the session grant was signed for another federation or key");
        }
        return authorizeKey(key, grant).thenApply(ignored -> {
            Client client = new Client(key, grant, findAccount(key, grant));
            limits.addConnection(client.account());
            sessionCount.increment();
            return client;
        });
    }

    void closeSession(Client client) {
        limits.removeConnection(client.account());
        sessionCount.decrement();
    }

    void collectMetrics(MetricSet metrics) {
        metrics.addGauge(
                "replica_client_sessions", "Authorized connections of hosts, relays and operators.", sessionCount);
        metrics.addCounter(
                "replica_syncs",
                "Syncs, by result.",
                "result",
                Map.of("served", servedSyncCount, "failed", failedSyncCount));
        metrics.addCounter(
                "replica_commands",
                "Commands that this replica received, by result.",
                "result",
                Map.of("accepted", acceptedCommandCount, "rejected", rejectedCommandCount));
    }

    /** A relay, or a bound host whose grant is out of date, gets an account in the range of reserved and private ASNs. */
    private int findAccount(Fingerprint key, SessionGrant grant) {
        Directory directory = feed.getDirectory();
        if (grant.isFromOperator(directory.getFederation())) {
            return ClientLimits.OPERATOR_ACCOUNT;
        }
        if (grant.isFromMember(directory)) {
            return grant.asn();
        }
        int hostIndex = directory.findHostIndex(key);
        return -1 - (hostIndex >= 0 ? hostIndex : Directory.MAX_HOST_COUNT + 1 + directory.findRelayIndex(key));
    }

    /** Refuses only on a current directory, since this replica may not yet have applied the client's admission. */
    private CompletableFuture<Void> authorizeKey(Fingerprint key, SessionGrant grant) {
        return isAuthorized(key, grant) ? CompletableFuture.completedFuture(null) : authorizeWhenCurrent(key, grant);
    }

    private CompletableFuture<Void> authorizeWhenCurrent(Fingerprint key, SessionGrant grant) {
        return barrier.waitUntilCurrent().thenRun(() -> {
            if (!isAuthorized(key, grant)) {
                String cause = grant.asn() == 0
                        ? "the key is neither the federation's nor a bound host's nor a listed relay's"
                        : Asn.format(grant.asn()) + " is not admitted with this key; ask the federation operator";
                throw new CompletionException(new RpcException(RpcException.Code.DENIED, cause));
            }
        });
    }

    private boolean isAuthorized(Fingerprint key, SessionGrant grant) {
        return canAppend(key, grant) || feed.getDirectory().findRelayIndex(key) >= 0;
    }

    private boolean canAppend(Fingerprint key, SessionGrant grant) {
        Directory directory = feed.getDirectory();
        return grant.isFromOperator(directory.getFederation())
                || grant.isFromMember(directory)
                || countHostedNetworks(key) > 0;
    }

    private int countHostedNetworks(Fingerprint key) {
        Directory directory = feed.getDirectory();
        int hostIndex = directory.findHostIndex(key);
        return hostIndex < 0 ? 0 : directory.getHostedCount(hostIndex);
    }

    /** Runs a read that need not be linearizable, if the client is authorized and within its limits. */
    CompletableFuture<ByteBuf> serveRead(Client client, Supplier<CompletableFuture<ByteBuf>> read) {
        limits.checkRead(client.account());
        return authorizeKey(client.key(), client.grant())
                .thenCompose(ignored -> read.get())
                .whenComplete((response, failure) ->
                        limits.chargeRead(client.account(), response == null ? 0 : response.readableBytes()));
    }

    CompletableFuture<ByteBuf> serveSync(Client client, byte[] payload) {
        ChainHead known = Binary.decode(payload, ChainHead::readFrom);
        return serveRead(
                        client,
                        () -> authorizeWhenCurrent(client.key(), client.grant())
                                .thenApply(ignored -> encodeChanges(known)))
                .whenComplete((response, failure) -> (failure == null ? servedSyncCount : failedSyncCount).increment());
    }

    /** A height that another replica has served is committed, so the read barrier waits for it. */
    CompletableFuture<ByteBuf> serveDigest(Client client, byte[] payload) {
        long height = Binary.decode(payload, ByteBuf::readLong);
        return serveRead(
                client,
                () -> barrier.waitUntilCurrent().thenApply(ignored -> {
                    byte[] digest = feed.findDigest(height);
                    if (digest == null) {
                        throw new CompletionException(
                                RpcException.createUnavailable("it has no digest for height " + height));
                    }
                    return Unpooled.wrappedBuffer(digest);
                }));
    }

    private ByteBuf encodeChanges(ChainHead known) {
        try {
            return feed.createResponse(known.height()).toBuffer();
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    CompletableFuture<List<Outcome>> appendCommands(Client client, byte[] payload) throws RpcException {
        if (consensus.findLeader() == null) {
            throw RpcException.createUnavailable("it is recovering or knows no leader");
        }
        if (!queuedBytes.tryAcquire(payload.length)) {
            throw new RpcException(RpcException.Code.OVERLOADED, "its queue of commands is full");
        }
        return authorizeKey(client.key(), client.grant())
                .thenApplyAsync(ignored -> decodeAndVerifyCommands(client, payload), verifier)
                .thenCompose(batch -> proposeCommands(client, batch))
                .whenComplete((outcomes, failure) -> queuedBytes.release(payload.length));
    }

    private VerifiedBatch decodeAndVerifyCommands(Client client, byte[] payload) {
        if (!canAppend(client.key(), client.grant())) {
            throw new CompletionException(new RpcException(RpcException.Code.DENIED, "this key may only read the log"));
        }
        List<Command> commands = DirectoryStateMachine.decodeEntry(payload);
        if (commands.size() > RemoteLogClient.MAX_BATCH_COUNT) {
            throw new BadInputException(commands.size() + " commands in one request exceed the limit of "
                    + RemoteLogClient.MAX_BATCH_COUNT);
        }
        limits.checkCommands(client.account(), commands);
        return VerifiedBatch.verifyCommands(
                feed.getDirectory().getFederation(), commands, command -> findRefusal(client, command));
    }

    private static @Nullable String findRefusal(Client client, Command command) {
        return client.account() == ClientLimits.OPERATOR_ACCOUNT
                        || command.operation().isPermittedFrom(client.key())
                ? null
                : "a binding or a route must be sent by the host that it names";
    }

    private CompletableFuture<List<Outcome>> proposeCommands(Client client, VerifiedBatch batch) {
        List<Command> validCommands = batch.getValidCommands();
        CompletableFuture<List<Outcome>> executed = validCommands.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : consensus.proposeCommands(DirectoryStateMachine.encodeEntry(validCommands));
        return executed.thenApply(batch::mergeOutcomes).thenApply(outcomes -> {
            limits.chargeCommands(client.account(), countHostedNetworks(client.key()), batch.getCommands(), outcomes);
            outcomes.forEach(
                    outcome -> (outcome.isAccepted() ? acceptedCommandCount : rejectedCommandCount).increment());
            return outcomes;
        });
    }
}
