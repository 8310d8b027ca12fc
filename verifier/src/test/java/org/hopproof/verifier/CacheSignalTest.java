package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The questions that a prover receives must not show which other links the verifier has cached. */
class CacheSignalTest {
    private static final int[] NONE = {};

    private enum Link {
        UP,
        DOWN,
        PEERING,
        ABSENT
    }

    /** Colluders announce 710 705 700 A B, and count the questions to AS700. A and B peer. */
    @Test
    void routeOverAPeeringDoesNotChangeTheQuestionsToAColluder() {
        int[] path = {710, 705, 700, 20, 10};
        List<Link> links = List.of(Link.UP, Link.UP, Link.DOWN, Link.PEERING);

        assertThat(recordQuestions(path, links, 3, true, 0)).isEqualTo(recordQuestions(path, links, 3, false, 0));
    }

    /** Every combination of link types, with each link cached and not. Seed 0 has no distant or failing prover. */
    @ParameterizedTest
    @CsvSource({"3, 0", "4, 0", "3, 1", "3, 2", "3, 3", "3, 4", "4, 5"})
    void cachedLinkChangesNoQuestionAboutAnother(int hopCount, int seed) {
        int[] path = IntStream.rangeClosed(1, hopCount + 1).toArray();
        for (int code = 0; code < 1 << (2 * hopCount); code++) {
            List<Link> links = new ArrayList<>();
            for (int index = 0; index < hopCount; index++) {
                links.add(Link.values()[code >> (2 * index) & 3]);
            }
            // The longer paths take turns, so that the test stays quick.
            for (int index = hopCount == 3 ? 0 : code % 5 % 4; index < hopCount; index += hopCount == 3 ? 1 : 4) {
                assertThat(recordQuestions(path, links, index, true, seed))
                        .as("links %s, cached link %d", links, index)
                        .isEqualTo(recordQuestions(path, links, index, false, seed));
            }
        }
    }

    /** Returns the questions that {@code path} causes, but for those about the link after {@code path[targetIndex]}. */
    private static List<String> recordQuestions(
            int[] path, List<Link> links, int targetIndex, boolean isCached, int seed) {
        SimulatedFederation federation = new SimulatedFederation(createPolicies(path, links));
        Random random = new Random(seed);
        for (int index = 0; index < path.length && seed != 0; index++) {
            SimulatedProver prover = federation.provers.get(path[index]);
            prover.roundTripMillis = 1 + random.nextInt(30);
            prover.behavior = random.nextInt(4) == 0 ? Behavior.DOWN : Behavior.ANSWERS;
        }
        VerifierSession session = federation.createVerifier(99).openSession((requestId, result) -> {});
        if (isCached) {
            session.verify(1, createTaggedPath(path[targetIndex], path[targetIndex + 1]), false);
            federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
        }
        session.verify(2, Update.of(Role.OBSERVER, path), false);
        federation.advanceTime(VerifierSession.TIME_LIMIT_MILLIS);
        Set<Integer> targetEnds = Set.of(path[targetIndex], path[targetIndex + 1]);
        return federation.questions.stream()
                .filter(question -> !targetEnds.equals(Set.of(question.prover, question.subject)))
                .map(question -> question.prover + " about " + question.subject)
                .sorted()
                .toList();
    }

    /** Link {@code i} runs from {@code path[i + 1]} to {@code path[i]}. */
    private static List<Policy> createPolicies(int[] path, List<Link> links) {
        List<Policy> policies = new ArrayList<>();
        for (int index = 0; index < path.length; index++) {
            IntArrayList providers = new IntArrayList();
            IntArrayList peers = new IntArrayList();
            for (int neighborIndex : new int[] {index - 1, index + 1}) {
                if (neighborIndex >= 0 && neighborIndex < path.length) {
                    Link link = links.get(Math.min(index, neighborIndex));
                    if (link == (neighborIndex < index ? Link.UP : Link.DOWN)) {
                        providers.add(path[neighborIndex]);
                    } else if (link == Link.PEERING) {
                        peers.add(path[neighborIndex]);
                    }
                }
            }
            policies.add(new Policy(path[index], providers.toIntArray(), peers.toIntArray(), NONE));
        }
        return policies;
    }
}
