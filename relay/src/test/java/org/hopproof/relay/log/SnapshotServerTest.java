package org.hopproof.relay.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.head.RelayMethod;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.log.wire.Method;
import org.hopproof.net.HostRecord;
import org.hopproof.net.rpc.RpcException;
import org.junit.jupiter.api.Test;

/** 1,000 hosts download without end, in virtual time, over an uplink with one queue. */
class SnapshotServerTest implements LogProxy.Ports {
    private static final int HOST_COUNT = 1000;
    private static final int UPLINK_BYTES_PER_MILLI = 50_000;
    private static final int ROUND_TRIP_MILLIS = 20;
    private static final int SNAPSHOT_LENGTH = 4 * RelayMethod.PAGE_LENGTH;

    private final VirtualTime time = new VirtualTime();
    private final InMemoryLog log = new InMemoryLog();
    private final SnapshotServer server = new SnapshotServer(this, new BlockCache(), time);
    private final long[] bytesByHost = new long[HOST_COUNT];
    private double uplinkFreeMillis;
    private double maxQueueMillis;
    private long maxWaitMillis;
    private boolean areLookupsWaiting;

    private void startDownloads() {
        log.listAsns(1);
        IntStream.range(0, HOST_COUNT).forEach(this::requestChunk);
    }

    private void requestChunk(int hostIndex) {
        long requestMillis = time.getWallMillis();
        try {
            server.readChunk(hostIndex, HeadProto.SnapshotRequest.getDefaultInstance())
                    .thenAccept(response -> {
                        int length = Messages.parseMessage(HeadProto.SnapshotChunk.parser(), response)
                                .getContent()
                                .size();
                        long nowMillis = time.getWallMillis();
                        bytesByHost[hostIndex] += length;
                        uplinkFreeMillis =
                                Math.max(uplinkFreeMillis, (double) nowMillis) + 1.0 * length / UPLINK_BYTES_PER_MILLI;
                        maxQueueMillis = Math.max(maxQueueMillis, uplinkFreeMillis - nowMillis);
                        maxWaitMillis = Math.max(maxWaitMillis, (long) uplinkFreeMillis - requestMillis);
                        time.scheduleTask(
                                (long) uplinkFreeMillis - nowMillis + ROUND_TRIP_MILLIS, () -> requestChunk(hostIndex));
                    });
        } catch (RpcException e) {
            throw new AssertionError(e);
        }
    }

    private double measureUplinkShare(long millis) {
        long startBytes = LongStream.of(bytesByHost).sum();
        maxQueueMillis = 0;
        time.runFor(millis);
        return (LongStream.of(bytesByHost).sum() - startBytes) / (double) UPLINK_BYTES_PER_MILLI / millis;
    }

    @Test
    void snapshotsFillAnIdleUplinkFairlyAndGiveWayToLookups() {
        startDownloads();
        // The first hosts get long chunks, since no others wait yet.
        time.runFor(1000);
        Arrays.fill(bytesByHost, 0);
        assertThat(measureUplinkShare(10_000)).isGreaterThan(0.9);
        assertThat(LongStream.of(bytesByHost).max().orElseThrow())
                .isLessThan(2 * LongStream.of(bytesByHost).min().orElseThrow());

        areLookupsWaiting = true;
        time.runFor(1500);
        assertThat(measureUplinkShare(3000)).isBetween(0.01, 0.3);
        assertThat(maxQueueMillis).isLessThan(10);
        assertThat(maxWaitMillis).isLessThan(5000);

        areLookupsWaiting = false;
        time.runFor(2000);
        assertThat(measureUplinkShare(1000)).isGreaterThan(0.9);
    }

    @Override
    public Directory getDirectory() {
        return log.getDirectory();
    }

    @Override
    public List<HostRecord> getReplicas() {
        return List.of();
    }

    @Override
    public CompletableFuture<byte[]> callReplica(HostRecord replica, Method method, byte[] payload) {
        throw new AssertionError("a snapshot needs no replica");
    }

    @Override
    public long getCongestedMillis() {
        return areLookupsWaiting ? time.getWallMillis() : 0;
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        time.scheduleTask(delayMillis, task);
    }

    @Override
    public CompletableFuture<byte[]> computeInBackground(Supplier<byte[]> task) {
        return CompletableFuture.completedFuture(new byte[SNAPSHOT_LENGTH]);
    }
}
