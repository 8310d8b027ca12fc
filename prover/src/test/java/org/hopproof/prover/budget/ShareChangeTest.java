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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of a network's hosts, and no loss of a disk, refills its limits. */
class ShareChangeTest {
    private static final int DISCLOSURE_LIMIT = 4;
    private static final BudgetSettings CLOSED = new BudgetSettings(0, 16, null);

    private final List<BudgetFixture> started = new ArrayList<>();

    /** The network's hosts by slot. */
    private final List<BudgetFixture> hosts = new ArrayList<>();

    private final Map<BudgetFixture, Fingerprint> fingerprints = new HashMap<>();

    /** The hosts among which each host last divided the limits. */
    private final Map<BudgetFixture, List<Fingerprint>> assignedHosts = new HashMap<>();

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
        exchangeLedgers();
        removeHost(1);

        assertThat(chargeCount + spendAllShares()).isBetween(CHARGE_LIMIT - 1, CHARGE_LIMIT);
    }

    @Test
    void removalRefillsNoDisclosureUntilAReset() throws IOException {
        addHosts(2);
        BudgetFixture first = hosts.get(0);
        first.budget.setSettings(new BudgetSettings(32, 16, 4)).join();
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacementInheritsOnceTheFailedHostIsRemoved(boolean startsBeforeTheRemoval) throws IOException {
        // With 24 charges, rounding hides no sixth of the limit.
        BudgetSettings settings = new BudgetSettings(96, 16, null);
        addHosts(2);
        hosts.forEach(host -> host.budget.setSettings(settings).join());
        int chargeCount = hosts.get(1).spendBudget();
        BudgetFixture replacement = addLostHost();
        replacement.budget.setSettings(settings).join();
        if (startsBeforeTheRemoval) {
            inheritLedger(replacement, hosts.get(0));
        }
        removeHost(1);
        assertThat(replacement.getStatus()).isEqualTo(BudgetReport.Status.LEDGER_LOST);
        inheritLedger(replacement, hosts.get(0));

        assertThat(chargeCount).isEqualTo(12);
        assertThat(hosts.stream().map(BudgetFixture::spendBudget)).containsExactly(6, 6);
    }

    /** Version 0.3.0 forfeits nothing at a removal, but its ledger lists the subjects that the removed host has charged. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4})
    void aReplacementBesideVersion030RefillsNothing(int removedHostChargeCount) throws IOException {
        addHosts(2);
        for (int index = 0; index < removedHostChargeCount; index++) {
            hosts.get(1).sendQuestion(QUERIER + index, CHARGEABLE[index]);
        }
        hosts.get(0).group.mergeFreeSubjects(exportLedger(hosts.get(1))).join();
        byte[] legacyLedger = exportLegacyLedger(hosts.get(0));
        BudgetFixture replacement = addLostHost();
        removeHost(1);

        replacement
                .group
                .inheritLedger(assignedHosts.get(replacement).get(0), legacyLedger)
                .join();

        assertThat(replacement.getStatus()).isNotEqualTo(BudgetReport.Status.LEDGER_LOST);
        assertThat(IntStream.range(4, 12)
                        .filter(index -> replacement
                                .sendQuestion(QUERIER + index, CHARGEABLE[index])
                                .isAnswered()))
                .hasSize(4 - removedHostChargeCount);
    }

    @Test
    void oldDiskLearnsFromItsCopyOfAHostThatWasAddedAndRemoved() throws IOException {
        addHosts(2);
        BudgetFixture first = hosts.get(0);
        Path backup = copyLedger(first);
        List<Fingerprint> hostsOfBackup = assignedHosts.get(first);
        addHosts(1);
        int chargeCount = hosts.get(2).spendBudget();
        byte[] copy = exportLedger(first);
        first.close();
        hosts.remove(2);
        assignShare(hosts.get(1));

        restartOn(first, backup);
        assignedHosts.put(first, hostsOfBackup);
        assignShares();
        first.group.restoreLedger(copy).join();
        assertThat(chargeCount + spendAllShares()).isLessThanOrEqualTo(CHARGE_LIMIT);
        assertThat(first.getStatus()).isEqualTo(BudgetReport.Status.EXHAUSTED);
        assertThat(first.budget.createReport().queriers()).hasSize(2);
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

    /** Unlike {@link #randomChangesKeepTheChargesWithinTheLimit}, it spends whole shares between the changes. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomMovesRestoresAndClocksRefillNothing(int seed) throws IOException {
        Random random = new Random(seed);
        boolean countsDisclosures = seed % 3 == 0;
        BudgetSettings settings = new BudgetSettings(32, 16, countsDisclosures ? DISCLOSURE_LIMIT : null);
        addHosts(1 + random.nextInt(3));
        Map<BudgetFixture, Path> backups = new HashMap<>();
        Set<Integer> disclosed = new HashSet<>();
        int chargeCount = 0;
        for (int step = 0; step <= 16; step++) {
            hosts.forEach(host -> host.budget.setSettings(settings).join());
            int slot = random.nextInt(hosts.size());
            BudgetFixture host = hosts.get(slot);
            if (!backups.containsKey(host)) {
                backups.put(host, copyLedger(host));
            }
            switch (step == 16 ? -1 : random.nextInt(7)) {
                case 0 -> addHosts(hosts.size() < 3 ? 1 : 0);
                case 1 -> removeHost(hosts.size() > 1 ? slot : -1);
                case 2 -> replaceFailedHost(slot);
                case 3 -> moveNetwork(host, random.nextBoolean() ? backups.get(host) : copyLedger(host));
                case 4 -> {
                    byte[] copy = exportLedger(host);
                    restartOn(host, backups.get(host));
                    // A host that restores an old disk reduces its share to the hosts in the log.
                    host.budget.reduceShare(hosts.size());
                    assignShares();
                    if (hosts.size() > 1) {
                        host.group.restoreLedger(copy).join();
                    }
                }
                case 5 -> {
                    host.wallMillis.addAndGet(
                            Duration.ofDays(random.nextInt(-90, 90)).toMillis());
                    host.restart();
                }
                default -> {
                    for (BudgetFixture spender : step == 16 ? hosts : List.of(host)) {
                        if (countsDisclosures) {
                            List<Integer> subjects = new ArrayList<>(List.of(1, 2, 3, 11, 12, 13));
                            Collections.shuffle(subjects, random);
                            subjects.stream()
                                    .filter(subject -> spender.sendQuestionWithLinkToken(QUERIER, subject)
                                            .isAnswered())
                                    .forEach(disclosed::add);
                        } else {
                            chargeCount += spender.spendBudget();
                        }
                    }
                }
            }
            exchangeLedgers();
        }
        assertThat(chargeCount).isLessThanOrEqualTo(CHARGE_LIMIT);
        assertThat(disclosed).hasSizeLessThanOrEqualTo(DISCLOSURE_LIMIT);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 24);
    }

    /** The replacement is added first, and hears from the others only after the removal. */
    private void replaceFailedHost(int slot) throws IOException {
        if (hosts.size() == 2) {
            BudgetFixture replacement = addLostHost();
            removeHost(slot);
            inheritLedger(replacement, hosts.get(0));
        }
    }

    /** A host with a new key takes over with {@code ledger}, a copy of that of {@code source}, and drops the others. */
    private void moveNetwork(BudgetFixture source, Path ledger) throws IOException {
        BudgetFixture moved = createHost();
        moved.savedState = source.savedState;
        moved.loggedCheckpoint.set(source.loggedCheckpoint.get());
        FileTrees.copySecret(ledger, moved.directory);
        moved.restart();
        moved.budget.reduceShare(hosts.size());
        hosts.clear();
        hosts.add(moved);
        assignShares();
    }

    private Path copyLedger(BudgetFixture host) throws IOException {
        host.close();
        Path copy = Files.createTempDirectory(root, "copy").resolve("ledger");
        FileTrees.copySecret(host.directory, copy);
        host.restart();
        return copy;
    }

    private static void restartOn(BudgetFixture host, Path ledger) throws IOException {
        host.close();
        FileTrees.delete(host.directory);
        FileTrees.copySecret(ledger, host.directory);
        host.restart();
    }

    /** The later hosts reply first. */
    private void addHosts(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            BudgetFixture added = addLostHost();
            for (int slot = hosts.size() - 2; slot >= 0; slot--) {
                inheritLedger(added, hosts.get(slot));
            }
            exchangeLedgers();
        }
    }

    private void inheritLedger(BudgetFixture added, BudgetFixture partner) {
        added.group
                .inheritLedger(fingerprints.get(partner), exportLedger(partner))
                .join();
    }

    /** Also waits until the log has each host's checkpoint. */
    private void exchangeLedgers() {
        for (BudgetFixture sender : hosts) {
            sender.group.repeatCheckpoint().join();
            hosts.forEach(host -> host.group.observePartnerLedger(fingerprints.get(sender), exportLedger(sender)));
        }
    }

    private BudgetFixture createHost() {
        BudgetFixture host = new BudgetFixture(root.resolve("host" + started.size()));
        fingerprints.put(host, new Fingerprint("%064x".formatted(started.size())));
        started.add(host);
        return host;
    }

    /** The account of the network's first host is not lost. */
    private BudgetFixture addLostHost() throws IOException {
        BudgetFixture added = createHost();
        added.start(BudgetSettings.DEFAULT);
        if (!hosts.isEmpty()) {
            restartWithoutLedger(added);
        }
        hosts.add(added);
        assignShares();
        return added;
    }

    private void removeHost(int slot) {
        if (slot >= 0) {
            hosts.remove(slot);
            assignShares();
        }
    }

    private void assignShares() {
        hosts.forEach(this::assignShare);
    }

    private void assignShare(BudgetFixture host) {
        List<Fingerprint> present = hosts.stream().map(fingerprints::get).toList();
        host.budget.assignShare(fingerprints.get(host), assignedHosts.getOrDefault(host, present), present);
        assignedHosts.put(host, present);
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

    /** Returns the ledger of {@code host} without its share, as version 0.3.0 exports it. */
    private static byte[] exportLegacyLedger(BudgetFixture host) {
        LedgerFiles.Content content = LedgerExport.decode(exportLedger(host), 0);
        List<LedgerEntry> entriesWithoutShare = content.entries().stream()
                .map(entry -> entry.type() == LedgerEntry.EntryType.RESET
                        ? new LedgerEntry(entry.type(), entry.network(), 0, 0, entry.timeMillis())
                        : entry)
                .toList();
        return LedgerExport.encode(new LedgerFiles.Content(0, content.checkpoint(), entriesWithoutShare));
    }

    private static void restartWithoutLedger(BudgetFixture host) throws IOException {
        host.close();
        Files.delete(host.directory.resolve(LedgerFiles.SNAPSHOT_NAME));
        host.restart();
    }
}
