package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.hopproof.core.BadInputException;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.States;
import org.junit.jupiter.api.Test;

class OldBudgetTest {
    private static final int KEYS_END = 97;

    private static byte[] encodeVersion2() {
        byte[] keys = new byte[KEYS_END - 1];
        new Random(1).nextBytes(keys);
        return ByteBuffer.allocate(142)
                .put((byte) 2)
                .put(keys)
                .putLong(5)
                .putLong(6)
                .putInt(2)
                .putInt(9)
                .putInt(-9)
                .putInt(1)
                .putInt(2)
                .putInt(0)
                .putInt(4)
                .put((byte) 0)
                .array();
    }

    @Test
    void readsBlocksLimitsAndTheReset() {
        OldBudget budget = OldBudget.decode(encodeVersion2());

        assertThat(budget.resetMillis()).isEqualTo(6);
        assertThat(budget.config().getBlockedQueriersList()).containsExactly(-9, 9);
        assertThat(States.toSettings(budget.config().getLimitsOverride())).isEqualTo(new BudgetSettings(1, 2, 4));
    }

    @Test
    void mutatedStateDecodesOrIsRejected() {
        Random random = new Random(2);
        for (int round = 0; round < 2000; round++) {
            byte[] mutated = Arrays.copyOf(encodeVersion2(), 110 + random.nextInt(40));
            mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
            try {
                assertThat(OldBudget.decode(mutated).getTokenKey()).isEqualTo(Arrays.copyOfRange(mutated, 33, 65));
            } catch (BadInputException e) {
                assertThat(e).hasMessageMatching(".*(budget state|outside the range|open_peerings).*");
            }
        }
    }
}
