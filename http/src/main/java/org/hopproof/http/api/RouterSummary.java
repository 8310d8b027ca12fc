package org.hopproof.http.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.node.Host;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus;
import org.hopproof.router.session.RouterCounters;
import org.hopproof.router.session.RouterStatus;

/**
 * The totals of a host's configured BGP and BMP routers.
 *
 * @param unverifiedCount the established BMP routers that have sent no route that can be verified
 * @param lostSessionCount the established sessions that have ended since the host started, except by a reload
 * @param firstAsMismatchCount the BMP updates since then whose first AS is not their peer
 * @param memoryResetCount the sessions since then that were closed at the memory limit of the routers' tables
 * @param unlistedNeighborCount the neighbors that these routers have and their network's policy lacks
 */
public record RouterSummary(
        int establishedCount,
        int downCount,
        int unverifiedCount,
        long lostSessionCount,
        long firstAsMismatchCount,
        long memoryResetCount,
        int unlistedNeighborCount) {
    static RouterSummary read(Host host, List<RouterStatus> routers, RouterCounters counters) {
        int establishedCount =
                (int) routers.stream().filter(RouterStatus::isEstablished).count();
        Map<Long, List<RouterStatus>> routersByAsn = routers.stream().collect(Collectors.groupingBy(RouterStatus::asn));
        int unlistedCount = 0;
        for (Map.Entry<Long, List<RouterStatus>> network : routersByAsn.entrySet()) {
            Prover prover = requireNonNull(host.findNode(Asn.fromLong(network.getKey())))
                    .getProver();
            unlistedCount += findUnlistedNeighbors(prover, network.getValue()).size();
        }
        return new RouterSummary(
                establishedCount,
                routers.size() - establishedCount,
                (int) routers.stream()
                        .filter(router -> router.warning() != null)
                        .count(),
                counters.lostSessions().get(),
                counters.firstAsMismatches().get(),
                counters.memoryResets().get(),
                unlistedCount);
    }

    /** A route server is left out, because a transparent one belongs in no list. */
    static List<Long> findUnlistedNeighbors(Prover prover, List<RouterStatus> routers) {
        if (routers.isEmpty() || prover.getStatus().state() != ProverStatus.State.READY) {
            return List.of();
        }
        Policy policy = prover.getPolicy();
        return routers.stream()
                .flatMap(router -> router.neighbors().stream())
                .filter(neighbor -> neighbor.role() != Role.ROUTE_SERVER && neighbor.role() != Role.OBSERVER)
                .map(RouterStatus.Neighbor::asn)
                .filter(asn -> asn != 0 && policy.getRelation(Asn.fromLong(asn)) == Relation.NONE)
                .distinct()
                .sorted()
                .toList();
    }
}
