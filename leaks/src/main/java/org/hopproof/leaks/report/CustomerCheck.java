package org.hopproof.leaks.report;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.node.Node;
import org.hopproof.verifier.Verification;
import org.hopproof.verifier.WatchedTable.NeighborCount;

/** Verifies the hop from each customer as a network's upstreams do. The network's own verdicts never ask about that hop. */
public final class CustomerCheck {
    private CustomerCheck() {}

    /** Returns the neighbors whose routes the network passes to its providers and peers, in ascending order. */
    public static int[] listCustomersInUse(Policy policy, List<NeighborCount> counts) {
        return counts.stream()
                .filter(count -> count.role() == Role.CUSTOMER
                        || (count.role() == Role.UNSPECIFIED
                                && policy.getRelation(count.neighbor()) == Relation.CUSTOMER))
                .map(NeighborCount::neighbor)
                .filter(asn -> asn != policy.asn())
                .distinct()
                .sorted(Integer::compareUnsigned)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Completes with those of {@code customers} whose commitment or public ASPA record omits the network. */
    public static CompletableFuture<int[]> findOmittingCustomers(Node node, int[] customers) {
        Update[] hops = Arrays.stream(customers)
                .mapToObj(customer -> Update.of(Role.OBSERVER, node.getAsn(), customer))
                .toArray(Update[]::new);
        Result[] results = new Result[hops.length];
        return Verification.verifyAll(
                        node.getVerifier().getEventLoop(),
                        node.getVerifier().createClient("policy check"),
                        hops,
                        results,
                        false)
                .thenApply(ignored -> IntStream.range(0, customers.length)
                        .filter(index -> deniesProvider(results[index]))
                        .map(index -> customers[index])
                        .toArray());
    }

    private static boolean deniesProvider(Result result) {
        if (result.hopCount == 0) {
            return false;
        }
        Answer answer =
                result.getSenderAnswer(0) == Answer.NONE ? result.getSenderAspaAnswer(0) : result.getSenderAnswer(0);
        return answer == Answer.NOT_PROVIDER || answer == Answer.PEER;
    }
}
