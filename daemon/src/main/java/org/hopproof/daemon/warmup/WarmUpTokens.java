package org.hopproof.daemon.warmup;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;

/** The link tokens of the warm-up's networks. Immutable. */
final class WarmUpTokens {
    /** Variant 0 has no token, and the others below this one have only first halves. */
    private static final int FIRST_SEALED_VARIANT = 9;

    /** Indexed by a network's ASN minus 1, then by its neighbor's ASN. */
    private final long[][] firstHalves = new long[WarmUpTopology.MEMBER_COUNT][];

    private final long[][] secondHalves = new long[WarmUpTopology.MEMBER_COUNT][];

    WarmUpTokens(PrivateFederation federation) {
        int[] neighbors = IntStream.rangeClosed(0, WarmUpTopology.MEMBER_COUNT).toArray();
        for (ProvisionedNetwork network : federation.getNetworks()) {
            BudgetState state = BudgetState.derive(network.keys().toBytes());
            firstHalves[network.asn() - 1] = state.createLinkTokens(network.asn(), neighbors);
            secondHalves[network.asn() - 1] = state.createSecondHalves(network.asn(), neighbors);
        }
    }

    /** Most routes get both halves of each token. The others get the first half or nothing, and cause live questions. */
    void attachTokens(SplittableRandom random, int verifier, Update update) {
        attachVariant(random.nextInt(WarmUp.IS_SMALL_MACHINE ? 128 : 32), verifier, update);
    }

    /** As {@link #attachTokens}, but half of the routes cause live questions. */
    void attachTokensForLiveQuestions(SplittableRandom random, int verifier, Update update) {
        attachVariant(random.nextInt(2 * FIRST_SEALED_VARIANT), verifier, update);
    }

    private void attachVariant(int variant, int verifier, Update update) {
        for (int index = 0; variant > 0 && index < update.pathLength; index++) {
            int sender = update.path[index];
            int receiver = index == 0 ? verifier : update.path[index - 1];
            if (sender != receiver && sender >= 1 && sender <= firstHalves.length) {
                LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, firstHalves[sender - 1][receiver]);
                LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_MARKER, firstHalves[receiver - 1][sender]);
                if (variant >= FIRST_SEALED_VARIANT) {
                    LinkTokens.attachToken(
                            update, sender, LinkTokens.EXPORT_SECOND_MARKER, secondHalves[sender - 1][receiver]);
                    LinkTokens.attachToken(
                            update, receiver, LinkTokens.IMPORT_SECOND_MARKER, secondHalves[receiver - 1][sender]);
                }
            }
        }
    }
}
