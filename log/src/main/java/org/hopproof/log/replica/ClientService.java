package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.HostRelays;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.LostRegisters;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.log.wire.SyncRequest;
import org.hopproof.log.wire.SyncResponse;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.MetricSet;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** Authorizes hosts, relays and the federation operator, and serves their reads. Thread-safe. */
final class ClientService {
    /** A response ends after this many bytes of ciphertexts, and the client asks for the rest. */
    private static final int TARGET_READ_LENGTH = 8 << 20;

    /** Who is on a connection: the TLS key, the verified grant for it, and its account in {@link ClientLimits}. */
    record Client(Fingerprint key, SessionGrant grant, int account, AtomicBoolean isCounted) {}

    final ClientLimits limits;

    private final DirectoryFeed feed;
    private final CiphertextStore ciphertexts;
    private final ReadBarrier barrier;
    private final UpdateBudget updateBudget;
    private final Executor ciphertextReader;
    private final LongAdder sessionCount = new LongAdder();
    private final LongAdder servedSyncCount = new LongAdder();
    private final LongAdder failedSyncCount = new LongAdder();
    /** {@code reader} builds sync responses; {@code ciphertextReader} is separate, because it waits for the disk. */
    ClientService(
            Consensus consensus,
            DirectoryFeed feed,
            CiphertextStore ciphertexts,
            Executor reader,
            Executor ciphertextReader,
            Clock clock) {
        this.feed = feed;
        this.ciphertexts = ciphertexts;
        this.ciphertextReader = ciphertextReader;
        barrier = new ReadBarrier(consensus, feed, reader);
        updateBudget = new UpdateBudget(clock);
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
            Client client = new Client(key, grant, findAccount(key, grant), new AtomicBoolean());
            limits.addConnection(client.account());
            return client;
        });
    }

    void closeSession(Client client) {
        limits.removeConnection(client.account());
        if (client.isCounted().getAndSet(true)) {
            sessionCount.decrement();
        }
    }

    /** Counts periodic reads and their connection. Any other request may belong to a private write, which the metrics must not date. */
    void recordPolls(Client client, int count, boolean isServed) {
        (isServed ? servedSyncCount : failedSyncCount).add(count);
        if (!client.isCounted().getAndSet(true)) {
            sessionCount.increment();
        }
    }

    void collectMetrics(MetricSet metrics) {
        metrics.addGauge("replica_client_sessions", "Connections that carry periodic syncs.", sessionCount);
        metrics.addCounter(
                "replica_syncs",
                "Periodic direct syncs, and head reads through relays, by result.",
                "result",
                Map.of("served", servedSyncCount, "failed", failedSyncCount));
    }

    /** A relay, or a bound host whose grant is out of date, gets an account in the range of reserved and private ASNs. */
    private int findAccount(Fingerprint key, SessionGrant grant) {
        Directory directory = feed.getDirectory();
        if (grant.isFromOperator(directory.getFederation())) {
            return ClientLimits.OPERATOR_ACCOUNT;
        }
        if (isMemberSession(key, grant)) {
            return grant.asn();
        }
        int hostIndex = directory.findHostIndex(key);
        return -1 - (hostIndex >= 0 ? hostIndex : Directory.MAX_HOST_COUNT + 1 + directory.findRelayIndex(key));
    }

    /** Refuses only on a current directory, since this replica may not yet have applied the client's admission. */
    CompletableFuture<Void> authorizeKey(Fingerprint key, SessionGrant grant) {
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

    boolean canAppend(Fingerprint key, SessionGrant grant) {
        Directory directory = feed.getDirectory();
        return grant.isFromOperator(directory.getFederation())
                || isMemberSession(key, grant)
                || countHostedNetworks(key) > 0;
    }

    /** A recovery key or an invited host has no signing key, so its grant only names the register that lists it. */
    private boolean isMemberSession(Fingerprint key, SessionGrant grant) {
        LogState state = feed.getState();
        return grant.isFromMember(state.directory()) || state.isListedWriter(grant.asn(), key);
    }

    /** Completes when the feed holds everything that was acknowledged before this call. */
    CompletableFuture<Void> waitUntilCurrent() {
        return barrier.waitUntilCurrent();
    }

    int countHostedNetworks(Fingerprint key) {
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
        return serveRead(client, () -> {
            limits.chargeRequest(client.account(), payload.length);
            SyncRequest request = SyncRequest.fromBytes(payload);
            CompletableFuture<Void> current = authorizeWhenCurrent(client.key(), client.grant());
            return request.queries().isEmpty()
                    ? current.thenApply(ignored -> createResponse(client, request))
                            .whenComplete((response, failure) -> {
                                if (request.isPeriodic()) {
                                    recordPolls(client, 1, failure == null);
                                }
                            })
                    : current.thenApplyAsync(ignored -> createResponse(client, request), ciphertextReader);
        });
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

    /** Returns null if this replica sends the update itself. A relay serves only bound hosts and holders of a member's grant. */
    private @Nullable HostRelays findRedirect(Client client, DirectoryFeed.Read read) {
        Directory directory = read.state().directory();
        int length = read.update().snapshot().length + read.update().deltas().readableBytes();
        boolean canUseRelays =
                (countHostedNetworks(client.key()) > 0 || client.grant().isFromMember(directory))
                        && directory.countSharedRelays() > 0;
        return canUseRelays && !updateBudget.admitUpdate(length)
                ? HostRelays.findForRedirect(directory, client.key())
                : null;
    }

    private ByteBuf createResponse(Client client, SyncRequest request) {
        DirectoryFeed.Read read;
        try {
            read = feed.readChanges(request.knownHeight());
        } catch (IOException e) {
            throw new CompletionException(e);
        }
        HostRelays redirect = request.acceptsRedirect() ? findRedirect(client, read) : null;
        if (redirect != null) {
            return SyncResponse.encodeRedirect(redirect.toBytes());
        }
        CiphertextHash digest = request.registerDigest();
        LostRegisters lost = feed.lostRegisters;
        boolean isDigestEqual =
                digest == null || lost.confirmsDigest(read.state().registers(), client.key(), digest);
        Map<Integer, RegisterRead> reads = new HashMap<>();
        Iterator<RegisterQuery> queries = request.queries().iterator();
        for (int length = 0; length < TARGET_READ_LENGTH && queries.hasNext(); ) {
            RegisterQuery query = lost.adjustQuery(queries.next());
            RegisterRead change = read.state()
                    .readRegister(
                            client.key(),
                            query,
                            register -> ciphertexts.findCiphertext(register.asn(), register.hash()));
            if (change != null) {
                reads.put(query.asn(), change);
                length += change instanceof RegisterRead.Present present ? present.ciphertext().length : 0;
            }
        }
        return new SyncResponse(read.update(), isDigestEqual && !queries.hasNext(), reads).toBuffer();
    }
}
