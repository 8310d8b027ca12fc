package org.hopproof.log.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.log.head.FeedView;
import org.hopproof.log.head.HeadResponder;
import org.hopproof.log.head.HostRelays;
import org.hopproof.log.head.ReadKeys;
import org.hopproof.log.head.SealedAppend;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Binary;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.rpc.RpcException;

/** Serves the head reads and sealed appends that shared relays carry for their hosts. Thread-safe. */
final class RelayedReadService implements AutoCloseable {
    private final ReadKeys keys;
    private final ClientService clients;
    private final DirectoryFeed feed;
    private final HistoryFile history;
    private final Supplier<List<HostRecord>> voters;
    private final Executor reader;
    private final Clock clock;
    private final JoinQueue joinQueue = new JoinQueue();

    /** A key takes a hundred times as long as a read, and must delay none. The limit on a connection's requests bounds the queue. */
    private final ExecutorService keySealer = Executors.newFixedThreadPool(
            Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)),
            new DefaultThreadFactory("log-read-keys", true));

    RelayedReadService(
            Identity identity,
            ClientService clients,
            DirectoryFeed feed,
            HistoryFile history,
            Supplier<List<HostRecord>> voters,
            Executor reader,
            Clock clock) {
        this.clock = clock;
        keys = new ReadKeys(identity);
        this.clients = clients;
        this.feed = feed;
        this.history = history;
        this.voters = voters;
        this.reader = reader;
    }

    CompletableFuture<ByteBuf> answerBatch(ClientService.Client relay, byte[] payload) {
        return clients.serveRead(relay, () -> {
            requireSharedRelay(relay);
            HeadProto.HeadBatch batch = Messages.parseMessage(HeadProto.HeadBatch.parser(), payload);
            clients.limits.chargeHeadReads(relay.account(), batch.getReadsCount());
            return clients.waitUntilCurrent()
                    .thenApplyAsync(ignored -> encodeReplies(batch), reader)
                    .whenComplete(
                            (response, failure) -> clients.recordPolls(relay, batch.getReadsCount(), failure == null));
        });
    }

    private ByteBuf encodeReplies(HeadProto.HeadBatch batch) {
        FeedView view = feed.getView();
        boolean areVotersPublished = Set.copyOf(voters.get())
                .equals(Set.copyOf(view.state().directory().getFederation().replicas()));
        try {
            return new HeadResponder(keys, view, feed.lostRegisters, history::findHead, areVotersPublished)
                    .answerBatch(batch);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    CompletableFuture<ByteBuf> sealKey(ClientService.Client relay, byte[] hostPublicKey) {
        return clients.serveRead(relay, () -> {
            requireSharedRelay(relay);
            return CompletableFuture.supplyAsync(() -> Unpooled.wrappedBuffer(keys.sealKey(hostPublicKey)), keySealer);
        });
    }

    /** The relay's account pays, since the relay can repeat the request. A host's denial must not close the relay's connection. */
    CompletableFuture<ByteBuf> appendSealed(ClientService.Client relay, byte[] payload, WriteService writes)
            throws RpcException {
        requireSharedRelay(relay);
        SealedAppend append = SealedAppend.open(keys, payload);
        ClientService.Client host =
                new ClientService.Client(append.getHost(), relay.grant(), relay.account(), relay.isCounted());
        return writes.appendCommands(host, append.getCommands())
                .thenApplyAsync(
                        outcomes -> Unpooled.wrappedBuffer(append.sealReply(
                                Binary.encode(output -> Binary.writeList(output, outcomes, Outcome::writeTo)))),
                        reader)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(RpcException.createUnavailable(
                        String.valueOf(RpcException.from(failure).getMessage()))));
    }

    /** Answers the first request of a host without a directory. A deferral needs no leader. */
    CompletableFuture<ByteBuf> listRelays(ClientService.Client host) {
        return clients.serveRead(host, () -> {
            int waitMillis = requestJoin(host);
            CompletableFuture<HostRelays> relays = waitMillis > 0
                    ? CompletableFuture.completedFuture(
                            new HostRelays(List.of(), feed.getDirectory().getHostCount(), waitMillis))
                    : clients.waitUntilCurrent().thenApply(ignored -> HostRelays.find(feed.getDirectory(), host.key()));
            return relays.thenApply(found -> Unpooled.wrappedBuffer(found.toBytes()));
        });
    }

    /** Returns the milliseconds that {@code host} must wait. Only a member's host without a route does. */
    private int requestJoin(ClientService.Client host) {
        Directory directory = feed.getDirectory();
        Predicate<Fingerprint> hasRoute = key -> {
            int hostIndex = directory.findHostIndex(key);
            return hostIndex >= 0 && directory.findHostRoute(hostIndex) != null;
        };
        if (!host.grant().isFromMember(directory) || hasRoute.test(host.key())) {
            return 0;
        }
        synchronized (joinQueue) {
            return (int) joinQueue.requestSlot(
                    host.grant().asn(),
                    host.key(),
                    directory.countSharedRelays(),
                    hasRoute,
                    TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos()));
        }
    }

    boolean isSharedRelay(Fingerprint key) {
        Directory directory = feed.getDirectory();
        RelayRecord relay = directory.findRelay(directory.findRelayIndex(key));
        return relay != null && relay.isShared();
    }

    private void requireSharedRelay(ClientService.Client client) {
        if (!isSharedRelay(client.key())) {
            throw new CompletionException(
                    new RpcException(RpcException.Code.DENIED, "only a shared relay may carry head reads"));
        }
    }

    @Override
    public void close() {
        keySealer.shutdown();
    }
}
