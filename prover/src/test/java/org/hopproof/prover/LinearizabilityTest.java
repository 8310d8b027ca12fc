package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.ProverFixture.TestHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each round writes to both hosts at once under a fault, and then reads through the committer's order. */
class LinearizabilityTest extends StandbyTestBase {
    /** {@code predecessors} had completed when this write began. */
    private record Write(Policy policy, CompletableFuture<Integer> result, List<Write> predecessors) {
        boolean isAcknowledged() {
            return !result.isCompletedExceptionally();
        }

        boolean isRefused() {
            return result.handle((epoch, failure) ->
                            failure != null && failure.getMessage().contains("Nothing has changed"))
                    .join();
        }

        /** A failed write may take effect until one that began after its failure is acknowledged. */
        boolean isOverwrittenBy(Write other) {
            return other.isAcknowledged()
                    && (other.predecessors().contains(this)
                            || (isAcknowledged() && other.result().join() > result.join()));
        }
    }

    private final Map<Integer, Integer> providerByEpoch = new HashMap<>(Map.of(1, 2));
    private volatile Policy lastRead = withProviders(1, 2);

    /** Unless {@code repeatingHost} is -1, that host writes exactly the present policy. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1})
    void concurrentChangesUnderCrashesAndPartitionsAreLinearizable(int repeatingHost) throws Exception {
        List<TestHost> hosts = List.of(first, second);
        Random random = new Random(19);
        for (int round = 0; round < 16; round++) {
            int startEpoch = fixture.getLoggedEpoch(1);
            int startFence = getLoggedFence();
            Fingerprint startCommitter = getLogged().findCommitter();
            setPartitioned(round % 4 >= 2);
            List<Write> writes = new ArrayList<>();
            for (TestHost host : hosts) {
                int unique = 10 + 2 * round + writes.size();
                int[] providers = random.nextBoolean() ? asns(unique) : lastRead.providers();
                Policy policy =
                        writes.size() == repeatingHost ? lastRead : new Policy(1, providers, NONE, asns(100 + unique));
                List<Write> predecessors =
                        writes.stream().filter(write -> write.result().isDone()).toList();
                writes.add(new Write(policy, host.getProver(1).setPolicy(policy), predecessors));
                Thread.sleep(random.nextInt(30));
            }
            TestHost crashed = round % 2 == 1 ? hosts.get(random.nextInt(2)) : null;
            if (crashed != null) {
                crashed.stop();
            }
            List<Policy> allowed = checkAcknowledgements(writes, startEpoch);
            if (crashed == null) {
                assertThat(writes)
                        .as("the writes of round %d, without a crash", round)
                        .anyMatch(Write::isAcknowledged);
            }
            if (writes.stream()
                    .map(Write::policy)
                    .allMatch(policy -> policy.hasSameCommittedLists(lastRead) && !policy.equals(lastRead))) {
                assertThat(List.of(fixture.getLoggedEpoch(1), getLogged().findCommitter()))
                        .as("the epoch and the committer after round %d, which changes customers only", round)
                        .containsExactly(startEpoch, startCommitter);
                // The committer excludes a standby that it loses, with or without a change.
                boolean hasLostStandby =
                        round % 4 >= 2 || (crashed != null && !crashed.fingerprint.equals(startCommitter));
                assertThat(getLoggedFence() - startFence)
                        .as("the fence's increment in round %d", round)
                        .isIn(0, hasLostStandby ? FenceRaiser.EXCLUSION_INCREMENT : 0);
            }
            setPartitioned(false);
            if (crashed != null) {
                crashed.start();
            }
            waitUntilReplicated();
            for (TestHost host : hosts) {
                waitUntil(() -> readPolicy(host));
                assertThat(lastRead).as("round %d", round).isIn(allowed);
                allowed = List.of(lastRead);
            }
            hosts.forEach(host -> waitUntilProves(host, lastRead));
        }
    }

    /** Waits for {@code writes}, and returns the policies that a later read may see. */
    private List<Policy> checkAcknowledgements(List<Write> writes, int startEpoch) {
        for (Write write : writes) {
            try {
                int epoch = write.result().join();
                int provider = write.policy().providers()[0];
                assertThat(epoch).isGreaterThanOrEqualTo(startEpoch);
                assertThat(providerByEpoch.computeIfAbsent(epoch, key -> provider))
                        .isEqualTo(provider);
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(ProverUnavailableException.class);
            }
        }
        List<Policy> allowed =
                new ArrayList<>(writes.stream().anyMatch(Write::isAcknowledged) ? List.of() : List.of(lastRead));
        writes.stream()
                .filter(write -> !write.isRefused() && writes.stream().noneMatch(write::isOverwrittenBy))
                .forEach(write -> allowed.add(write.policy()));
        return allowed;
    }

    /** Returns whether the read is acknowledged. */
    private boolean readPolicy(TestHost host) {
        Integer epoch = host.getProver(1)
                .updatePolicy(policy -> {
                    lastRead = policy;
                    return policy;
                })
                .exceptionally(failure -> null)
                .join();
        if (epoch != null) {
            assertThat(epoch).isEqualTo(fixture.getLoggedEpoch(1));
            int provider = lastRead.providers()[0];
            assertThat(providerByEpoch.computeIfAbsent(epoch, key -> provider)).isEqualTo(provider);
        }
        return epoch != null;
    }
}
