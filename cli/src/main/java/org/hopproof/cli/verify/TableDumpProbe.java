package org.hopproof.cli.verify;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;

/**
 * Tells a table dump of the verifier's router from a collector's. The dump names its peers and not its recorder, and only
 * a collector has peers that the verifier's policy lacks. Not thread-safe.
 */
final class TableDumpProbe {
    private static final Set<HopType> LISTED_TYPES = Set.of(HopType.UP, HopType.PEER, HopType.DOWN);

    private final VerifyClient client;
    private final Set<Integer> routeServers;
    private int[] lastPeers = {};
    private boolean isLastDumpOwn;

    /** @param routeServers transparent route servers, which belong in no list of a policy */
    TableDumpProbe(VerifyClient client, Set<Integer> routeServers) {
        this.client = client;
        this.routeServers = routeServers;
    }

    /** Returns whether the policy of {@code verifier} lists each external one of {@code peers}. */
    boolean isOwnDump(ClientProfile verifier, int[] peers) {
        if (!Arrays.equals(peers, lastPeers)) {
            lastPeers = peers;
            // The hop to the verifier shows the relation, and needs no question to another network.
            List<VerifyClient.Request> requests = IntStream.of(peers)
                    .filter(peer -> peer != 0 && peer != verifier.asn() && !routeServers.contains(peer))
                    .distinct()
                    .mapToObj(peer -> new VerifyClient.Request(verifier, Update.of(Role.UNSPECIFIED, peer)))
                    .toList();
            isLastDumpOwn = peers.length > 0
                    && client.verifyAll(requests, false).join().stream().allMatch(TableDumpProbe::isListed);
        }
        return isLastDumpOwn;
    }

    private static boolean isListed(Result result) {
        return result.hopCount == 1 && LISTED_TYPES.contains(result.getHopType(0));
    }
}
