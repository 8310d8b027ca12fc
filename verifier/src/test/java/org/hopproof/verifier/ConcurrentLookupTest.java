package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;
import static org.hopproof.verifier.SimulatedFederation.createTaggedPath;

import java.util.concurrent.atomic.AtomicInteger;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.SimulatedProver.Behavior;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What may happen at an end while a path waits for it. */
class ConcurrentLookupTest extends SimulationTestBase {
    @Test
    void missOfAForgedTokenDoesNotEndTheLookupOfARealOne() {
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.DOWN);
        router.session.verify(1, createPathWithHalves(7, 7), false);
        router.session.verify(
                2,
                createPathWithHalves(
                        SimulatedProver.getLinkToken(ORIGIN, WEST), SimulatedRelay.getSecondHalf(ORIGIN, WEST)),
                false);
        router.session.verify(3, createPathWithHalves(8, 8), false);

        assertThat(router.waitForResult(2).verdict).isEqualTo(Verdict.VALID);
    }

    /** Each read of a path with a neighbor reads the verifier's own commitment, which makes the reads countable. */
    @Test
    void missesOfLaterPathsDoNotWakeThePathsThatWaitForALiveAnswer() {
        int roundTripMillis = 150;
        int pathCount = roundTripMillis;
        AtomicInteger readCount = new AtomicInteger();
        NetworkVerifier counted = federation.group.createVerifier(EAST, epoch -> {
            readCount.incrementAndGet();
            return federation.provers.get(EAST).findCommitment(epoch, federation.log.getDirectory());
        });
        Router peer = new Router(counted.createClient("peer"), 0);
        federation.relay.answerFilter = answer -> null;
        federation.provers.get(ORIGIN).roundTripMillis = roundTripMillis;
        Update update = createSealedPath(WEST, ORIGIN);
        update.role = Role.PEER;
        for (int request = 0; request < pathCount; request++) {
            peer.session.verify(request, update, false);
            federation.advanceTime(1);
        }

        assertThat(peer.waitForResult(pathCount - 1).verdict).isEqualTo(Verdict.VALID);
        assertThat(readCount.get() / pathCount).as("reads of each path").isLessThan(20);
    }

    /** A forged half takes the shared lookup, so each later path has its own, whose hit wakes all paths at that end. */
    @Test
    void hitsOfOtherPathsDoNotTimeOutTheClaimsOfAPeering() {
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).lacksLinkToken).isTrue();
        federation.provers.get(WEST).roundTripMillis = 50;
        long requestId = 1_000;
        router.session.verify(requestId, createTaggedPath(PEERING_PATH), false);
        federation.advanceTime(10);
        for (int index = 1; index <= 10; index++) {
            Update update = createTaggedPath(PEERING_PATH);
            long secondHalf = index == 1 ? 7 : SimulatedRelay.getSecondHalf(WEST, EAST);
            LinkTokens.attachToken(update, WEST, LinkTokens.EXPORT_SECOND_MARKER, secondHalf);
            router.session.verify(requestId + index, update, false);
        }

        Result result = router.waitForResult(requestId);
        assertThat(result.verdict)
                .as("the verdict, with the reason %s", result.reason)
                .isEqualTo(Verdict.VALID);
    }

    @Test
    void tokensThatWereRefusedDuringABlockOpenThePeeringAfterIt() {
        assertThat(router.verifyUpdate(createPath(PEERING_PATH)).lacksLinkToken).isTrue();
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.BLOCKS);
        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.UNKNOWN);
        federation.provers.values().forEach(prover -> prover.behavior = Behavior.ANSWERS);
        federation.advanceTime(11_000);

        assertThat(router.verifyUpdate(createTaggedPath(PEERING_PATH)).verdict).isEqualTo(Verdict.VALID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answerOfARevokedMemberIsNotUsed(boolean isSealed) {
        router.session.verify(1, isSealed ? createSealedPath(WEST, ORIGIN) : createTaggedPath(WEST, ORIGIN), false);
        federation.revokeMember(ORIGIN);

        assertThat(router.waitForResult(1).reason).isEqualTo(Reason.NO_COMMITMENT);
    }

    private static Update createPathWithHalves(long firstHalf, long secondHalf) {
        Update update = createPath(WEST, ORIGIN);
        LinkTokens.attachToken(update, ORIGIN, LinkTokens.EXPORT_MARKER, firstHalf);
        LinkTokens.attachToken(update, ORIGIN, LinkTokens.EXPORT_SECOND_MARKER, secondHalf);
        return update;
    }
}
