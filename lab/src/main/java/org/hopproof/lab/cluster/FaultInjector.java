package org.hopproof.lab.cluster;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Transport;

/**
 * Applies a lab's {@link Faults} inside one process. Each connection between two processes is controlled, in both
 * directions, by the process that opened it; routers' connections pass through no injector. Thread-safe.
 */
final class FaultInjector implements Transport.Interceptor, Clock {
    /** The bytes that the connections to other processes of the lab have received. */
    final LongAdder receivedByteCount = new LongAdder();

    private final String processName;
    private final Map<Address, String> namesByAddress;
    private final Map<Channel, String> targetNames = new ConcurrentHashMap<>();
    private volatile Faults faults = Faults.NONE;
    private volatile long clockOffsetMillis;

    FaultInjector(String processName, Map<Address, String> namesByAddress) {
        this.processName = processName;
        this.namesByAddress = namesByAddress;
    }

    /** Each connection follows {@code newFaults} from the next task of its event loop on. */
    void setFaults(Faults newFaults) {
        faults = newFaults;
        clockOffsetMillis = newFaults.clockOffsets().getOrDefault(processName, 0L);
        targetNames.forEach(
                (channel, targetName) -> channel.eventLoop().execute(() -> applyFaults(channel, targetName)));
    }

    @Override
    public void interceptConnection(Address target, ChannelPipeline pipeline) {
        String targetName = namesByAddress.get(target);
        if (targetName != null) {
            Channel channel = pipeline.channel();
            pipeline.addFirst(new ReceivedByteCounter(receivedByteCount));
            targetNames.put(channel, targetName);
            channel.closeFuture().addListener(closed -> targetNames.remove(channel));
            applyFaults(channel, targetName);
        }
    }

    private void applyFaults(Channel channel, String targetName) {
        Faults current = faults;
        FaultHandler.applyConditions(
                channel.pipeline(),
                current.getCondition(processName, targetName),
                current.getCondition(targetName, processName));
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis() + clockOffsetMillis;
    }
}
