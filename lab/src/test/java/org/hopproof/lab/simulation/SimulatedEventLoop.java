package org.hopproof.lab.simulation;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * An event loop without a thread. Code is in it only while it runs a task, so a call from another loop is queued as in a
 * real process. {@link #execute} is thread-safe.
 */
final class SimulatedEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
    private final Thread simulationThread = Thread.currentThread();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Ticker ticker;
    private boolean isRunning;
    private boolean isStopped;

    SimulatedEventLoop(EventLoopGroup parent, Ticker ticker) {
        super(parent);
        this.ticker = ticker;
    }

    /** Runs up to {@code maxCount} of the tasks that are due, and returns whether there was one. */
    boolean runTasks(int maxCount) {
        isRunning = true;
        fetchFromScheduledTaskQueue(tasks);
        boolean hasTask = !tasks.isEmpty();
        for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            tasks.remove().run();
        }
        isRunning = false;
        return hasTask;
    }

    /** Makes later calls run at once, so that a {@code close} that waits for this loop returns. */
    void stop() {
        isStopped = true;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(simulationThread) && (isRunning || isStopped);
    }

    @Override
    public Ticker ticker() {
        return ticker;
    }

    @Override
    public EventLoopGroup parent() {
        return (EventLoopGroup) super.parent();
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        return register(promise);
    }

    @Override
    public Future<?> terminationFuture() {
        return newPromise();
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        stop();
        return newSucceededFuture(null);
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        stop();
    }

    @Override
    public boolean isShuttingDown() {
        return isStopped;
    }

    @Override
    public boolean isShutdown() {
        return isStopped;
    }

    @Override
    public boolean isTerminated() {
        return isStopped;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return isStopped;
    }
}
