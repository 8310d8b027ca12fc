package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes customers at three hosts under random partitions, crashes, old disks and takeovers. Each change names an ASN
 * whose earlier changes are all resolved, so every list shows which changes it includes.
 */
class CustomerFaultTest extends StandbyTestBase {
    private static final int ROUND_COUNT = 12;

    /** Whether each ASN is a customer, as acknowledged, or as the first acknowledgement after a failure has left it. */
    private final Map<Integer, Boolean> resolved = new HashMap<>();

    private final List<Integer> unresolved = new ArrayList<>();
    private final Map<TestHost, Path> oldDisks = new HashMap<>();
    private List<TestHost> hosts;
    private Random random;
    private int nextAsn = 100;
    private int acknowledgedCount;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("hopproof.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsAcknowledgedChangesVoidsFailedOnesAndLogsNeither(int seed) throws Exception {
        random = new Random(seed);
        hosts = List.of(first, second, addStandby());
        for (TestHost host : hosts) {
            oldDisks.put(host, copyDisk(host));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            injectFault();
            for (int step = 0; step < 3; step++) {
                runOperation(random.nextBoolean() ? selectHost() : findCommitter());
                checkDecidingHosts();
                checkAvailability();
            }
            if (random.nextInt(4) > 0) {
                repairAll();
            }
        }
        repairAll();
        assertThat(acknowledgedCount).isPositive();
        failCommitterStarts();
        blockAtExcludedStandby();
        revertCommitterDiskAfterExclusion();
        interruptExclusion();
        upgradeStandbyInPartition();
        restoreCommitterAfterExclusion();
        submitConcurrentChanges();
        revertCommitterInPartition();
        changeCustomerAcrossRecovery();
    }

    /** A backup, or a disk of version 0.3.0 from before an exclusion, lacks a change that the standbys have. */
    private void revertCommitterInPartition() throws Exception {
        TestHost committer = findCommitter();
        Path disk = copyDisk(committer);
        repairAll();
        boolean isBackup = random.nextBoolean();
        if (!isBackup || random.nextBoolean()) {
            TestHost standby = selectStandby();
            isolateHost(standby);
            waitUntilExcluded(standby);
            repairAll();
        }
        changeCustomer(committer, nextAsn++, true, -1);
        repairAll();
        committer.stop();
        isolateHost(committer);
        if (isBackup) {
            restoreBackup(committer, disk);
        } else {
            FileTrees.delete(committer.dataDirectory);
            FileTrees.copySecret(disk, committer.dataDirectory);
            downgradeStore(committer);
            committer.start();
        }
        checkDecidingHosts();
        waitUntilAnyHostDecides();
        repairAll();
    }

    /** A standby removes a customer after a forced recovery has lost the fence under which the committer added it. */
    private void changeCustomerAcrossRecovery() throws Exception {
        TestHost committer = findCommitter();
        TestHost standby = selectStandby();
        Directory recovered = fixture.log.getDirectory();
        int customer = nextAsn++;
        excludeHost(standby);
        changeCustomer(committer, customer, true, -1);
        for (TestHost host : hosts) {
            host.stop();
        }
        forceRecovery(recovered);
        standby.start();
        submitChange(standby, 0, nextAsn++).join();
        changeCustomer(standby, customer, false, -1);
        assertThat(resolved).containsEntry(customer, false);
        repairAll();
    }

    private TestHost selectStandby() {
        return hosts.get((hosts.indexOf(findCommitter()) + 1 + random.nextInt(2)) % hosts.size());
    }

    /** The standby that the exclusion retains must go on, unless the restarted committer then excludes it. */
    private void interruptExclusion() throws Exception {
        TestHost committer = findCommitter();
        TestHost excluded = selectStandby();
        TestHost retained = hosts.stream()
                .filter(host -> host != committer && host != excluded)
                .findFirst()
                .orElseThrow();
        crashAtExclusion(committer, excluded, random.nextBoolean());
        checkDecidingHosts();
        waitUntil(() -> findDecidingPolicy(retained) != null);
        isolateHost(retained);
        setPartitioned(random.nextBoolean());
        committer.start();
        changeCustomer(committer, nextAsn++, true, -1);
        checkDecidingHosts();
        repairAll();
    }

    private void upgradeStandbyInPartition() throws Exception {
        TestHost standby = selectStandby();
        isolateHost(standby);
        downgradeStore(standby);
        changeCustomer(findCommitter(), nextAsn++, true, -1);
        standby.start();
        checkDecidingHosts();
        repairAll();
    }

