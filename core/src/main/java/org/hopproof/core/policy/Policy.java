package org.hopproof.core.policy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;

/**
 * One network's secret neighbor lists, each sorted as signed ints and without duplicates. Providers and peers are
 * committed; customers are not, and select link tokens, free subjects and the procedure of a route without a role. Callers must not modify the arrays.
 */
public record Policy(int asn, int[] providers, int[] peers, int[] customers) {
    /** Drops AS 0, which in an ASPA record means no provider, and rejects contradictory lists. */
    public Policy {
        if (asn == 0) {
            throw new BadInputException("AS0 cannot have a policy");
        }
        providers = normalizeList(asn, "providers", providers);
        peers = normalizeList(asn, "peers", peers);
        customers = normalizeList(asn, "customers", customers);
        for (int peer : peers) {
            if (Arrays.binarySearch(providers, peer) >= 0) {
                throw new BadInputException(Asn.format(asn) + " lists " + Asn.format(peer)
                        + " in both providers and peers; list it as a provider only, since each session's stated role"
                        + " selects the procedure for its routes");
            }
        }
    }

    private static int[] normalizeList(int owner, String field, int[] asns) {
        int[] sorted =
                IntStream.of(asns).filter(asn -> asn != 0).sorted().distinct().toArray();
        if (Arrays.binarySearch(sorted, owner) >= 0) {
            throw new BadInputException(Asn.format(owner) + " lists itself in " + field);
        }
        return sorted;
    }

    public Relation getRelation(int other) {
        if (Arrays.binarySearch(providers, other) >= 0) {
            return Relation.PROVIDER;
        }
        if (Arrays.binarySearch(peers, other) >= 0) {
            return Relation.PEER;
        }
        return Arrays.binarySearch(customers, other) >= 0 ? Relation.CUSTOMER : Relation.NONE;
    }

    /** Returns whether a route from {@code other} without a role gets the upstream procedure. */
    public boolean isPeerOrCustomer(int other) {
        Relation relation = getRelation(other);
        return relation == Relation.PEER || relation == Relation.CUSTOMER;
    }

    /** Returns the sorted union of the three lists. */
    public int[] getNeighbors() {
        return Arrays.stream(new int[][] {providers, peers, customers})
                .flatMapToInt(IntStream::of)
                .sorted()
                .distinct()
                .toArray();
    }

    /** Returns whether the two policies differ at most in their customers, and so can share an epoch. */
    public boolean hasSameCommittedLists(Policy other) {
        return Arrays.equals(providers, other.providers) && Arrays.equals(peers, other.peers);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Policy policy
                && asn == policy.asn
                && hasSameCommittedLists(policy)
                && Arrays.equals(customers, policy.customers);
    }

    @Override
    public int hashCode() {
        return 31 * asn + Arrays.hashCode(providers);
    }

    /** Omits the lists, so that a policy cannot reach a log file by accident. */
    @Override
    public String toString() {
        return "Policy[" + Asn.format(asn) + "]";
    }
}
