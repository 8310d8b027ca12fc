package org.hopproof.log.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
    private static final int CLIENT_COUNT = 3000;
    private static final List<HostRecord> REPLICAS = IntStream.range(0, 3)
            .mapToObj(index ->
                    new HostRecord(new Address("127.0.0.1", 1 + index), new Fingerprint("%064x".formatted(index))))
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ReplicaSelector> clients = Stream.generate(() -> new ReplicaSelector(random))
            .limit(CLIENT_COUNT)
            .toList();
    private long nanos;

    /** Each client syncs every 5 s while {@code stopped} is down, or while all run if that is null. */
    private void runSyncs(int seconds, HostRecord stopped) {
        for (int elapsed = 0; elapsed < seconds; elapsed += 5, nanos += TimeUnit.SECONDS.toNanos(5)) {
            for (ReplicaSelector client : clients) {
                if (client.selectReplica(REPLICAS).equals(stopped)) {
                    client.recordFailure(stopped, REPLICAS, nanos);
                }
                client.recordSuccess();
                HostRecord probed = client.takeDueProbe(REPLICAS, nanos);
                if (probed != null && !probed.equals(stopped)) {
                    client.recordReady(probed);
                }
            }
        }
    }

    private List<Long> countClients() {
        return REPLICAS.stream()
                .map(replica -> clients.stream()
                        .filter(client -> client.selectReplica(REPLICAS).equals(replica))
                        .count())
                .toList();
    }

    @Test
    void rollingRestartLeavesTheClientsSpread() {
        runSyncs(5, null);
        List<Long> initial = countClients();
        assertThat(initial).allSatisfy(count -> assertThat(count).isBetween(900L, 1100L));

        for (HostRecord replica : REPLICAS) {
            runSyncs(10, replica);
            assertThat(countClients()).allSatisfy(count -> assertThat(count).isLessThan(CLIENT_COUNT * 7L / 10));
        }
        runSyncs(65, null);

        assertThat(countClients()).isEqualTo(initial);
    }

    @Test
    void successiveFailuresVisitEachReplicaAndALateOneIsIgnored() {
        ReplicaSelector client = clients.get(0);
        List<HostRecord> visited = new ArrayList<>();
        for (int attempt = 0; attempt < REPLICAS.size(); attempt++) {
            HostRecord selected = client.selectReplica(REPLICAS);
            visited.add(selected);
            client.recordFailure(selected, REPLICAS, nanos);
            client.recordFailure(selected, REPLICAS, nanos);
        }

        assertThat(visited).containsExactlyInAnyOrderElementsOf(REPLICAS);
    }
}
