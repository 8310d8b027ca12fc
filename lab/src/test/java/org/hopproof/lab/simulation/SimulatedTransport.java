package org.hopproof.lab.simulation;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;

/** The event loops and connections of one process, from its start to its crash. */
final class SimulatedTransport extends Transport {
    private static final int EVENT_LOOP_COUNT = 2;

    final List<SimulatedEventLoop> eventLoops =
            getEventLoops().stream().map(SimulatedEventLoop.class::cast).toList();

    private final SimulatedMachine machine;
    private final List<Channel> channels = new ArrayList<>();
    private Consumer<Channel> acceptInitializer;

    private static final class Group extends MultithreadEventLoopGroup {
        Group(Ticker ticker) {
            super(EVENT_LOOP_COUNT, (Executor) Runnable::run, ticker);
        }

        @Override
        protected EventLoop newChild(Executor unused, Object... arguments) {
            return new SimulatedEventLoop(this, (Ticker) arguments[0]);
        }
    }

    SimulatedTransport(SimulatedMachine machine) {
        super(new Group(machine.simulator.ticker));
        this.machine = machine;
    }

    @Override
    public Channel listen(Address address, Consumer<Channel> initializer) {
        acceptInitializer = initializer;
        return registerChannel(getNextEventLoop(), new SimulatedChannel(machine, machine), channel -> {});
    }

    @Override
    public ChannelFuture connect(EventLoop eventLoop, Address target, Consumer<Channel> initializer) {
        SimulatedChannel channel = new SimulatedChannel(machine, machine.simulator.getMachine(target));
        return registerChannel(eventLoop, channel, initializer)
                .connect(target.resolve())
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public ChannelFuture connectDatagram(Channel connection, Address target) {
        return connection.newFailedFuture(new IOException("the simulation has no UDP"));
    }

    @Override
    public void executeInBackground(Runnable task) {
        getNextEventLoop().execute(task);
    }

    /** Returns false if the process does not listen. */
    boolean acceptChannel(Channel channel) {
        if (acceptInitializer != null) {
            registerChannel(getNextEventLoop(), channel, acceptInitializer);
        }
        return acceptInitializer != null;
    }

    private Channel registerChannel(EventLoop eventLoop, Channel channel, Consumer<Channel> initializer) {
        channel.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel registered) {
                initializer.accept(registered);
            }
        });
        eventLoop.register(channel);
        channels.add(channel);
        return channel;
    }

    /** Bypasses the pipelines, as the end of a process does. */
    @Override
    public void close() {
        eventLoops.forEach(SimulatedEventLoop::stop);
        List.copyOf(channels).forEach(channel -> channel.unsafe().close(channel.voidPromise()));
    }
}
