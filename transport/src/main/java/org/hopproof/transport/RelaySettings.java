package org.hopproof.transport;

import java.nio.file.Path;
import java.util.List;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * Which relays a host uses.
 *
 * @param addresses one or two listed relays, the preferred one first; empty lets the host choose two near ones
 * @param ownListen where the host's own relay listens. It runs only if the directory lists this host's key as a shared
 *     relay, or has no shared relay at all
 * @param ownAddress the address that the host lists for its own relay; null for the bound {@code ownListen}
 * @param bundleDirectory where the own relay saves its bundles; null keeps them in memory only
 */
public record RelaySettings(
        List<Address> addresses,
        Address ownListen,
        @Nullable Address ownAddress,
        @Nullable Path bundleDirectory) {
    /** For a host in a federation on one machine. */
    public static final RelaySettings LOOPBACK = new RelaySettings(List.of(), new Address("127.0.0.1", 0), null, null);
}
