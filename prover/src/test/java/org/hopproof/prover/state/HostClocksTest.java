package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.state.TestNetwork.addCustomer;

import java.time.Duration;
import java.time.Instant;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One writer's clock does not undo what another has seen pass, and deletes no shared state. */
class HostClocksTest {
    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);
    private final SteppedWriter host = network.host;
    private final SteppedWriter other = network.addHost(BudgetSettings.DEFAULT);

    @Test
    void writeOfAnotherProcessKeepsTheRefillUnlessItCharges() {
        host.applyChange(Ledgers.chargeSubject(7, 70, BudgetSettings.DEFAULT));
        other.syncLog();
        host.advanceTime(Duration.ofDays(1).toMillis());
        other.applyChange(addCustomer(20));
        host.syncLog();
        assertThat(host.view.ledgerMillis()).isEqualTo(Duration.ofDays(1).toMillis());

        // A charge that is dated a day back would be partly refilled at once.
        other.applyChange(Ledgers.chargeSubject(7, 71, BudgetSettings.DEFAULT));
        host.syncLog();
        assertThat(host.view.ledgerMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, -30, 30, 400})
    void wrongClockCausesAtMostOneEpoch(int offsetDays) {
        int epoch = host.getState().getCommitment().getEpoch();
        other.wallOffsetMillis = Duration.ofDays(offsetDays).toMillis();
        runHosts(Duration.ofMinutes(1), 30);
        assertThat(host.getState().getCommitment().getEpoch()).isLessThanOrEqualTo(epoch + 1);
    }

    @Test
    void refreshTimeOfAClockThatWasAheadIsReplacedWithinAWeek() {
        host.wallOffsetMillis = Duration.ofDays(400).toMillis();
        int epoch = host.applyChange(TestNetwork.setPolicy(2)).epoch();
        host.wallOffsetMillis = 0;
        runHosts(Duration.ofHours(1), 7 * 24 + 3);
        assertThat(host.getState().getCommitment().getEpoch()).isEqualTo(epoch + 1);
    }

    private void runHosts(Duration step, int stepCount) {
        for (int count = 0; count < stepCount; count++) {
            for (SteppedWriter writer : new SteppedWriter[] {host, other}) {
                writer.advanceTime(step.toMillis());
                writer.runUntilIdle();
            }
        }
    }

    @Test
    void clockThatIsAheadDeletesNoExemption() {
        host.applyChange(addExemption("first", host.getWallMillis() + 3_600_000));
        other.wallOffsetMillis = Duration.ofDays(400).toMillis();
        other.applyChange(addExemption("second", other.getWallMillis() + 3_600_000));
        assertThat(other.getState().getEnforcement().getExemptionsCount()).isEqualTo(2);
    }

    @Test
    void expiredExemptionsDoNotFillTheRecord() {
        Change additions = Change.of((state, context) -> {
            NetworkState updated = state;
            for (int index = 0; index < 2 * EnforcementChanges.MAX_EXPIRED_COUNT; index++) {
                updated = addExemption("id" + index, 0).update().apply(updated, context);
            }
            return updated;
        });
        host.applyChange(additions);
        assertThat(host.getState().getEnforcement().getExemptionsCount())
                .isLessThanOrEqualTo(EnforcementChanges.MAX_EXPIRED_COUNT);
    }

    private static Change addExemption(String id, long expiryMillis) {
        return EnforcementChanges.addExemption(ExemptionRule.newBuilder()
                .setId(id)
                .setExpires(Instant.ofEpochMilli(expiryMillis).toString())
                .build());
    }
}
