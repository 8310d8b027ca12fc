package org.hopproof.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Address;
import org.hopproof.net.HostRecord;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.datagram.DatagramRoute;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.relay.store.BundleSettings;

/**
 * Shared relays on free loopback ports in this process, with a log of their own, for the warm-up and for tests. A
 * relay's index in the directory is its position in {@link #relays}. Not thread-safe.
 */
public final class RelayNetwork implements AutoCloseable {
    public final InMemoryLog log = new InMemoryLog();
    public final List<Relay> relays = new ArrayList<>();

    /** Starts a relay on {@code transport} and lists it. */
    public Relay addRelay(Transport transport, QueueBudget budget) throws IOException {
        return addRelay(transport, budget, DatagramRoute.MIN_ROUND_TRIP_MILLIS);
    }

    /** The last parameter applies to the links to the relays that were added before. */
    Relay addRelay(Transport transport, QueueBudget budget, int minDatagramRoundTripMillis) throws IOException {
        Identity identity = Identity.generate();
        Relay relay = new Relay(
                transport,
                new Address("127.0.0.1", 0),
                identity,
                log::getDirectory,
                budget,
                BundleSettings.createEmbedded(null, transport.getNextEventLoop()),
                minDatagramRoundTripMillis);
        relays.add(relay);
        HostRecord record = new HostRecord(relay.getAddress(), identity.getFingerprint());
        log.appendAll(List.of(Commands.addRelays(log.getDirectory(), log.getFederationKey(), List.of(record))))
                .join();
        return relay;
    }

    /** Admits {@code asn} with {@code identity} as its host, publishes the route, and returns the network's keys. */
    public NetworkKeys addMember(int asn, Identity identity, HostRoute route) {
        NetworkKeys keys = NetworkKeys.generate();
        log.admit(List.of(keys.createAdmission(asn)));
        addHost(asn, keys, identity, route);
        return keys;
    }

    /** Binds {@code identity} as a host of {@code asn}, unless it is one, and publishes its route. */
    public void addHost(int asn, NetworkKeys keys, Identity identity, HostRoute route) {
        log.appendAll(List.of(Commands.addHost(log.getDirectory(), asn, keys, identity.getFingerprint(), null)))
                .join();
        log.appendAll(List.of(Commands.setHostRoute(log.getDirectory(), asn, keys, identity.getFingerprint(), route)))
                .join();
    }

    @Override
    public void close() {
        relays.forEach(Relay::close);
    }
}