    private void restoreCommitterAfterExclusion() throws Exception {
        TestHost committer = findCommitter();
        Path backup = copyDisk(committer);
        repairAll();
        setPartitioned(true);
        waitUntilExcluded(selectStandby());
        committer.stop();
        setPartitioned(random.nextBoolean());
        restoreBackup(committer, backup);
        checkDecidingHosts();
        setPartitioned(false);
        waitUntil(() -> findDecidingPolicy(committer) != null);
        checkDecidingHosts();
        repairAll();
    }

    /** Changes of all kinds compete for the takeover, and one host may stop among them. */
    private void submitConcurrentChanges() throws Exception {
        Map<Integer, CompletableFuture<?>> additions = new HashMap<>();
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            int kind = random.nextInt(3);
            int asn = nextAsn++;
            results.add(submitChange(selectHost(), kind, asn));
            if (kind == 2) {
                additions.put(asn, results.get(index));
            }
        }
        if (random.nextBoolean()) {
            Thread.sleep(random.nextInt(100));
            selectHost().stop();
        }
        results.forEach(result -> result.handle((value, failure) -> null).join());
        additions.forEach((asn, result) -> {
            if (!result.isCompletedExceptionally()) {
                resolved.put(asn, true);
            }
        });
        checkDecidingHosts();
        repairAll();
    }

    private void failCommitterStarts() throws IOException {
        TestHost committer = findCommitter();
        committer.stop();
        for (int remaining = 2 + random.nextInt(2); remaining > 0; remaining--) {
            failStart(committer);
        }
        checkDecidingHosts();
        waitUntilAnyHostDecides();
        repairAll();
    }

    private void blockAtExcludedStandby() throws Exception {
        TestHost standby = selectStandby();
        isolateHost(standby);
        waitUntilExcluded(standby);
        runChange(standby, -1, () -> standby.getProver(1).getBudget().setBlocked(nextAsn++, true));
        checkDecidingHosts();
        checkAvailability();
        repairAll();
    }

    private void revertCommitterDiskAfterExclusion() throws Exception {
        TestHost committer = findCommitter();
        setPartitioned(true);
        changeCustomer(committer, nextAsn++, true, -1);
        committer.stop();
        Path currentDisk = Path.of(committer.dataDirectory + "-current");
        FileTrees.copySecret(committer.dataDirectory, currentDisk);
        setPartitioned(false);
        restartOn(committer, oldDisks.get(committer));
        waitUntil(committer.getProver(1)::hasMergedAllPartners);
        checkDecidingHosts();
        restartOn(committer, currentDisk);
        repairAll();
    }

    /**
     * Some host must decide routes if all run, whatever the partition, or if one runs that has every acknowledged change
     * and is not excluded. An excluded host cannot know whether it has them.
     */
    private void checkAvailability() {
        LoggedNetwork logged = getLogged();
        boolean hasCurrentHost = hosts.stream()
                .filter(host -> host.group != null)
                .anyMatch(host -> {
                    StoredNetwork network = host.getProver(1).getNetwork();
                    return logged.isInSync(network, host.fingerprint)
                            && !logged.isOutdated(network)
                            && logged.findCurrentRow(network) != null;
                });
        if (hasCurrentHost || hosts.stream().allMatch(host -> host.group != null)) {
            waitUntilAnyHostDecides();
        }
    }

    private void waitUntilAnyHostDecides() {
        waitUntil(() -> hosts.stream().anyMatch(host -> host.group != null && findDecidingPolicy(host) != null));
    }

    private TestHost selectHost() {
        return hosts.get(random.nextInt(hosts.size()));
    }

    private TestHost findCommitter() {
        Fingerprint committer = getLogged().findCommitter();
        return hosts.stream()
                .filter(host -> host.fingerprint.equals(committer))
                .findFirst()
                .orElseThrow();
    }

    private void injectFault() throws IOException {
        TestHost host = selectHost();
        switch (random.nextInt(5)) {
            case 0 -> isolateHost(host);
            case 1 -> setPartitioned(true);
            case 2 -> host.stop();
            case 3 -> {
                host.stop();
                host.start();
            }
            default -> {
                // No protocol can recover a change that only the replaced disk had.
                repairAll();
                restartOn(host, oldDisks.get(host));
                repairAll();
            }
        }
    }

    private void runOperation(TestHost host) throws Exception {
        int kind = random.nextInt(6);
        int crashMillis = random.nextInt(4) == 0 ? random.nextInt(25) : -1;
        boolean isRemoval = random.nextInt(3) == 0;
        if (host.group == null) {
            return;
        }
        int asn = nextAsn++;
        Prover prover = host.getProver(1);
        if (kind == 0) {
            runChange(host, crashMillis, () -> prover.getBudget().setBlocked(asn, true));
        } else if (kind == 1) {
            runChange(
                    host,
                    crashMillis,
                    () -> prover.updatePolicy(
                            policy -> new Policy(1, policy.providers(), new int[] {asn}, policy.customers())));
        } else {
            int customer = resolved.entrySet().stream()
                    .filter(entry -> isRemoval && entry.getValue())
                    .mapToInt(Map.Entry::getKey)
                    .min()
                    .orElse(asn);
            changeCustomer(host, customer, customer == asn, crashMillis);
        }
    }

    private void changeCustomer(TestHost host, int customer, boolean isAdded, int crashMillis) throws Exception {
        resolved.remove(customer);
        unresolved.add(customer);
        int epoch = fixture.getLoggedEpoch(1);
        boolean hasPendingTree = hosts.stream()
                .filter(other -> other.group != null)
                .anyMatch(other -> getLogged().findPendingRow(other.getProver(1).getNetwork()) != null);
        hasPendingTree |= fixture.getLoggedEpoch(1) != epoch;
        boolean isAcknowledged = runChange(
                host,
                crashMillis,
                () -> host.getProver(1)
                        .updatePolicy(
                                policy -> new Policy(
                                        1,
                                        policy.providers(),
                                        policy.peers(),
                                        IntStream.concat(
                                                        IntStream.of(policy.customers())
                                                                .filter(asn -> asn != customer),
                                                        isAdded ? IntStream.of(customer) : IntStream.empty())
                                                .toArray()),
                                new int[] {customer}));
        if (isAcknowledged) {
            acknowledgedCount++;
            unresolved.remove((Integer) customer);
            resolved.put(customer, isAdded);
        }
        if (!hasPendingTree) {
            assertThat(fixture.getLoggedEpoch(1))
                    .as("the epoch after a change of customers")
                    .isEqualTo(epoch);
        }
    }

    /** Returns whether the change is acknowledged. Unless {@code crashMillis} is -1, the host stops after that time. */
    private boolean runChange(TestHost host, int crashMillis, Supplier<CompletableFuture<?>> change) throws Exception {
        Prover prover = host.getProver(1);
        CompletableFuture<?> result = change.get();
        if (crashMillis >= 0) {
            Thread.sleep(crashMillis);
            host.stop();
        }
        boolean isAcknowledged =
                result.handle((value, failure) -> failure == null).join();
        CommittedPolicy current = prover.findCurrent();
        if (isAcknowledged
                && host.group != null
                && current != null
                && prover.getInSyncStatus().isInSync()) {
            unresolved.forEach(asn -> resolved.put(asn, isCustomer(current.policy(), asn)));
            unresolved.clear();
        }
        return isAcknowledged;
    }

    private static boolean isCustomer(Policy policy, int asn) {
        return policy.getRelation(asn) == Relation.CUSTOMER;
    }

    private void checkDecidingHosts() {
        fixture.advanceClock(Duration.ofSeconds(30));
        for (TestHost host : hosts) {
            Policy policy = host.group == null ? null : findDecidingPolicy(host);
            if (policy != null) {
                resolved.forEach((asn, isExpected) -> assertThat(isCustomer(policy, asn))
                        .as("whether AS%d is a customer at host %d", asn, hosts.indexOf(host))
                        .isEqualTo(isExpected));
            }
        }
    }

    /** Every host must decide routes again without an operator. */
    private void repairAll() throws IOException {
        isolateHost(null);
        setPartitioned(false);
        for (TestHost host : hosts) {
            if (host.group == null) {
                host.start();
            }
        }
        waitUntil(() -> hosts.stream()
                .allMatch(host -> findDecidingPolicy(host) != null
                        && host.getProver(1).getInSyncStatus().isInSync()
                        && host.getProver(1).hasAllCopies()
                        && host.getProver(1).hasMergedAllPartners()));
        checkDecidingHosts();
    }
}
