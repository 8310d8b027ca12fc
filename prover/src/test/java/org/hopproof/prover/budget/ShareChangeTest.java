package org.hopproof.prover.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.prover.budget.BudgetFixture.CHARGEABLE;
import static org.hopproof.prover.budget.BudgetFixture.CHARGE_LIMIT;
import static org.hopproof.prover.budget.BudgetFixture.POLICY;
import static org.hopproof.prover.budget.BudgetFixture.PROVIDER;
import static org.hopproof.prover.budget.BudgetFixture.QUERIER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of a network's hosts, and no loss of a disk, refills its limits. */
class ShareChangeTest {
    private static final BudgetSettings CLOSED = new BudgetSettings(0, 16, 1000, null);

    private final List<BudgetFixture> started = new ArrayList<>();

    /** The network's hosts by slot. */
    private final List<BudgetFixture> hosts = new ArrayList<>();

    @TempDir
    private Path root;

    @AfterEach
    void closeHosts() throws IOException {
        for (BudgetFixture host : started) {
            host.close();
        }
    }

    @Test
    void removalUnderAGuessLimitOfZeroRefillsNothing() throws IOException {
        addHosts(2);
        int chargeCount = hosts.get(1).spendBudget();
        hosts.get(0).budget.setSettings(CLOSED).join();
        removeHost(1);
        hosts.get(0).budget.setSettings(null).join();

        assertThat(chargeCount + spendAllShares()).isEqualTo(CHARGE_LIMIT);
    }

    @Test
    void removalWhileAThirdHostIsStoppedRefillsNothing() throws IOException {
        addHosts(3);
        int chargeCount = hosts.get(1).spendBudget();
        hosts.get(2).restart();
        removeHost(1);

        assertThat(chargeCount + spendAllShares()).isBetween(CHARGE_LIMIT - 1, CHARGE_LIMIT);
    }

    @Test
    void removalRefillsNoDisclosureUntilAReset() throws IOException {
        addHosts(2);
        BudgetFixture first = hosts.get(0);
        first.budget.setSettings(new BudgetSettings(32, 16, 0, 4)).join();
        removeHost(1);
        first.restart();
        assertThat(countDisclosures(first)).isEqualTo(2);

        first.budget.reset().join();
        assertThat(countDisclosures(first)).isEqualTo(4);
    }

    @Test
    void thirdHostStartsFromTheHostThatHasSpentMost() throws IOException {
        addHosts(2);
        int chargeCount = hosts.get(0).spendBudget();
        addHosts(1);

        assertThat(chargeCount + spendAllShares()).isBetween(CHARGE_LIMIT - 1, CHARGE_LIMIT);
    }

