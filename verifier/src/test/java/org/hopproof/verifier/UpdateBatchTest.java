package org.hopproof.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.verifier.SimulatedFederation.createSealedPath;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.verifier.watch.PrefixSource;
import org.junit.jupiter.api.Test;

/** Updates that are queued in a batch, and routes that get the stored result of their path. */
class UpdateBatchTest extends SimulationTestBase {
    @Test
    void onlyTheLastUpdateOfARouteInABatchGetsAResult() {
        List<String> results = new ArrayList<>();
        VerifierSession session = verifier.openSession((id, result) -> results.add(id + " " + result.verdict));
        session.announce(0, createSealedPath(PEERING_PATH));
        session.announce(1, createSealedPath(LEAKED_PATH));
        waitUntil(200, () -> results.size() == 2);
        results.clear();

        session.beginBatch(federation.getMonotonicNanos());
        session.announce(2, createSealedPath(PEERING_PATH));
        session.announce(2, createSealedPath(LEAKED_PATH));
        session.announce(3, createSealedPath(PEERING_PATH));
        session.withdraw(3);
        session.announce(4, createSealedPath(PEERING_PATH));
        session.announce(4, createSealedPath(PEERING_PATH));
        session.announce(5, createSealedPath(PEERING_PATH));
        session.announce(5, createPath());
        session.endBatch();

        assertThat(results).containsExactly("2 INVALID", "4 VALID", "5 REFUSED");
        assertThat(federation.group.getStatistics(0).watchedRoutes()).isEqualTo(4);
    }

    @Test
    void routesThatDifferOnlyInTheirRoleOrTokensDoNotShareAResult() {
        federation.provers.values().forEach(prover -> prover.behavior = SimulatedProver.Behavior.EXHAUSTED);
        Update tagged = createSealedPath(WEST, ORIGIN);
        Update fromPeer = tagged.copy();
        fromPeer.role = Role.PEER;

        router.session.beginBatch(federation.getMonotonicNanos());
        router.session.announce(0, createPath(WEST, ORIGIN));
        router.session.announce(1, tagged);
        router.session.announce(2, tagged);
        router.session.announce(3, fromPeer);
        router.session.endBatch();

        assertThat(router.waitForResult(1).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.waitForResult(2).verdict).isEqualTo(Verdict.VALID);
        assertThat(router.waitForResult(3).reason).isEqualTo(Reason.NO_COMMITMENT);
        assertThat(federation.relay.lookupCount).isOne();
    }

    @Test
    void storedResultEqualsAnEvaluatedOneAndNeedsNoCachedAnswer() {
        federation.commitPolicy(new Policy(ORIGIN, listAsns(WEST), NONE, NONE));
        for (int count = 0; count < 2; count++) {
            federation.commitPolicy(new Policy(STUB, listAsns(EAST), NONE, NONE));
        }
        NetworkVerifier stub = federation.createVerifier(STUB);
        List<Result> results = new ArrayList<>();
        VerifierSession session = stub.openSession((id, result) -> results.add(result.copy()));
        for (Role role : List.of(Role.PROVIDER, Role.OBSERVER)) {
            for (int[] path : List.of(listAsns(EAST, WEST, ORIGIN), listAsns(EAST, LEAKER, WEST, ORIGIN))) {
                Update update = createSealedPath(path);
                update.role = role;
                results.clear();
                session.announce(0, update);
                waitUntil(200, () -> results.size() == 1);
                IntStream.range(0, 40).forEach(unused -> stub.evictAnswers());

                session.announce(1, update);

                assertThat(results.get(0).verdict.isDecided()).isTrue();
                assertThat(results).hasSize(2);
                assertThat(listCitedEpochs(results.get(1))).isEqualTo(listCitedEpochs(results.get(0)));
                assertThat(results.get(1))
                        .usingRecursiveComparison()
                        .ignoringFields("epochs")
                        .isEqualTo(results.get(0));
            }
        }
    }

    @Test
    void routeGetsThePathThatItsTemplateHasAfterTheEarlierUpdates() {
        List<String> results = new ArrayList<>();
        VerifierSession session = verifier.openSession(new VerdictListener() {
            @Override
            public void onVerdict(long routeId, Result result) {
                results.add(routeId + " " + result.verdict);
            }

            @Override
            public PrefixSource getPrefixSource() {
                return (routeId, target) -> {};
            }
        });
        assertThat(session.announceAlike(1, 0)).isFalse();

        session.beginBatch(federation.getMonotonicNanos());
        session.announce(0, createSealedPath(PEERING_PATH));
        assertThat(session.announceAlike(1, 0)).isTrue();
        session.announce(0, createSealedPath(LEAKED_PATH));
        session.announceAlike(2, 0);
        session.announceAlike(3, 0);
        session.withdraw(0);
        session.announceAlike(4, 0);
        session.endBatch();
        waitUntil(200, () -> results.size() == 4);
        session.announceAlike(5, 1);
        session.announceAlike(6, 3);

        assertThat(results)
                .containsExactlyInAnyOrder("1 VALID", "2 INVALID", "3 INVALID", "4 REFUSED", "5 VALID", "6 INVALID");
        assertThat(federation.group.getStatistics(0).leakingRoutes()).isEqualTo(3);
    }

    @Test
    void pathSeesAnAnswerThatAnotherEventLoopGotAfterItsBatchWasRead() {
        Router otherLoop = new Router(verifier.createClient("other"), 1);
        otherLoop.verifyUpdate(createSealedPath(WEST, ORIGIN));
        List<String> results = new ArrayList<>();
        VerifierSession session = verifier.openSession((id, result) -> {
            results.add(id + " " + result.verdict);
            if (id == 0) {
                otherLoop.verifyUpdate(createSealedPath(EAST, STUB));
            }
        });

        session.beginBatch(federation.getMonotonicNanos());
        session.announce(0, createSealedPath(WEST, ORIGIN));
        session.announce(1, createSealedPath(EAST, STUB));
        session.endBatch();

        assertThat(results).containsExactly("0 VALID", "1 VALID");
        assertThat(federation.relay.lookupCount).isEqualTo(2);
    }

    @Test
    void storedResultEndsWithANewEpoch() {
        router.announceRoute(0, createSealedPath(PEERING_PATH));

        federation.commitPolicy(new Policy(ORIGIN, NONE, NONE, NONE));

        assertThat(router.announceRoute(1, createSealedPath(PEERING_PATH)).verdict)
                .isEqualTo(Verdict.INVALID);
    }

    @Test
    void storedResultEndsWithAStaleLogBeforeTheNextScan() {
        router.announceRoute(0, createSealedPath(PEERING_PATH));

        federation.nowMillis += 26_000;

        assertThat(router.announceRoute(1, createSealedPath(PEERING_PATH)).reason)
                .isEqualTo(Reason.STALE_LOG);
    }

    @Test
    void storedResultEndsWithAChangeOfTheOwnCustomers() {
        List<Result> results = new ArrayList<>();
        VerifierSession session =
                federation.createVerifier(WEST).openSession((id, result) -> results.add(result.copy()));
        session.announce(0, Update.of(Role.UNSPECIFIED, ORIGIN));

        federation.provers.get(WEST).replaceCustomers(new Policy(WEST, NONE, listAsns(EAST), listAsns(ORIGIN)));
        session.announce(1, Update.of(Role.UNSPECIFIED, ORIGIN));

        assertThat(results.stream().map(result -> result.getHopType(0))).containsExactly(HopType.UNLISTED, HopType.UP);
    }
}
