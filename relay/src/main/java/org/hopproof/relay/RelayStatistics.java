package org.hopproof.relay;

/**
 * The totals of a relay since its start, and its present connections.
 *
 * @param droppedMessages those that a full queue refused
 * @param bouncedMessages questions for a host or a relay that was not connected, and probes
 * @param listedRelays the other relays of its kind in the directory, of which {@code connectedRelays} have a link
 * @param fallbackMessages those for a distant relay that used TCP, because UDP was congested or did not pass
 * @param congestedMillis the time in which lookups waited for the relay's bandwidth
 */
public record RelayStatistics(
        long forwardedMessages,
        long forwardedBytes,
        long droppedMessages,
        long bouncedMessages,
        long queuedBytes,
        int hostConnections,
        int connectedRelays,
        int listedRelays,
        long sentDatagrams,
        long repairedDatagrams,
        long rejectedDatagrams,
        long fallbackMessages,
        long congestedMillis) {}
