package org.hopproof.relay.store;

import io.netty.util.concurrent.Ticker;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.relay.bundle.BundleFrames;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Asks around for the bundles that no announcement has brought: first a near relay, then the network's own relays, and
 * from then on near and any relays in turn, ever more rarely. A network's own relay also asks its hosts. The log does not
 * say which networks seal, so this never ends for those that do not. Confined to the thread of the {@link BundleService}.
 */
final class QuerySchedule {
    /** For each tick. The offers for so many take about a tick to check. */
    private static final int MAX_NETWORK_COUNT = 1024;

    private static final int HOME_ATTEMPT = 1;
    private static final int MAX_DOUBLING_COUNT = 16;

    private final BundlePeers peers;
    private final RelayTopology topology;
    private final Ticker ticker;

    // By network index.
    private final BitSet pendingNetworks = new BitSet();
    private int[] attemptCounts = new int[0];
    private long[] attemptNanos = new long[0];

    private int nextIndex;
    private int tickCount;

    QuerySchedule(BundlePeers peers, RelayTopology topology, Ticker ticker) {
        this.peers = peers;
        this.topology = topology;
        this.ticker = ticker;
    }

    /** Schedules queries for a network until it needs no source. */
    void addNetwork(int index) {
        pendingNetworks.set(index);
    }

    /** Starts over for a network that has a new epoch, or whose bundle has lost its sources. */
    void resetNetwork(int index) {
        addNetwork(index);
        if (index < attemptCounts.length) {
            attemptCounts[index] = 0;
        }
    }

    /** {@code needsSource} takes a network index. */
    void sendQueries(Directory directory, IntSet newRelays, IntPredicate needsSource) {
        if (attemptCounts.length < directory.getSize()) {
            pendingNetworks.set(attemptCounts.length, directory.getSize());
            attemptCounts = Arrays.copyOf(attemptCounts, directory.getSize());
            attemptNanos = Arrays.copyOf(attemptNanos, directory.getSize());
        }
        long nowNanos = ticker.nanoTime();
        for (int index = 0; !newRelays.isEmpty() && index < directory.getSize(); index++) {
            if (attemptCounts[index] > HOME_ATTEMPT && hasHomeRelay(directory, index, newRelays)) {
                attemptCounts[index] = HOME_ATTEMPT;
            }
        }
        Int2ObjectOpenHashMap<IntList> queries = new Int2ObjectOpenHashMap<>();
        tickCount++;
        int networkCount = 0;
        for (int remaining = pendingNetworks.cardinality();
                remaining > 0 && networkCount < MAX_NETWORK_COUNT;
                remaining--) {
            int following = pendingNetworks.nextSetBit(nextIndex);
            int index = following >= 0 ? following : pendingNetworks.nextSetBit(0);
            nextIndex = index + 1;
            if (attemptCounts[index] > 0 && nowNanos - attemptNanos[index] < getPauseNanos(attemptCounts[index])) {
                continue;
            }
            if (needsSource.test(index)) {
                choosePeers(
                        directory,
                        index,
                        peerId -> queries.computeIfAbsent(peerId, unused -> new IntArrayList())
                                .add(directory.getAsn(index)));
                attemptCounts[index]++;
                attemptNanos[index] = nowNanos;
                networkCount++;
            } else {
                pendingNetworks.clear(index);
            }
        }
        queries.forEach((peerId, asns) -> BundleFrames.writeQuery(asns, frame -> peers.sendFrame(peerId, frame)));
    }

    private static long getPauseNanos(int attemptCount) {
        return Math.min(
                BundleStore.RETENTION_NANOS,
                TimeUnit.MILLISECONDS.toNanos(Timing.PROBE_INTERVAL_MILLIS)
                        << Math.min(attemptCount, MAX_DOUBLING_COUNT));
    }

    private void choosePeers(Directory directory, int index, IntConsumer output) {
        int attempt = attemptCounts[index];
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            HostRoute route = findRoute(directory, index, slot);
            if (route != null && route.hasRelay(peers.getOwnIndex())) {
                output.accept(BundlePeers.getHostId(directory.getHostIndex(index, slot)));
            }
            if (route != null && attempt == HOME_ATTEMPT) {
                Arrays.stream(route.relayIndexes()).forEach(output);
            }
        }
        IntList near = topology.getNearRelays();
        IntList candidates = attempt % 2 == 0 && !near.isEmpty() ? near : topology.getConnectedRelays();
        if (attempt != HOME_ATTEMPT && !candidates.isEmpty()) {
            // One relay for a whole tick keeps the frames few, and the hash keeps the pauses from selecting the same
            // one.
            int choice = HashCommon.murmurHash3(tickCount + (peers.getOwnIndex() << 16));
            output.accept(candidates.getInt(Math.floorMod(choice, candidates.size())));
        }
    }

    private static boolean hasHomeRelay(Directory directory, int index, IntSet relays) {
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            HostRoute route = findRoute(directory, index, slot);
            if (route != null && Arrays.stream(route.relayIndexes()).anyMatch(relays::contains)) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable HostRoute findRoute(Directory directory, int index, int slot) {
        int hostIndex = directory.getHostIndex(index, slot);
        return hostIndex < 0 ? null : directory.findHostRoute(hostIndex);
    }
}
