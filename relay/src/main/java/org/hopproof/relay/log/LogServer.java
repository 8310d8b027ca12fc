package org.hopproof.relay.log;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.wire.Method;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.MetricSet;
import org.hopproof.net.TaskGuard;
import org.hopproof.net.Transport;
import org.hopproof.net.rpc.RpcClient;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.net.rpc.RpcServer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LogProxy} on one event loop, with its connections from hosts and one to each replica. Handshakes have another event loop, so that they delay no connected host. Thread-safe. */
public final class LogServer implements AutoCloseable {
    /** A host needs one. Those of its earlier processes may stay for a minute. */
    private static final int MAX_CONNECTIONS_PER_HOST = 16;

    /** About half a second of work. A further host is refused at once; it would otherwise time out after its handshake had cost as much. */
    private static final int MAX_WAITING_HANDSHAKE_COUNT = 256;

    private final Transport handshakeTransport;
    private final AtomicInteger waitingHandshakeCount = new AtomicInteger();
    private final Transport transport;
    private final EventLoop eventLoop;
    private final LogProxy proxy;
    private final Consumer<Channel> acceptor;
    private final Map<HostRecord, RpcClient> connectionsByReplica = new HashMap<>();
    private final Map<Integer, Integer> connectionCountsByAccount = new ConcurrentHashMap<>();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final LongAdder sentByteCount = new LongAdder();

    /** {@code client} supplies the replicas and the relay's grant, and stays open. */
    public LogServer(
            Identity identity,
            RemoteLogClient client,
            Supplier<Directory> directorySupplier,
            LongSupplier congestedMillisSupplier,
            Environment environment) {
        transport = new Transport("relay-log", 1, environment.interceptor());
        handshakeTransport = new Transport("relay-log-handshakes", 1, environment.interceptor());
        eventLoop = transport.getNextEventLoop();
        proxy = new LogProxy(
                new LogProxy.Ports() {
                    @Override
                    public Directory getDirectory() {
                        return directorySupplier.get();
                    }

                    @Override
                    public List<HostRecord> getReplicas() {
                        return client.getFederation().replicas();
                    }

                    @Override
                    public CompletableFuture<byte[]> callReplica(HostRecord replica, Method method, byte[] payload) {
                        return connectionsByReplica
                                .computeIfAbsent(replica, unused -> client.createConnection(transport, replica))
                                .call(method, payload);
                    }

                    @Override
                    public long getCongestedMillis() {
                        return congestedMillisSupplier.getAsLong();
                    }

                    @Override
                    public void scheduleTask(long delayMillis, Runnable task) {
                        eventLoop.schedule(TaskGuard.guardTask(task), delayMillis, TimeUnit.MILLISECONDS);
                    }

                    @Override
                    public CompletableFuture<byte[]> computeInBackground(Supplier<byte[]> task) {
                        return CompletableFuture.supplyAsync(task, transport::executeInBackground)
                                .whenCompleteAsync((result, failure) -> {}, eventLoop);
                    }
                },
                environment.clock());
        acceptor = RpcServer.createAcceptor(identity, RelayMethod.class, HostSession::new);
    }

    /** Moves {@code channel} to the event loop of handshakes, adds the handlers, and then runs {@code listener} there. */
    void adoptConnection(Channel channel, Runnable listener) {
        if (waitingHandshakeCount.get() >= MAX_WAITING_HANDSHAKE_COUNT) {
            channel.close();
            return;
        }
        waitingHandshakeCount.incrementAndGet();
        channel.deregister()
                .addListener(deregistered -> handshakeTransport
                        .getNextEventLoop()
                        .register(channel)
                        .addListener(registered -> {
                            waitingHandshakeCount.decrementAndGet();
                            if (registered.isSuccess() && channel.isActive()) {
                                acceptor.accept(channel);
                                listener.run();
                            }
                        }));
    }

    public void addMetrics(MetricSet metrics) {
        metrics.addGauge("relay_log_connections", "Connections from hosts' log clients", connectionCount.get());
        metrics.addCounter("relay_log_sent_bytes", "Bytes of heads, blocks and snapshots sent to hosts", sentByteCount);
    }

    @Override
    public void close() {
        handshakeTransport.close();
        transport.close();
    }

    private final class HostSession implements RpcServer.Session<RelayMethod> {
        private final Fingerprint host;
        private volatile @Nullable SessionGrant grant;

        /** The account for which this connection counts; -1 until the directory or a grant admits it. */
        private volatile int account = -1;

        private volatile boolean isWithinLimit = true;

        HostSession(Fingerprint host) {
            this.host = host;
            connectionCount.incrementAndGet();
            countConnection();
        }

        private void countConnection() {
            if (account < 0) {
                account = proxy.findAccount(host, grant);
                isWithinLimit = account < 0
                        || connectionCountsByAccount.merge(account, 1, Integer::sum) <= MAX_CONNECTIONS_PER_HOST;
            }
        }

        @Override
        public RpcServer.Access getAccess() {
            return isWithinLimit && account >= 0 && proxy.findAccount(host, grant) >= 0
                    ? RpcServer.Access.CLIENT
                    : RpcServer.Access.NONE;
        }

        @Override
        public EventLoop findEventLoop() {
            return eventLoop;
        }

        @Override
        public CompletableFuture<ByteBuf> handleRequest(RelayMethod method, byte[] payload) throws IOException {
            if (method == RelayMethod.HELLO && account < 0) {
                grant = proxy.verifyGrant(host, payload);
            }
            countConnection();
            if (!isWithinLimit) {
                throw new RpcException(
                        RpcException.Code.DENIED, "this host already has " + MAX_CONNECTIONS_PER_HOST + " connections");
            }
            return proxy.handleRequest(host, grant, method, payload).thenApply(response -> {
                sentByteCount.add(response.readableBytes());
                return response;
            });
        }

        @Override
        public void closeSession() {
            connectionCount.decrementAndGet();
            connectionCountsByAccount.computeIfPresent(account, (unused, count) -> count == 1 ? null : count - 1);
        }
    }
}
