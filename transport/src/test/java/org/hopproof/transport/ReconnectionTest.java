package org.hopproof.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;
import org.hopproof.net.Transport;
import org.hopproof.relay.Relay;
import org.hopproof.relay.RelayNetwork;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.store.BundleSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Relay 0 closes every connection before its handshake, as one that is short of CPU does after a timeout. */
class ReconnectionTest {
    /** Enough for the delay to double up to 3.2 s. */
    private static final int DIALER_COUNT = 160;

    private static final int ATTEMPT_COUNT = 7;

    /** The sum of the shortest delays between that many attempts. Without a backoff they take 1.2 s. */
    private static final int MIN_BACKOFF_MILLIS = 100 + 100 + 200 + 400 + 800 + 1_600;

    private final RelayNetwork network = new RelayNetwork();
    private final Transport transport = new Transport("test", 1, Transport.Interceptor.NONE);
    private final AtomicBoolean isFailurePlanted = new AtomicBoolean();
    private ServerSocket failingRelay;

    @BeforeEach
    void listFailingRelay() throws IOException {
        failingRelay = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        failingRelay.setSoTimeout(60_000);
        listRelays(List.of(createRelayRecord(1)));
    }

    @AfterEach
    void closeResources() throws IOException {
        network.close();
        transport.close();
        failingRelay.close();
    }

    @Test
    void hostOfALargeFederationBacksOff() throws IOException {
        IntStream.range(0, DIALER_COUNT)
                .forEach(index -> addHost(2 + index, Identity.generate(), new MessageKeys().getPublicKey()));

        try (Endpoint unused = startHost()) {
            assertThat(measureAttemptMillis()).isGreaterThan(MIN_BACKOFF_MILLIS * 2 / 3);
        }
    }

    @Test
    void relayOfALargeFederationBacksOff() throws IOException {
        Identity identity = Identity.generate();
        // The relay dials only those that are listed before it.
        listRelays(List.of(new HostRecord(createRelayRecord(2).address(), identity.getFingerprint())));
        listRelays(IntStream.range(0, DIALER_COUNT)
                .mapToObj(index -> createRelayRecord(3 + index))
                .toList());

        try (Relay unused = startRelay(identity)) {
            assertThat(measureAttemptMillis()).isGreaterThan(MIN_BACKOFF_MILLIS * 2 / 3);
        }
    }

    @Test
    void hostKeepsDialingAfterItsTickHasFailed() throws IOException {
        try (Endpoint unused = startHost()) {
            assertAttemptsOutliveAFailure();
        }
    }

    @Test
    void relayKeepsDialingAfterItsTickHasFailed() throws IOException {
        Identity identity = Identity.generate();
        listRelays(List.of(new HostRecord(createRelayRecord(2).address(), identity.getFingerprint())));

        try (Relay unused = startRelay(identity)) {
            assertAttemptsOutliveAFailure();
        }
    }

    private void assertAttemptsOutliveAFailure() throws IOException {
        failingRelay.accept().close();

        isFailurePlanted.set(true);
        Polling.waitUntil(() -> !isFailurePlanted.get());

        // The first attempts may have begun before the failure. A missing one ends in a timeout.
        for (int count = 0; count < 3; count++) {
            failingRelay.accept().close();
        }
    }

    /** Returns the time until the last attempt. A late call can only miss the delay before the second. */
    private long measureAttemptMillis() throws IOException {
        long startNanos = System.nanoTime();
        for (int count = 0; count < ATTEMPT_COUNT; count++) {
            failingRelay.accept().close();
        }
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** Throws once in a tick of a relay or of a host, after {@link #isFailurePlanted} was set. */
    private Directory getDirectory() {
        boolean isInTick = StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("runTick")
                        && List.of(Relay.class.getName(), EndpointLoop.class.getName())
                                .contains(frame.getClassName())));
        if (isInTick && isFailurePlanted.getAndSet(false)) {
            throw new IllegalStateException("a planted failure");
        }
        return network.log.getDirectory();
    }

    private Endpoint startHost() {
        Identity identity = Identity.generate();
        Endpoint endpoint = new Endpoint(
                transport, transport.getEventLoops(), identity, this::getDirectory, QueueBudget.createDefault());
        addHost(1, identity, endpoint.getMessageKey());
        return endpoint;
    }

    private Relay startRelay(Identity identity) throws IOException {
        return new Relay(
                transport,
                new Address("127.0.0.1", 0),
                identity,
                this::getDirectory,
                QueueBudget.createDefault(),
                BundleSettings.createEmbedded(null, transport.getNextEventLoop()));
    }

    private void addHost(int asn, Identity identity, byte[] messageKey) {
        network.addMember(asn, identity, new HostRoute(messageKey, new int[] {0}));
    }

    /** Only the address with {@code hostNumber} 1 has a listener. */
    private HostRecord createRelayRecord(int hostNumber) {
        return new HostRecord(
                new Address("127.0.0." + hostNumber, failingRelay.getLocalPort()),
                Identity.generate().getFingerprint());
    }

    private void listRelays(List<HostRecord> records) {
        network.log
                .appendAll(List.of(
                        Commands.addRelays(network.log.getDirectory(), network.log.getFederationKey(), records)))
                .join();
    }
}
