package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Binary;
import org.hopproof.log.directory.ChainHead;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Operation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.Screening;
import org.hopproof.log.wire.RpcException;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Serves hosts and the federation operator. The replica that receives a command verifies its signature and forwards it
 * to the leader, so each signature is verified once and that work is spread over the replicas. Thread-safe.
 */
final class ClientService {
    private static final int COMMANDS_PER_SECOND = 50;
    private static final int COMMAND_BURST_COUNT = 1000;
    private static final int MAX_QUEUED_BYTE_COUNT = 32 << 20;

    /** Who is on a connection: the TLS key, and the verified grant for it. */
    record Client(Fingerprint key, SessionGrant grant) {}

    private final Consensus consensus;
    private final DirectoryFeed feed;
    private final ReadBarrier barrier;
    private final Executor verifier;
    private final RateLimiter networkLimiter;
    private final RateLimiter wasteLimiter;
    private final Semaphore queuedBytes = new Semaphore(MAX_QUEUED_BYTE_COUNT);

    /** {@code reader} builds sync responses; {@code verifier} is separate, so that appends never delay a sync. */
    ClientService(Consensus consensus, DirectoryFeed feed, Executor reader, Executor verifier, Clock clock) {
        this.consensus = consensus;
        this.feed = feed;
        this.verifier = verifier;
        barrier = new ReadBarrier(consensus, feed, reader);
        networkLimiter = new RateLimiter(clock, COMMANDS_PER_SECOND, COMMAND_BURST_COUNT);
        wasteLimiter = new RateLimiter(clock, 4 * COMMANDS_PER_SECOND, 4 * RemoteLogClient.MAX_BATCH_COUNT);
    }

    boolean isOperator(Client client) {
        return client.grant().isFromOperator(feed.getDirectory().getFederation());
    }

    CompletableFuture<Client> openSession(Fingerprint key, byte[] payload) throws RpcException {
        Client client = new Client(key, Binary.decode(payload, SessionGrant::readFrom));
        if (!client.grant().hasValidSignature(feed.getDirectory().getFederation(), key)) {
            throw new RpcException(
                    RpcException.Code.DENIED, "the session grant was signed for another federation or key");
        }
        return authorizeClient(client).thenApply(ignored -> client);
    }

    /** Refuses only on a current directory, since this replica may not yet have applied the client's admission. */
    CompletableFuture<Void> authorizeClient(Client client) {
        return isAuthorized(client) ? CompletableFuture.completedFuture(null) : authorizeOnCurrentDirectory(client);
    }

    private CompletableFuture<Void> authorizeOnCurrentDirectory(Client client) {
        return barrier.waitUntilCurrent().thenRun(() -> {
            if (!isAuthorized(client)) {
                int asn = client.grant().asn();
                throw new CompletionException(new RpcException(
                        RpcException.Code.DENIED,
                        asn == 0
                                ? "the key is neither the federation's nor a bound host's"
                                : Asn.format(asn)
                                        + " is not admitted with this key; ask the federation operator to admit it"));
            }
        });
    }

    private boolean isAuthorized(Client client) {
        return isOperator(client)
                || client.grant().isFromMember(feed.getDirectory())
                || countHostedNetworks(client) > 0;
    }

    private int countHostedNetworks(Client client) {
        Directory directory = feed.getDirectory();
        int hostIndex = directory.findHostIndex(client.key());
        return hostIndex < 0 ? 0 : directory.getHostedCount(hostIndex);
    }

    CompletableFuture<ByteBuf> syncClient(Client client, byte[] payload) {
        ChainHead known = Binary.decode(payload, ChainHead::readFrom);
        return authorizeOnCurrentDirectory(client).thenApply(ignored -> {
            try {
                return feed.createResponse(known.height()).toBuffer();
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        });
    }

    CompletableFuture<List<Outcome>> appendCommands(Client client, byte[] payload) throws RpcException {
        if (consensus.findLeader() == null) {
            throw RpcException.createUnavailable("it is recovering or knows no leader");
        }
        if (!queuedBytes.tryAcquire(payload.length)) {
            throw new RpcException(RpcException.Code.OVERLOADED, "its queue of commands is full");
        }
        return authorizeClient(client)
                .thenApplyAsync(ignored -> screenCommands(client, payload), verifier)
                .thenCompose(screening -> proposeCommands(screening.getPassed())
                        .thenApply(screening::mergeOutcomes)
                        .thenApply(outcomes -> chargeCommands(client, screening.getCommands(), outcomes)))
                .whenComplete((outcomes, failure) -> queuedBytes.release(payload.length));
    }

    /** Charges a network only for applied commands, because anyone who reads the log can send its old ones again. */
    private List<Outcome> chargeCommands(Client client, List<Command> commands, List<Outcome> outcomes) {
        int wastedCount = 0;
        for (int index = 0; index < commands.size(); index++) {
            int asn = commands.get(index).operation().getSignerAsn();
            if (outcomes.get(index).status() != Outcome.Status.APPLIED) {
                wastedCount++;
            } else if (asn != 0) {
                networkLimiter.takeTokens(asn, 1);
            }
        }
        if (wastedCount > 0 && !isOperator(client)) {
            // A host with thousands of networks may repeat one command for each of them when it restarts.
            wasteLimiter.takeTokens(
                    getWasteKey(client),
                    wastedCount / Math.max(1, countHostedNetworks(client) / RemoteLogClient.MAX_BATCH_COUNT));
        }
        return outcomes;
    }

    /** Returns the grant's ASN if its key is current, and otherwise a key for the host, which may name any ASN. */
    private int getWasteKey(Client client) {
        Directory directory = feed.getDirectory();
        return client.grant().isFromMember(directory) ? client.grant().asn() : ~directory.findHostIndex(client.key());
    }

    private CompletableFuture<List<Outcome>> proposeCommands(List<Command> commands) {
        return commands.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : consensus.proposeCommands(DirectoryStateMachine.encodeEntry(commands));
    }

    private Screening screenCommands(Client client, byte[] payload) {
        List<Command> commands = DirectoryStateMachine.decodeEntry(payload);
        if (commands.size() > RemoteLogClient.MAX_BATCH_COUNT) {
            throw new BadInputException(commands.size() + " commands in one request exceed the limit of "
                    + RemoteLogClient.MAX_BATCH_COUNT);
        }
        if (!isOperator(client) && wasteLimiter.isExhausted(getWasteKey(client))) {
            throw createOverloaded("too many commands of this host were rejected or duplicates");
        }
        for (Command command : commands) {
            int asn = command.operation().getSignerAsn();
            if (networkLimiter.isExhausted(asn)) {
                throw createOverloaded(Asn.format(asn) + " exceeds " + COMMANDS_PER_SECOND + " commands per second");
            }
        }
        return Screening.verifyCommands(
                feed.getDirectory().getFederation(), commands, command -> findRefusal(client, command));
    }

    private static CompletionException createOverloaded(String message) {
        return new CompletionException(new RpcException(RpcException.Code.OVERLOADED, message));
    }

    /** Without this check any member could change the address of another's host. */
    private @Nullable String findRefusal(Client client, Command command) {
        boolean isForeignBinding = command.operation() instanceof Operation.BindHost binding
                && !binding.host().fingerprint().equals(client.key());
        return isForeignBinding && !isOperator(client) ? "a binding must be sent by the host that it names" : null;
    }
}
