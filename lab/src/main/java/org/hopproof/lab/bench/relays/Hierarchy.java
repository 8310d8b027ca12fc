package org.hopproof.lab.bench.relays;

import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Topology;

/**
 * The networks of a relay benchmark. The simulated ones have the ASNs from {@link #ROOT_ASN} on and form a tree in
 * which each has one provider. The real host's network is a customer of the root.
 */
public final class Hierarchy {
    static final int VERIFIER_ASN = 1;
    public static final int ROOT_ASN = 100_000;
    private static final int CUSTOMERS_PER_PROVIDER = 16;

    private Hierarchy() {}

    /** Lists {@code listedCount} ASNs beside the verifier, which is the only member until the workers admit theirs. */
    public static Topology createTopology(int listedCount) {
        int[] none = {};
        return new Topology(
                List.of(new Policy(VERIFIER_ASN, new int[] {ROOT_ASN}, none, none)),
                IntStream.range(ROOT_ASN, ROOT_ASN + listedCount)
                        .mapToObj(asn -> new Policy(asn, none, none, none))
                        .toList());
    }

    /** The root has no provider, and gets the verifier's ASN, about which it can answer as well. */
    static int getProvider(int asn) {
        return switch (asn) {
            case VERIFIER_ASN -> ROOT_ASN;
            case ROOT_ASN -> VERIFIER_ASN;
            default -> ROOT_ASN + (asn - ROOT_ASN - 1) / CUSTOMERS_PER_PROVIDER;
        };
    }

    /** Returns the valid route that the verifier receives from the root for a prefix of {@code originAsn}. */
    static Update createUpdate(int originAsn) {
        if (originAsn == ROOT_ASN) {
            return Update.of(Role.UNSPECIFIED, ROOT_ASN);
        }
        Update update = createUpdate(getProvider(originAsn));
        update.addAsn(originAsn);
        return update;
    }
}