    @Test
    void aReplacementInheritsOnceTheFailedHostIsRemoved() throws IOException {
        addHosts(2);
        int chargeCount = hosts.get(1).spendBudget();
        BudgetFixture replacement = addLostHost();
        replacement
                .group
                .inheritLedger(new Fingerprint("0".repeat(64)), exportLedger(hosts.get(0)))
                .join();
        assertThat(replacement.budget.createReport().parseStatus()).isEqualTo(BudgetReport.Status.LEDGER_LOST);
        removeHost(1);

        assertThat(replacement.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();
        assertThat(chargeCount + spendAllShares()).isLessThanOrEqualTo(CHARGE_LIMIT);
    }

    @Test
    void resetFromAClockThatIsAheadIsNotRepeatedAfterALoss() throws IOException {
        addHosts(2);
        BudgetFixture first = hosts.get(0);
        long aheadMillis = Duration.ofMinutes(10).toMillis();
        first.wallMillis.addAndGet(aheadMillis);
        first.budget.reset().join();
        first.wallMillis.addAndGet(-aheadMillis);
        first.spendBudget();
        byte[] copy = exportLedger(first);

        restartWithoutLedger(first);
        assignShares();
        first.group.restoreLedger(copy).join();
        assertThat(first.spendBudget()).isZero();
    }

    @Test
    void oldDiskWithACurrentCopyKeepsAReset() throws IOException {
        addHosts(2);
        BudgetFixture first = hosts.get(0);
        IntStream.range(0, 4).forEach(index -> first.sendQuestion(QUERIER, CHARGEABLE[index]));
        first.close();
        FileTrees.copySecret(first.directory, root.resolve("old"));
        first.restart();
        assignShares();
        first.budget.reset().join();
        first.sendQuestion(QUERIER + 1, CHARGEABLE[4]);
        byte[] copy = exportLedger(first);

        first.close();
        FileTrees.delete(first.directory);
        FileTrees.copySecret(root.resolve("old"), first.directory);
        first.restart();
        assignShares();
        first.group.restoreLedger(copy).join();
        assertThat(first.sendQuestion(QUERIER, PROVIDER).isAnswered()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void randomChangesKeepTheChargesWithinTheLimit(int seed) throws IOException {
        Random random = new Random(seed);
        addHosts(1 + random.nextInt(3));
        int chargeCount = 0;
        for (int step = 0; step < 12; step++) {
            int slot = random.nextInt(hosts.size());
            BudgetFixture host = hosts.get(slot);
            switch (random.nextInt(6)) {
                case 0 -> addHosts(hosts.size() < 3 ? 1 : 0);
                case 1 -> {
                    if (hosts.size() > 1) {
                        removeHost(slot);
                    }
                }
                case 2 -> host.restart();
                case 3 ->
                    host.budget
                            .setSettings(random.nextBoolean() ? CLOSED : null)
                            .join();
                case 4 -> {
                    byte[] copy = exportLedger(host);
                    restartWithoutLedger(host);
                    assignShares();
                    host.group.restoreLedger(copy).join();
                }
                default ->
                    chargeCount +=
                            host.sendQuestion(QUERIER + step, CHARGEABLE[step]).isAnswered() ? 1 : 0;
            }
        }
        assignShares();
        hosts.forEach(host -> host.budget.setSettings(null).join());
        assertThat(chargeCount + spendAllShares()).isLessThanOrEqualTo(CHARGE_LIMIT);
    }

    /** The later hosts reply first. */
    private void addHosts(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            BudgetFixture added = addLostHost();
            for (int slot = hosts.size() - 2; slot >= 0; slot--) {
                added.group
                        .inheritLedger(new Fingerprint("%064x".formatted(slot)), exportLedger(hosts.get(slot)))
                        .join();
            }
        }
    }

    /** The account of the network's first host is not lost. */
    private BudgetFixture addLostHost() throws IOException {
        BudgetFixture added = new BudgetFixture(root.resolve("host" + started.size()));
        started.add(added);
        added.start(BudgetSettings.DEFAULT);
        if (!hosts.isEmpty()) {
            restartWithoutLedger(added);
        }
        hosts.add(added);
        assignShares();
        return added;
    }

    private void removeHost(int slot) {
        hosts.remove(slot);
        assignShares();
    }

    private void assignShares() {
        for (int slot = 0; slot < hosts.size(); slot++) {
            hosts.get(slot).budget.setShare(slot, hosts.size());
        }
    }

    private int spendAllShares() {
        return hosts.stream().mapToInt(BudgetFixture::spendBudget).sum();
    }

    private static long countDisclosures(BudgetFixture host) {
        return IntStream.concat(IntStream.of(POLICY.providers()), IntStream.of(POLICY.peers()))
                .filter(subject ->
                        host.sendQuestionWithLinkToken(QUERIER, subject).isAnswered())
                .count();
    }

    private static byte[] exportLedger(BudgetFixture host) {
        return host.group.exportLedger(asn -> true);
    }

    private static void restartWithoutLedger(BudgetFixture host) throws IOException {
        host.close();
        Files.delete(host.directory.resolve(LedgerFiles.SNAPSHOT_NAME));
        host.restart();
    }
}
