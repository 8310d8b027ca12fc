package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.net.Address;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Polling;
import org.hopproof.net.TestAddresses;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.Test;

class RelayChooserTest {
    private static final Fingerprint FINGERPRINT = Fingerprint.fromBytes(new byte[32]);

    @Test
    void prefersRunningRelaysWithSlowNamesToFailedOnes() throws Exception {
        Address running = TestAddresses.reserveAddress();
        Address failed = TestAddresses.reserveAddress();
        Map<Integer, RelayRecord> shared = new HashMap<>();
        for (int index = 0; index < 30; index++) {
            Address address = index < 2 ? new Address("relay" + index + ".example", running.port()) : failed;
            shared.put(index, new RelayRecord(address, FINGERPRINT, true));
        }
        try (Transport transport = new Transport("slow-dns", 1, Transport.Interceptor.NONE) {
            @Override
            protected InetSocketAddress resolveName(Address target) {
                return new CompletableFuture<InetSocketAddress>()
                        .completeOnTimeout(running.resolve(), 3L * Timing.REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        }) {
            transport.listen(running, channel -> {});

            assertThat(RelayChooser.chooseNearest(shared, new int[0], transport))
                    .containsExactlyInAnyOrder(0, 1);
        }
    }

    /** A call is repeated, since a loaded machine can make a relay look distant. */
    @Test
    void nameThatTimesOutDoesNotDelayTheChoiceOfTwoNearRelays() throws Exception {
        Address running = TestAddresses.reserveAddress();
        Map<Integer, RelayRecord> shared = Map.of(
                0, new RelayRecord(running, FINGERPRINT, true),
                1, new RelayRecord(running, FINGERPRINT, true),
                2, new RelayRecord(new Address("relay.example", running.port()), FINGERPRINT, true));
        CompletableFuture<InetSocketAddress> lookup = new CompletableFuture<>();
        try (Transport transport = new Transport("hung-dns", 1, Transport.Interceptor.NONE) {
            @Override
            protected InetSocketAddress resolveName(Address target) {
                return lookup.join();
            }
        }) {
            transport.listen(running, channel -> {});

            Polling.waitUntil(() -> {
                long startNanos = System.nanoTime();
                int[] chosen = RelayChooser.chooseNearest(shared, new int[0], transport);
                return IntStream.of(chosen).allMatch(index -> index < 2)
                        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                                < RelayChooser.RESOLVE_TIMEOUT_MILLIS;
            });
        } finally {
            lookup.complete(running.resolve());
        }
    }
}
