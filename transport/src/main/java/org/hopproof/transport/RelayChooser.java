package org.hopproof.transport;

import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Timing;

/** Picks a host's relays from the shared ones in the directory. Stateless. */
final class RelayChooser {
    /** Relays within this of the nearest count as equally near, so that the hosts of a site spread over its relays. */
    private static final long NEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.NEAR_MILLIS);

    private static final int CONNECTS_PER_BATCH = 32;

    /** Where most relays are near, so few are enough. In a general start, all hosts would otherwise connect to all relays. */
    private static final int FIRST_BATCH_SIZE = 4;

    /** Exceeds the 5 s after which glibc asks the next name server. */
    static final long RESOLVE_TIMEOUT_MILLIS = 8_000;

    private RelayChooser() {}

    /** Returns the shared relays by index. */
    static Map<Integer, RelayRecord> listShared(Directory directory) {
        Map<Integer, RelayRecord> shared = new LinkedHashMap<>();
        for (int index = 0; index < directory.getRelayCount(); index++) {
            RelayRecord relay = directory.findRelay(index);
            if (relay != null && relay.isShared()) {
                shared.put(index, relay);
            }
        }
        return shared;
    }

    /** Returns the indexes of those of {@code addresses} that are listed, in their order. */
    static int[] findConfigured(Map<Integer, RelayRecord> shared, List<Address> addresses) {
        return addresses.stream()
                .flatMap(address -> shared.entrySet().stream()
                        .filter(entry -> entry.getValue().address().equals(address))
                        .limit(1))
                .mapToInt(Map.Entry::getKey)
                .distinct()
                .toArray();
    }

    /** Keeps those of {@code current} that are still shared, and adds near ones up to two. It blocks while it measures. */
    static int[] chooseNearest(Map<Integer, RelayRecord> shared, int[] current, Transport transport)
            throws InterruptedException {
        int[] kept = IntStream.of(current).filter(shared::containsKey).toArray();
        if (kept.length == Math.min(HostRoute.MAX_RELAY_COUNT, shared.size())) {
            return kept;
        }
        List<Integer> candidates = new ArrayList<>(shared.keySet());
        Collections.shuffle(candidates);
        if (candidates.size() > HostRoute.MAX_RELAY_COUNT) {
            sortByDistance(candidates, measureCandidates(shared, candidates, kept, transport));
        }
        return IntStream.concat(IntStream.of(kept), candidates.stream().mapToInt(Integer::intValue))
                .distinct()
                .limit(HostRoute.MAX_RELAY_COUNT)
                .toArray();
    }

    /** Returns at least the nearest two of those {@code relays} that accept a connection, in order. It blocks while it measures. */
    static List<Integer> listReachable(Map<Integer, RelayRecord> relays, Transport transport)
            throws InterruptedException {
        List<Integer> candidates = new ArrayList<>(relays.keySet());
        Collections.shuffle(candidates);
        Map<Integer, Long> nanos = measureCandidates(relays, candidates, new int[0], transport);
        candidates.retainAll(nanos.keySet());
        sortByDistance(candidates, nanos);
        return candidates;
    }

    /**
     * Like {@link #listReachable}, but always measures {@code current}. Another relay precedes one of those only if it is
     * clearly nearer, so that jitter moves no host.
     */
    static List<Integer> rankRelays(Map<Integer, RelayRecord> relays, int[] current, Transport transport)
            throws InterruptedException {
        List<Integer> used = IntStream.of(current).boxed().toList();
        List<Integer> candidates = new ArrayList<>(relays.keySet());
        Collections.shuffle(candidates);
        candidates.sort(Comparator.comparing(index -> !used.contains(index)));
        Map<Integer, Long> nanos = measureCandidates(relays, candidates, new int[0], transport);
        candidates.retainAll(nanos.keySet());
        long nearNanos = NEAR_NANOS + nanos.values().stream().min(Long::compare).orElse(0L);
        candidates.sort(Comparator.comparingLong(index -> Math.max(
                nearNanos, nanos.getOrDefault(index, Long.MAX_VALUE) - (used.contains(index) ? NEAR_NANOS / 2 : 0))));
        return candidates;
    }

    private static void sortByDistance(List<Integer> candidates, Map<Integer, Long> nanos) {
        long nearNanos = NEAR_NANOS + nanos.values().stream().min(Long::compare).orElse(0L);
        candidates.sort(
                Comparator.comparingLong(index -> Math.max(nearNanos, nanos.getOrDefault(index, Long.MAX_VALUE))));
    }

    /** Leaves out the relays that are no longer listed. */
    static List<Address> listAddresses(Directory directory, int[] relayIndexes) {
        return IntStream.of(relayIndexes)
                .mapToObj(directory::findRelay)
                .filter(Objects::nonNull)
                .map(RelayRecord::address)
                .toList();
    }

    /**
     * Measures the candidates by IP address, so that DNS time is not taken for distance. It stops waiting for names once it
     * has enough relays within {@link #NEAR_NANOS}, since no other could rank before them.
     */
    private static Map<Integer, Long> measureCandidates(
            Map<Integer, RelayRecord> shared, List<Integer> candidates, int[] kept, Transport transport)
            throws InterruptedException {
        Map<Integer, CompletableFuture<InetSocketAddress>> lookups = new LinkedHashMap<>();
        CountDownLatch finished = new CountDownLatch(candidates.size());
        for (int index : candidates) {
            Address address = Objects.requireNonNull(shared.get(index)).address();
            lookups.put(index, transport.resolveAsync(address));
        }
        lookups.values().forEach(lookup -> lookup.thenRun(finished::countDown));
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RESOLVE_TIMEOUT_MILLIS);
        Map<Integer, Long> nanos = new HashMap<>();
        while (true) {
            boolean isLastRound = finished.await(Timing.REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    || System.nanoTime() - endNanos >= 0;
            measureConnects(getResolvedAddresses(lookups), transport)
                    .forEach((index, connectNanos) -> nanos.merge(index, connectNanos, Math::min));
            if (isLastRound || hasNearRelays(nanos, kept)) {
                return nanos;
            }
        }
    }

    /** Returns whether no further relay could rank before those that are kept or measured. */
    private static boolean hasNearRelays(Map<Integer, Long> nanos, int[] kept) {
        IntStream nearIndexes = nanos.entrySet().stream()
                .filter(entry -> entry.getValue() <= NEAR_NANOS)
                .mapToInt(Map.Entry::getKey);
        return IntStream.concat(IntStream.of(kept), nearIndexes).distinct().count() >= HostRoute.MAX_RELAY_COUNT;
    }

    /** Returns the IP addresses that {@code lookups} have found so far, in their order. */
    private static Map<Integer, Address> getResolvedAddresses(
            Map<Integer, CompletableFuture<InetSocketAddress>> lookups) {
        Map<Integer, Address> addresses = new LinkedHashMap<>();
        lookups.forEach((index, lookup) -> {
            InetSocketAddress resolved = lookup.getNow(null);
            if (resolved != null && !resolved.isUnresolved()) {
                addresses.put(index, new Address(resolved.getAddress().getHostAddress(), resolved.getPort()));
            }
        });
        return addresses;
    }

    /** Returns the time of a TCP handshake with each relay that completed one in time: the better of two, for a cold JVM's sake. */
    private static Map<Integer, Long> measureConnects(Map<Integer, Address> addresses, Transport transport)
            throws InterruptedException {
        List<Integer> candidates = List.copyOf(addresses.keySet());
        Map<Integer, Long> nanos = new ConcurrentHashMap<>();
        for (int start = 0, end; start < candidates.size() && !hasNearRelays(nanos, new int[0]); start = end) {
            end = Math.min(candidates.size(), start == 0 ? FIRST_BATCH_SIZE : start + CONNECTS_PER_BATCH);
            List<Integer> batch = candidates.subList(start, end);
            for (int round = 0; round < 2; round++) {
                List<ChannelFuture> attempts = new ArrayList<>();
                Semaphore completions = new Semaphore(0);
                for (int index : batch) {
                    long startNanos = System.nanoTime();
                    Address address = Objects.requireNonNull(addresses.get(index));
                    attempts.add(transport
                            .connect(transport.getNextEventLoop(), address, channel -> {})
                            .addListener(attempt -> {
                                if (attempt.isSuccess()) {
                                    nanos.merge(index, System.nanoTime() - startNanos, Math::min);
                                }
                                completions.release();
                            }));
                }
                long sentNanos = System.nanoTime();
                int remainingCount = batch.size();
                while (remainingCount > 0
                        && completions.tryAcquire(
                                sentNanos + getWaitNanos(nanos) - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    remainingCount--;
                }
                attempts.forEach(attempt -> attempt.channel().close());
            }
        }
        return Map.copyOf(nanos);
    }

    /** Returns the time after which a handshake can no longer rank among the nearest, so that a silent relay costs no timeout. */
    private static long getWaitNanos(Map<Integer, Long> nanos) {
        return nanos.values().stream()
                .sorted()
                .skip(HostRoute.MAX_RELAY_COUNT - 1)
                .findFirst()
                .map(secondNanos -> secondNanos + NEAR_NANOS)
                .orElse(TimeUnit.MILLISECONDS.toNanos(Timing.REPLY_TIMEOUT_MILLIS));
    }
}
