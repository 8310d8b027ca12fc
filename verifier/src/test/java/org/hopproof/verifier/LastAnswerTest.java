package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A waiting path is decided by its last answer and the answers that it has read before, if those still hold. */
class LastAnswerTest extends SimulationTestBase {
    @Test
    void resultEqualsOneThatIsReadFromTheCache() {
        federation.commitPolicy(new Policy(STUB, listAsns(EAST), NONE, NONE));
        for (int[] path : new int[][] {{WEST, ORIGIN}, {EAST, WEST, ORIGIN}, PEERING_PATH}) {
            Result first = router.verifyUpdate(createSealedPath(path));
            assertThat(router.latencyMillis).isPositive();
            Result cached = router.verifyUpdate(createSealedPath(path));

            assertThat(first.verdict).isEqualTo(Verdict.VALID);
            assertThat(first)
                    .usingRecursiveComparison()
                    .ignoringFields("epochs")
                    .isEqualTo(cached);
            assertThat(listCitedEpochs(first)).isEqualTo(listCitedEpochs(cached));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newEpochOfAnAnswerThatWasReadBeforeTheWaitIsNotMissed(boolean isWatched) {
        router.verifyUpdate(createSealedPath(STUB, EAST, WEST));
        if (isWatched) {
            router.session.announce(1, createSealedPath(PEERING_PATH));
        } else {
            router.session.verify(1, createSealedPath(PEERING_PATH), false);
        }

        federation.commitPolicy(new Policy(STUB, NONE, NONE, NONE));

        assertThat(router.waitForResult(1).verdict).isEqualTo(Verdict.INVALID);
    }

    @Test
    void changeOfTheOwnCustomersDuringTheWaitIsNotMissed() {
        Router own = new Router(federation.createVerifier(STUB).createClient("own"), 0);
        Update update = createSealedPath(WEST, ORIGIN);
        update.role = Role.UNSPECIFIED;
        own.session.announce(1, update);

        federation.provers.get(STUB).replaceCustomers(new Policy(STUB, listAsns(EAST), NONE, listAsns(WEST)));

        assertThat(own.waitForResult(1).getHopType(1)).isEqualTo(HopType.UP);
    }

    @Test
    void logThatBecomesStaleDuringTheWaitIsNotMissed() {
        federation.isLogReachable = false;
        federation.advanceTime(24_999);
        router.session.announce(1, createSealedPath(WEST, ORIGIN));
        assertThat(router.results).isEmpty();

        assertThat(router.waitForResult(1).reason).isEqualTo(Reason.STALE_LOG);
    }

    /** An evaluation has the flags of its first 16 ends in one word, and the others in an array. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyHopOfALongChainIsAskedOnce(boolean isSealed) {
        int lastAsn = FIRST_ISOLATED_ASN + ISOLATED_COUNT - 1;
        for (int asn = FIRST_ISOLATED_ASN; asn < lastAsn; asn++) {
            federation.commitPolicy(new Policy(asn, listAsns(asn + 1), NONE, NONE));
        }
        federation.commitPolicy(new Policy(LEAKER, NONE, NONE, listAsns(lastAsn)));
        federation.relay.answerFilter = answer -> isSealed ? answer : null;
        Update update = createSealedPath(
                IntStream.range(0, ISOLATED_COUNT).map(index -> lastAsn - index).toArray());
        update.role = Role.CUSTOMER;

        Result result = new Router(federation.createVerifier(LEAKER).createClient("own"), 0).verifyUpdate(update);

        assertThat(result.verdict).isEqualTo(Verdict.VALID);
        assertThat(federation.relay.lookupCount).isEqualTo(ISOLATED_COUNT - 1);
    }
}
