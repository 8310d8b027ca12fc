package org.hopproof.lab.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/** One end of a TCP connection. Segments arrive in order, so a lost one delays those after it. */
final class SimulatedChannel extends AbstractChannel {
    private record Segment(int arrivalMillis, Runnable delivery) {}

    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final Queue<Segment> sentSegments = new ArrayDeque<>();
    private final SimulatedMachine localMachine;
    private final SimulatedMachine remoteMachine;
    private SimulatedChannel peer;
    private boolean isOpen = true;

    SimulatedChannel(SimulatedMachine localMachine, SimulatedMachine remoteMachine) {
        super(null);
        this.localMachine = localMachine;
        this.remoteMachine = remoteMachine;
    }

    /** Delivers the segments that have arrived, and returns whether none is left. */
    boolean deliverSegments(int nowMillis) {
        while (!sentSegments.isEmpty()
                && sentSegments.element().arrivalMillis <= nowMillis
                && !localMachine.isOutboundBlocked
                && !remoteMachine.isInboundBlocked) {
            sentSegments.remove().delivery.run();
        }
        return sentSegments.isEmpty();
    }

    private void sendSegment(Runnable delivery) {
        sendSegment(0, delivery);
    }

    private void sendSegment(int byteCount, Runnable delivery) {
        if (!eventLoop().isShutdown() || localMachine.resetsConnectionsOnCrash) {
            Simulator simulator = localMachine.simulator;
            int delayMillis = localMachine.queueSegment(byteCount)
                    + localMachine.drawDelayMillis()
                    + remoteMachine.drawDelayMillis();
            sentSegments.add(new Segment(simulator.getNowMillis() + delayMillis, delivery));
            simulator.addSendingChannel(this);
        }
    }

    private void handleConnectionRequest(ChannelPromise promise) {
        SimulatedChannel accepted =
                new SimulatedChannel(/* localMachine= */ remoteMachine, /* remoteMachine= */ localMachine);
        accepted.peer = this;
        if (!remoteMachine.isRunning() || !remoteMachine.getTransport().acceptChannel(accepted)) {
            eventLoop().execute(() -> promise.tryFailure(new ConnectException("connection refused")));
            return;
        }
        accepted.sendSegment(() -> eventLoop().execute(() -> {
            peer = accepted;
            if (promise.trySuccess()) {
                pipeline().fireChannelActive();
            } else {
                doClose();
            }
        }));
    }

    private void receiveBytes(byte[] bytes) {
        if (isOpen) {
            pipeline().fireChannelRead(alloc().buffer(bytes.length).writeBytes(bytes));
            pipeline().fireChannelReadComplete();
        }
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remoteAddress, SocketAddress localAddress, ChannelPromise promise) {
                closeFuture().addListener(closed -> promise.tryFailure(new ConnectException("closed")));
                sendSegment(() -> handleConnectionRequest(promise));
            }
        };
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer buffers) {
        for (; buffers.current() instanceof ByteBuf buffer; buffers.remove()) {
            byte[] bytes = ByteBufUtil.getBytes(buffer);
            sendSegment(bytes.length, () -> peer.eventLoop().execute(() -> peer.receiveBytes(bytes)));
        }
    }

    @Override
    protected void doClose() {
        isOpen = false;
        if (peer != null) {
            sendSegment(() -> peer.eventLoop().execute(peer::close));
        }
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress localAddress) {}

    @Override
    protected void doBeginRead() {}

    @Override
    protected boolean isCompatible(EventLoop eventLoop) {
        return true;
    }

    @Override
    protected SocketAddress localAddress0() {
        return localMachine.address.resolve();
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return remoteMachine.address.resolve();
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean isActive() {
        return isOpen && peer != null;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }
}
