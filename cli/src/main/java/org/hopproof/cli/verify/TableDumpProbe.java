package org.hopproof.cli.verify;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.ResultText;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;

/**
 * Tells a table dump of the verifier's router from a collector's. The dump names its peers and not its recorder, and only
 * a collector has peers that the verifier's policy lacks. An undecided probe decides nothing. Not thread-safe.
 */
final class TableDumpProbe {
    static final int MAX_ATTEMPT_COUNT = 4;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @FunctionalInterface
    interface PolicyReader {
        Policy readPolicy(ClientProfile verifier) throws IOException;
    }

    private final Function<List<VerifyClient.Request>, List<Result>> verification;
    private final PolicyReader policyReader;
    private final Duration retryDelay;
    private final Set<Integer> routeServers;
    private int[] lastPeers = {};
    private boolean isLastDumpOwn;

    /** @param routeServers transparent route servers, which belong in no list of a policy */
    TableDumpProbe(VerifyClient client, Set<Integer> routeServers) {
        this(
                requests -> client.verifyAll(requests, false).join(),
                verifier -> new ApiClient(verifier).getPolicy(),
                RETRY_DELAY,
                routeServers);
    }

    TableDumpProbe(
            Function<List<VerifyClient.Request>, List<Result>> verification,
            PolicyReader policyReader,
            Duration retryDelay,
            Set<Integer> routeServers) {
        this.verification = verification;
        this.policyReader = policyReader;
        this.retryDelay = retryDelay;
        this.routeServers = routeServers;
    }

    /**
     * Returns whether {@code peers} has an external peer, and the policy of {@code verifier} lists each.
     *
     * @throws IOException if the node does not show whether it does
     */
    boolean isOwnDump(ClientProfile verifier, int[] peers) throws IOException {
        if (!Arrays.equals(peers, lastPeers)) {
            List<Integer> externalPeers = IntStream.of(peers)
                    .filter(peer -> peer != 0 && peer != verifier.asn())
                    .distinct()
                    .boxed()
                    .toList();
            isLastDumpOwn = !externalPeers.isEmpty()
                    && listsAllPeers(
                            verifier,
                            externalPeers.stream()
                                    .filter(peer -> !routeServers.contains(peer))
                                    .toList());
            lastPeers = peers;
        }
        return isLastDumpOwn;
    }

    private boolean listsAllPeers(ClientProfile verifier, List<Integer> peers) throws IOException {
        List<Integer> unprovenPeers = new ArrayList<>();
        List<Integer> pendingPeers = peers;
        for (int attempt = 1; ; attempt++) {
            // The hop to the verifier shows the relation, and needs no question to another network.
            List<Result> results = verification.apply(pendingPeers.stream()
                    .map(peer -> new VerifyClient.Request(verifier, Update.of(Role.UNSPECIFIED, peer)))
                    .toList());
            List<Integer> undecidedPeers = new ArrayList<>();
            String cause = "";
            for (int index = 0; index < results.size(); index++) {
                Result result = results.get(index);
                if (result.reason == Reason.MALFORMED_PATH) {
                    // No policy can list such an ASN.
                    return false;
                } else if (result.rampCheck != Verdict.VALID) {
                    undecidedPeers.add(pendingPeers.get(index));
                    cause = ResultText.describeCause(result, Role.UNSPECIFIED);
                } else if (result.getHopType(0) == HopType.UNLISTED) {
                    return false;
                } else if (result.getHopType(0) == HopType.UNPROVEN) {
                    unprovenPeers.add(pendingPeers.get(index));
                }
            }
            if (undecidedPeers.isEmpty()) {
                return unprovenPeers.isEmpty() || listsUnprovenPeers(verifier, unprovenPeers);
            }
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new IOException(describeFailure(undecidedPeers.get(0), cause));
            }
            pendingPeers = undecidedPeers;
            waitForRetry();
        }
    }

    /** The commitment has no leaf for such a peer, so only the operator's view of the policy shows its relation. */
    private boolean listsUnprovenPeers(ClientProfile verifier, List<Integer> peers) throws IOException {
        try {
            Policy policy = policyReader.readPolicy(verifier);
            return peers.stream().allMatch(peer -> policy.getRelation(peer) != Relation.NONE);
        } catch (IOException e) {
            throw new IOException(
                    describeFailure(
                            peers.get(0),
                            "the commitment does not cover that ASN, and the policy cannot be read: " + e.getMessage()),
                    e);
        }
    }

    private static String describeFailure(int peer, String cause) {
        return "cannot tell whether the policy lists the table dump's peer " + Asn.format(peer) + " (" + cause
                + "); give --role policy for a dump of this network's router, or --role observer for a collector's";
    }

    private void waitForRetry() throws InterruptedIOException {
        try {
            Thread.sleep(retryDelay.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before a retry of the table dump's probe");
        }
    }
}
