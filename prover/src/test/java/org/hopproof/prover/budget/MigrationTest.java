package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.budget.BudgetFixture.PEER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.hopproof.core.commitment.PeerClaims.Release;
import org.junit.jupiter.api.Test;

/**
 * Opens files of format version 1, as its last release wrote them after {@code budget set}, a token rotation, guesses of
 * AS1000 to AS1007, three queriers of a customer, and blocks of AS77 (in the snapshot) and AS78 (in the journal).
 */
class MigrationTest extends BudgetTestBase {
    private static final String STATE = """
            01ee6a9427eb4614287716e0951436ee8cb16771ad26ca3fd64f05116c46030c5d7d4a20ffa02db785527b56d584e3dbc756
            f2a5d244149e7146aea34c554bb8c48a10aeb870825c15e26cf7ca98c87df837d61fee0aeec46d4c65f33733d29e7e000000
            0000000000000000200000000800000002ffffffff
            """;
    private static final String SNAPSHOT = """
            838e873248504c01e54edc4bc5da6ca300000000000001a3185c5000000000000000000000000014000000fbf40000000000
            0000000000000000000000020000fbf40000000000000000000001a33efc0200020000fbf40000000000001777000001a32b
            ac2900020000fbf40000000000001776000001a32bac2900020000fbf40000000000001775000001a32bac2900020000fbf4
            0000000000001774000001a32bac2900020000fbf40000000000001771000001a32bac2900020000fbf40000000000001770
            000001a32bac2900020000fbf40000000000001772000001a32bac2900020000fbf40000000000001773000001a32bac2900
            030000fbf4000003ec00001774000001a3185c5000030000fbf4000003ee00001776000001a3185c5000030000fbf4000003
            ed00001775000001a3185c5000030000fbf4000003e800001770000001a3185c5000030000fbf4000003e900001771000001
            a3185c5000030000fbf4000003eb00001773000001a3185c5000030000fbf4000003ea00001772000001a3185c5000030000
            fbf4000003ef00001777000001a3185c5000050000fbf400000015000000000000000000000000070000fbf4000000000000
            004d0000000000000000
            """;
    private static final String JOURNAL_START = """
            ed16078848504c01e54edc4bc5da6ca300000000000001a3185c5000000000000000000000000001070000fbf40000000000
            00004e0000000000000000
            """;
    private static final long PEER_LINK_TOKEN = 47559219153009995L;

    private static byte[] parseHex(String lines) {
        return HexFormat.of().parseHex(lines.replace("\n", ""));
    }

    @Test
    void version1KeepsTokensSettingsSpendingAndBlocksAndExemptsNoProvider() throws IOException {
        fixture.savedState = parseHex(STATE);
        Files.write(fixture.directory.resolve(LedgerFiles.SNAPSHOT_NAME), parseHex(SNAPSHOT));
        Files.write(
                fixture.directory.resolve(LedgerFiles.JOURNAL_NAME),
                Arrays.copyOf(parseHex(JOURNAL_START), LedgerFiles.PAGE_COUNT * LedgerFiles.PAGE_LENGTH));
        for (int startCount = 0; startCount < 2; startCount++) {
            fixture.restart();
            assertThat(IntStream.of(77, 78))
                    .noneMatch(querier ->
                            fixture.sendQuestionWithLinkToken(querier, PEER).isAnswered());
            assertThat(fixture.sendQuestion(QUERIER, PEER, PEER_LINK_TOKEN, 0).release())
                    .isEqualTo(Release.SEED);
            assertThat(IntStream.range(1000, 1008))
                    .allMatch(subject -> fixture.sendQuestion(QUERIER, subject).isAnswered());
            BudgetReport report = fixture.budget.createReport();
            assertThat(report.settings()).isEqualTo(new BudgetSettings(32, 8, null));
            assertThat(report.spentGuessCount()).isEqualTo(8);
            assertThat(report.queriers()).hasSize(8);
            fixture.advanceTime(Duration.ZERO);
        }
        assertThat(BudgetState.decode(fixture.savedState).blockedQueriers).containsExactly(77, 78);
        fixture.budget.setBlocked(77, false).join();
        fixture.restart();
        assertThat(fixture.budget.createReport().blockedQueriers()).containsExactly(78L);
        // The ledger holds a provider that was exempt from the limits.
        fixture.spendBudget();
        assertThat(IntStream.of(BudgetFixture.POLICY.providers()))
                .noneMatch(provider -> fixture.sendQuestion(QUERIER, provider).isAnswered());
    }
}
