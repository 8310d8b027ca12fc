package org.hopproof.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group of event loops through which a process opens every socket. Links take their time from the {@link
 * EventLoop#ticker} of their loop, so a subclass with its own loops and connections runs them in virtual time.
 * Thread-safe.
 */
public class Transport implements AutoCloseable {
    /** Sees each outbound connection before its other handlers are added. A lab injects network faults here. */
    @FunctionalInterface
    public interface Interceptor {
        Interceptor NONE = (target, pipeline) -> {};

        void interceptConnection(Address target, ChannelPipeline pipeline);
    }

    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    /** A TLS handshake takes three passes of its event loop, and about 2 ms of them. */
    static final int MAX_WAITING_CONNECTIONS_PER_LOOP = 32;

    private static final ExecutorService BACKGROUND = Executors.newFixedThreadPool(
            2 * Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory("background", true));

    private final EventLoopGroup group;
    private final List<EventLoop> eventLoops = new ArrayList<>();
    private final Interceptor interceptor;
    private final NameResolver resolver = new NameResolver(this::resolveName);

    public Transport(String threadName, int threadCount, Interceptor interceptor) {
        this(threadName, threadCount, interceptor, false);
    }

    /** For a subclass that overrides {@link #connect}, {@link #listen(Address, Consumer)} and {@link #executeInBackground}. */
    protected Transport(EventLoopGroup group) {
        this.group = group;
        interceptor = Interceptor.NONE;
        group.forEach(executor -> eventLoops.add((EventLoop) executor));
    }

    /** Creates event loops that trade latency for larger batches as they get busy. See {@link PollInterval}. */
    public static Transport createPaced(String threadName, int threadCount, Interceptor interceptor) {
        return new Transport(threadName, threadCount, interceptor, true);
    }

    private Transport(String threadName, int threadCount, Interceptor interceptor, boolean isPaced) {
        IoHandlerFactory factory = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        this.interceptor = interceptor;
        group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                isPaced ? executor -> new PacedIoHandler(factory.newHandler(executor)) : factory);
        group.forEach(executor -> eventLoops.add((EventLoop) executor));
        eventLoops.forEach(eventLoop -> eventLoop.terminationFuture().addListener(termination -> {
            if (!termination.isSuccess()) {
                TaskGuard.reportFatalFailure(threadName, termination.cause());
            }
        }));
    }

    public List<EventLoop> getEventLoops() {
        return List.copyOf(eventLoops);
    }

    public EventLoop getNextEventLoop() {
        return group.next();
    }

    /** Runs a task that would stall an event loop, on one of two threads for each processor. */
    public void executeInBackground(Runnable task) {
        BACKGROUND.execute(task);
    }

    /** Binds {@code address} and returns the server channel. Accepted connections are spread over the event loops. */
    public Channel listen(Address address, Consumer<Channel> initializer) throws IOException {
        return listen(group, address, initializer);
    }

    /** The same, but accepts on {@code acceptLoop}, and closes a connection at once if many wait for their event loops, or {@code maxOpenCount} are open. */
    public Channel listenWithLimit(
            EventLoop acceptLoop, long maxOpenCount, Address address, Consumer<Channel> initializer)
            throws IOException {
        AcceptLimit limit = new AcceptLimit(MAX_WAITING_CONNECTIONS_PER_LOOP * eventLoops.size(), maxOpenCount);
        return bindServer(
                acceptLoop, group, address, server -> server.pipeline().addLast(limit), channel -> {
                    limit.recordRegistration(channel);
                    initializer.accept(channel);
                });
    }

    /** Binds {@code address} so that accepted connections run on {@code eventLoops}, which may be a single one. */
    public static Channel listen(EventLoopGroup eventLoops, Address address, Consumer<Channel> initializer)
            throws IOException {
        return listen(eventLoops, address, server -> {}, initializer);
    }

    /** The same, where {@code serverInitializer} gets the server channel before it is bound. If it throws, the bind fails. */
    public static Channel listen(
            EventLoopGroup eventLoops,
            Address address,
            Consumer<Channel> serverInitializer,
            Consumer<Channel> initializer)
            throws IOException {
        return bindServer(eventLoops.next(), eventLoops, address, serverInitializer, initializer);
    }

    private static Channel bindServer(
            EventLoop acceptLoop,
            EventLoopGroup eventLoops,
            Address address,
            Consumer<Channel> serverInitializer,
            Consumer<Channel> initializer)
            throws IOException {
        ChannelFuture future = new ServerBootstrap()
                .group(acceptLoop, eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(wrapInitializer(serverInitializer.andThen(SocketTuning::replaceBbr)))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(wrapInitializer(initializer))
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!future.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + future.cause().getMessage(), future.cause());
        }
        return future.channel();
    }

    /**
     * Starts a connection on {@code eventLoop}. The host name is resolved on another thread. The future's listeners run on
     * {@code eventLoop} and its channel can be closed, even if no socket could be opened.
     */
    public ChannelFuture connect(EventLoop eventLoop, Address target, Consumer<Channel> initializer) {
        ChannelFuture registration = new Bootstrap()
                .group(eventLoop)
                .channelFactory((ChannelFactory<Channel>) this::openSocket)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(wrapInitializer(channel -> {
                    SocketTuning.replaceBbr(channel);
                    SocketTuning.enlargeReceiveWindow(channel);
                    interceptor.interceptConnection(target, channel.pipeline());
                    initializer.accept(channel);
                }))
                .register();
        if (registration.cause() != null) {
            return adaptFailure(eventLoop, registration);
        }
        Channel channel = registration.channel();
        var connected = channel.newPromise();
        connected.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        ChannelFutureListener failOnClose = ignored -> {
            if (!connected.isDone()) {
                connected.tryFailure(new ClosedChannelException());
            }
        };
        channel.closeFuture().addListener(failOnClose);
        registration.addListener(ignored ->
                resolveAsync(target).thenAccept(resolved -> connectIfOpen(resolved, connected, failOnClose)));
        return connected;
    }

    private static void connectIfOpen(
            InetSocketAddress resolved, ChannelPromise connected, ChannelFutureListener failOnClose) {
        Channel channel = connected.channel();
        try {
            channel.eventLoop().execute(() -> {
                if (!connected.isDone()) {
                    // If the system call fails, Netty closes the channel before it gives the promise the cause.
                    channel.closeFuture().removeListener(failOnClose);
                    channel.connect(resolved, connected);
                    channel.closeFuture().addListener(failOnClose);
                }
            });
        } catch (RejectedExecutionException ignored) {
            // The shutdown of the event loop has closed the channel, and so failed the promise.
        }
    }

    /** Resolves {@code target} without blocking. The result of a failed lookup is an unresolved address. */
    public CompletableFuture<InetSocketAddress> resolveAsync(Address target) {
        return resolver.resolveAsync(target);
    }

    /** Blocks until the name servers answer or time out. */
    protected InetSocketAddress resolveName(Address target) {
        return target.resolve();
    }

    /** Throws if the process or the machine has no free file descriptor. */
    protected Channel openSocket() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }

    /** Replaces Netty's failure to open a socket, which notifies on a global thread and has a channel whose {@code close} throws. */
    private static ChannelFuture adaptFailure(EventLoop eventLoop, ChannelFuture failure) {
        // Loading EmbeddedChannel discards the compiled code of every pipeline, so other failures must not do that.
        if (failure.channel() instanceof SocketChannel || failure.channel() instanceof DatagramChannel) {
            return failure;
        }
        Channel closed = new EmbeddedChannel();
        closed.close();
        return new DefaultChannelPromise(closed, eventLoop).setFailure(failure.cause());
    }

    /**
     * Starts to connect a UDP socket with the event loop and both addresses of the TCP {@code connection}.
     *
     * @param target the address that this process dialed for {@code connection}, or null if it accepted it
     */
    public ChannelFuture connectDatagram(Channel connection, @Nullable Address target) {
        ChannelFuture connected = new Bootstrap()
                .group(connection.eventLoop())
                .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(wrapInitializer(channel -> {
                    if (target != null) {
                        interceptor.interceptConnection(target, channel.pipeline());
                    }
                }))
                .connect(connection.remoteAddress(), connection.localAddress());
        return connected.cause() == null ? connected : adaptFailure(connection.eventLoop(), connected);
    }

    private static ChannelInitializer<Channel> wrapInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        startShutdown();
        group.terminationFuture().awaitUninterruptibly();
    }

    /** As {@link #close}, without waiting, so an event loop may call it. */
    public void startShutdown() {
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    }
}
