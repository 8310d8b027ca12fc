package org.hopproof.http.api;

import java.util.List;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.SealingStatus;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/networks/{asn}/status}.
 *
 * @param access what the presented credential grants
 * @param epoch the epoch that the node can prove, or 0
 * @param operatorAction the cause and the remedy, if {@code state} lasts until the operator acts
 * @param receivedQuestions counted from the start of the host
 * @param leakCount the watched routes that have a proven or held leak now
 * @param heldLeakCount those of them that are only held
 * @param unindexedLeakCount those of them that no listing shows, because the index was at its memory limit
 * @param unknownIncidentCount the open incidents without a listed route, which a router may still use
 * @param blockedHops the refused questions whose answers could prove that a watched route leaks
 * @param hosts the network's hosts; empty if it has no standby
 * @param replicated always true, since the log holds every acknowledged change
 */
public record NetworkStatus(
        long asn,
        String access,
        String state,
        int epoch,
        @Nullable String operatorAction,
        List<String> warnings,
        long receivedQuestions,
        long leakCount,
        long heldLeakCount,
        long unindexedLeakCount,
        int openIncidentCount,
        int unknownIncidentCount,
        List<BlockedHop> blockedHops,
        List<Host> hosts,
        boolean replicated,
        SealingStatus sealing,
        List<Router> routers) {
    /**
     * @param address the name that {@code standby add} gave it
     * @param isBound whether it has started, and so entered the directory
     */
    public record Host(@Nullable String address, Fingerprint fingerprint, boolean isLocal, boolean isBound) {}

    /** Returns none for a network without a standby. */
    static List<Host> listHosts(NetworkState state, Directory directory, @Nullable Fingerprint localHost) {
        List<Fingerprint> hosts = States.listHosts(state);
        if (hosts.size() < 2) {
            return List.of();
        }
        List<Fingerprint> bound =
                directory.findIndex(state.getAsn()) < 0 ? List.of() : States.listBoundHosts(directory, state.getAsn());
        return hosts.stream()
                .map(host -> new Host(
                        HostChanges.findAddress(state, host), host, host.equals(localHost), bound.contains(host)))
                .toList();
    }

    /** The budget of {@code asn} refuses its answer about {@code subject}. */
    public record BlockedHop(long asn, long subject) {}

    /** A configured BGP or BMP router. {@code since} is when {@code isEstablished} last changed. */
    public record Router(String protocol, String address, boolean isEstablished, String since, long routeCount) {}
}
