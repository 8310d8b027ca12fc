package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hopproof.prover.state.TestNetwork.addCustomer;
import static org.hopproof.prover.state.TestNetwork.setPolicy;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change that has failed may have taken effect, so its repetition must leave the record as it is. */
class RepeatedChangeTest {
    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);
    private final SteppedWriter host = network.host;

    static IntStream listSeeds() {
        return IntStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void twiceEqualsOnce(int seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 60; step++) {
            List<Change> changes = createChanges(random);
            int index = random.nextInt(changes.size());
            applyUnlessRefused(changes.get(index));
            NetworkState once = readContent();
            host.wallOffsetMillis += random.nextInt(120_000);
            applyUnlessRefused(changes.get(index));
            assertThat(readContent()).as("change %d at step %d", index, step).isEqualTo(once);
            host.wallOffsetMillis += Duration.ofMinutes(random.nextInt(60)).toMillis();
        }
    }

    private static List<Change> createChanges(Random random) {
        int asn = random.nextInt(10, 14);
        boolean flag = random.nextBoolean();
        return List.of(
                setPolicy(random.nextInt(1, 5), asn),
                addCustomer(asn),
                PolicyChanges.rollBackPolicy(random.nextInt(1, 4), null),
                PolicyChanges.setSealing(flag),
                PolicyChanges.resetProviderClaim(),
                AccessChanges.rotateKeys(NetworkKeys.generate()),
                AccessChanges.rotateTokenKeyOnce(Duration.ofHours(random.nextInt(1, 4)), flag),
                AccessChanges.replaceCredential(Access.ROUTER, "credential " + asn),
                AccessChanges.setLimits(flag ? null : new BudgetSettings(asn, 4, null)),
                AccessChanges.setBlocked(asn, flag),
                Ledgers.resetBudget(),
                EnforcementChanges.setMode(flag ? Mode.ENFORCE : Mode.REPORT_ONLY),
                EnforcementChanges.setRouterMode("192.0.2." + asn, Mode.REPORT_ONLY),
                EnforcementChanges.setMaxUnroutedPrefixes(asn),
                EnforcementChanges.addExemption(
                        ExemptionRule.newBuilder().setId("id" + asn).build()),
                EnforcementChanges.removeExemption("id" + asn),
                HostChanges.addHost(TestNetwork.generateKey()),
                HostChanges.setRecoveryKey(TestNetwork.generateKey()));
    }

    private void applyUnlessRefused(Change change) {
        Throwable failure = catchThrowable(() -> host.applyChange(change));
        if (failure != null) {
            assertThat(failure).hasCauseInstanceOf(BadInputException.class);
        }
    }

    private NetworkState readContent() {
        return host.getState().toBuilder().clearWriteIds().build();
    }
}
