package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.leaks.report.CustomerCheck;
import org.hopproof.net.Clock;
import org.hopproof.node.Host;
import org.hopproof.node.Node;

/**
 * Finds what a network's routers, customers and public ASPA record say against its policy, for {@code status}. Thread-safe.
 *
 * <p>A check scans all watched paths, and the page polls. So concurrent requests share one check, and its warnings are
 * reused under the same policy until checks have taken no more than a twentieth of the time.
 */
final class PolicyMonitor {
    private static final int REUSE_FACTOR = 20;

    /** A request for the status must not wait for a busy verifier. */
    private static final long MAX_WAIT_MILLIS = 1_000;

    private record Outcome(List<String> warnings, long expiryNanos) {}

    /** @param previousWarnings what a request gets if {@code outcome} takes longer than {@link #MAX_WAIT_MILLIS} */
    private record Check(Policy policy, CompletableFuture<Outcome> outcome, List<String> previousWarnings) {}

    private final NodeServices services;
    private final Host host;
    private final Clock clock;
    private final Map<Integer, Check> checksByAsn = new ConcurrentHashMap<>();

    PolicyMonitor(Host host, NodeServices services) {
        this.host = host;
        this.services = services;
        clock = host.getClock();
    }

    CompletableFuture<List<String>> findWarnings(Node node, Policy policy) {
        Check check = checksByAsn.compute(node.getAsn(), (asn, last) -> {
            if (last == null || !last.policy().equals(policy) || last.outcome().isCompletedExceptionally()) {
                return new Check(policy, runCheck(node, policy), List.of());
            }
            Outcome outcome = last.outcome().getNow(null);
            return outcome == null || clock.getMonotonicNanos() - outcome.expiryNanos() < 0
                    ? last
                    : new Check(policy, runCheck(node, policy), outcome.warnings());
        });
        return check.outcome()
                .thenApply(Outcome::warnings)
                .completeOnTimeout(check.previousWarnings(), MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Outcome> runCheck(Node node, Policy policy) {
        long startNanos = clock.getMonotonicNanos();
        return PolicyAdvisor.create(node, policy, services).thenCompose(advisor -> {
            long scanNanos = clock.getMonotonicNanos() - startNanos;
            return CustomerCheck.findOmittingCustomers(node, advisor.getCustomersInUse())
                    .thenApplyAsync(customers -> new Outcome(
                            describeFindings(policy, advisor, customers), startNanos + REUSE_FACTOR * scanNanos));
        });
    }

    private List<String> describeFindings(Policy policy, PolicyAdvisor advisor, int[] omittingCustomers) {
        List<String> warnings = new ArrayList<>();
        advisor.findRoleConflicts().stream()
                .limit(AsnNames.MAX_COUNT)
                .forEach(conflict -> warnings.add(describeConflict(conflict)));
        if (omittingCustomers.length > 0) {
            warnings.add("the customers " + AsnNames.format(omittingCustomers)
                    + " do not list this network as a provider, so its providers and peers reject their routes as"
                    + " leaks; ask them to add it to their policy or public ASPA record");
        }
        int[] published = host.getAspaRecords().findProviders(policy.asn());
        if (published != null) {
            compareRecord(published, policy.providers(), warnings);
        }
        return warnings;
    }

    private static void compareRecord(int[] published, int[] committed, List<String> warnings) {
        int[] unpublished = subtractAsns(committed, published);
        if (unpublished.length > 0) {
            warnings.add(
                    "the public ASPA record of this network omits its providers " + AsnNames.format(unpublished)
                            + ", so networks that check ASPA reject its routes through them; complete the record, or withdraw it");
        }
        int[] uncommitted = subtractAsns(published, committed);
        if (uncommitted.length > 0) {
            warnings.add("the policy omits the providers " + AsnNames.format(uncommitted)
                    + " of this network's public ASPA record, so members reject its routes through them");
        }
    }

    private static int[] subtractAsns(int[] asns, int[] sortedOthers) {
        return IntStream.of(asns)
                .filter(asn -> Arrays.binarySearch(sortedOthers, asn) < 0)
                .toArray();
    }

    private static String describeConflict(PolicyAdvisor.NeighborReport neighbor) {
        String effect = neighbor.roles().contains("provider")
                ? ", so other members reject this network's routes through it as leaks"
                : neighbor.relation().equals("provider")
                        ? ", and the role decides: any of its routes that is not from its customers is rejected"
                        : "";
        return "the routers state the role " + String.join(" and ", neighbor.roles()) + " for AS" + neighbor.asn()
                + ", but the policy lists it as a " + neighbor.relation() + effect
                + "; correct the router, or run 'hopproof policy suggest'";
    }
}
