package org.hopproof.daemon.warmup;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;

/**
 * The networks and routes of the warm-up: a core of peers, transit networks below it and stubs below those. The ASNs
 * run from 1 in that order, and every network outside the core has two providers.
 */
final class WarmUpTopology {
    static final int MEMBER_COUNT = WarmUp.IS_SMALL_MACHINE ? 32 : 128;
    private static final int CORE_COUNT = WarmUp.IS_SMALL_MACHINE ? 4 : 8;
    private static final int TRANSIT_COUNT = 5 * MEMBER_COUNT / 16;

    /** Each leak may open an incident, whose code a small machine has no time to compile. */
    static final int ROUTES_PER_LEAK = WarmUp.IS_SMALL_MACHINE ? 100 : 25;

    private static final int FIRST_STUB = CORE_COUNT + TRANSIT_COUNT + 1;

    static final List<Policy> POLICIES = createPolicies();

    private WarmUpTopology() {}

    private static int getProvider(int asn, int choice) {
        return asn >= FIRST_STUB
                ? CORE_COUNT + 1 + (asn + 17 * choice) % TRANSIT_COUNT
                : 1 + (asn + 3 * choice) % CORE_COUNT;
    }

    private static int[] getProviders(int asn) {
        return asn <= CORE_COUNT ? new int[0] : new int[] {getProvider(asn, 0), getProvider(asn, 1)};
    }

    private static List<Policy> createPolicies() {
        return IntStream.rangeClosed(1, MEMBER_COUNT)
                .mapToObj(asn -> new Policy(
                        asn,
                        getProviders(asn),
                        IntStream.rangeClosed(1, CORE_COUNT)
                                .filter(peer -> asn <= CORE_COUNT && peer != asn)
                                .toArray(),
                        IntStream.rangeClosed(1, MEMBER_COUNT)
                                .filter(customer ->
                                        IntStream.of(getProviders(customer)).anyMatch(provider -> provider == asn))
                                .toArray()))
                .toList();
    }

    /** Returns the policy of the first transit network without one of its providers in an even round, and with it in an odd one. */
    static Policy createChangedPolicy(int round) {
        Policy policy = POLICIES.get(CORE_COUNT);
        return round % 2 == 1
                ? policy
                : new Policy(policy.asn(), new int[] {policy.providers()[0]}, policy.peers(), policy.customers());
    }

    /** Fills the cleared {@code update} with a route of any role, sometimes a leaked one, and returns its verifier. */
    static int drawRoute(SplittableRandom random, Update update) {
        int verifier = 1 + random.nextInt(MEMBER_COUNT);
        drawRoute(random, verifier, ROUTES_PER_LEAK, update);
        boolean isAccusing = !WarmUp.IS_SMALL_MACHINE && random.nextInt(ROUTES_PER_LEAK) == 0;
        return isAccusing ? drawNeighborLeak(random, update) : verifier;
    }

    /**
     * Replaces the path of {@code update} by one that a stub leaks from one provider to the other, and returns the latter. Only
     * such a leak makes a host send notices, the first of which would discard the compiled code for messages.
     */
    private static int drawNeighborLeak(SplittableRandom random, Update update) {
        int stub = FIRST_STUB + random.nextInt(MEMBER_COUNT - FIRST_STUB + 1);
        int choice = random.nextInt(2);
        update.role = Role.CUSTOMER;
        update.neighborAsn = 0;
        update.pathLength = 0;
        update.addAsn(stub);
        update.addAsn(getProvider(stub, 1 - choice));
        climbToCore(random, getProvider(stub, 1 - choice), update);
        return getProvider(stub, choice);
    }

    static void drawRoute(SplittableRandom random, int verifier, int routesPerLeak, Update update) {
        // The chain runs from the verifier up to the core and down to the origin.
        int top = climbToCore(random, verifier, update);
        int origin = FIRST_STUB + random.nextInt(MEMBER_COUNT - FIRST_STUB + 1);
        int transit = getProvider(origin, random.nextInt(2));
        int core = getProvider(transit, random.nextInt(2));
        if (core != top) {
            update.addAsn(core);
        }
        update.addAsn(transit);
        for (int count = random.nextInt(4) == 0 ? 3 : 1; count > 0; count--) {
            update.addAsn(origin);
        }
        if (random.nextInt(routesPerLeak) == 0) {
            int otherProvider = getProvider(origin, transit == getProvider(origin, 0) ? 1 : 0);
            update.addAsn(otherProvider);
            addIrregularHops(random, otherProvider, update);
        }
        Role role = verifier > CORE_COUNT ? Role.PROVIDER : core == top ? Role.CUSTOMER : Role.PEER;
        int variant = random.nextInt(16);
        update.role = variant == 0 ? Role.OBSERVER : variant == 1 ? Role.UNSPECIFIED : role;
        update.neighborAsn = variant == 2 ? update.path[0] : 0;
        update.ipVersion = variant == 3 ? 0 : variant < 7 ? 6 : 4;
        update.prefixLength = update.ipVersion == 0 ? 0 : 24;
        update.prefixHigh = update.ipVersion == 0 ? 0 : random.nextLong() << 40;
    }

    /** Adds what is rare in a real table: a long path, an ASN that runs no node, a link that nobody lists, AS 0. */
    private static void addIrregularHops(SplittableRandom random, int lastAsn, Update update) {
        switch (random.nextInt(16)) {
            case 0 -> update.addAsn(MEMBER_COUNT + 1);
            case 1 -> update.addAsn(0);
            case 2 -> {
                update.pathLength = 0;
                update.addAsn(MEMBER_COUNT - random.nextInt(4));
                update.addAsn(MEMBER_COUNT - 4 - random.nextInt(4));
            }
            case 3, 4, 5 -> {
                int core = climbToCore(random, lastAsn, update);
                for (int count = random.nextInt(16); count > 0; count--) {
                    update.addAsn(1 + (core + count) % CORE_COUNT);
                }
            }
            default -> {}
        }
    }

    private static int climbToCore(SplittableRandom random, int start, Update update) {
        int asn = start;
        while (asn > CORE_COUNT) {
            asn = getProvider(asn, random.nextInt(2));
            update.addAsn(asn);
        }
        return asn;
    }
}
