package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Database;
import org.hopproof.net.FileTrees;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.replication.MoveFile;
import org.hopproof.prover.replication.RejoinFile;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a seeded schedule of operator commands and faults, each concurrently with a policy change, on hosts whose clocks
 * differ by up to two days. No replaced credential may work, no removed host may return, and the remaining hosts must agree
 * on the last acknowledged policy or a later one. Set {@code -Dhopproof.seed} and {@code -Dhopproof.seedCount} for other
 * schedules.
 */
class RandomHostFaultsTest extends StandbyTestBase {
    private static final long MAX_CLOCK_OFFSET_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** How long the hosts must lack a policy or its customers before the operator sets it. */
    private static final long OPERATOR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private enum Fault {
        CREDENTIAL_ROTATION,
        KEY_ROTATION,
        ROTATION_ON_STOPPED_HOST,
        HUNG_DISK,
        REMOVAL,
        REMOVAL_OF_STOPPED_HOST,
        OLD_DISK,
        EMPTY_DISK,
        MOVE,
        SECOND_ADMISSION,
        FORCED_RECOVERY
    }

    /** The faults after which the manual may ask for {@code policy set}. */
    private static final Set<Fault> LOSSES = EnumSet.range(Fault.REMOVAL_OF_STOPPED_HOST, Fault.FORCED_RECOVERY);

    private final List<TestHost> members = new ArrayList<>();
    private final List<TestHost> removedHosts = new ArrayList<>();
    private final Map<TestHost, Path> oldDisks = new HashMap<>();
    private final List<String> replacedCredentials = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();

    /** The last acknowledged policy, and those that have failed since. */
    private final Set<Policy> allowedPolicies = new HashSet<>(Set.of(withProviders(1, 2)));

    /** The states of the log to which a forced recovery can set it back, oldest first. */
    private final List<Directory> earlierLogs = new ArrayList<>();

    /** Whether the log may bind removed hosts, as until a move or the repair of a forced recovery has replaced them. */
    private boolean mayBindRemovedHosts;

    private Policy lastPolicy = withProviders(1, 2);
    private Random random;
    private String credential;
    private byte[] signingKey;
    private int nextAsn = 10;

    static IntStream listSeeds() {
        return IntStream.iterate(Integer.getInteger("hopproof.seed", 1), seed -> seed + 1)
                .limit(Integer.getInteger("hopproof.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void acknowledgedChangesHoldOnEveryHost(int seed) throws Exception {
        random = new Random(seed);
        members.addAll(List.of(first, second));
        credential = fixture.networks.get(1).operatorCredential();
        signingKey = fixture.networks.get(1).keys().getSigningKey();
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        faults.addAll(
                List.of(Fault.ROTATION_ON_STOPPED_HOST, Fault.OLD_DISK, Fault.SECOND_ADMISSION, Fault.FORCED_RECOVERY));
        Collections.shuffle(faults, random);
        try {
            for (TestHost host : members) {
                host.stop();
                saveDisk(host);
                startHost(host);
            }
            waitUntilConverged(false);
            for (Fault fault : faults) {
                while (members.size() < 2 || (members.size() < Directory.SLOT_COUNT && random.nextInt(3) == 0)) {
                    Collections.shuffle(members, random);
                    runWithChange("add a standby", members.get(members.size() - 1), false, this::addHost);
                }
                Collections.shuffle(members, random);
                injectFault(fault, members.get(0), members.get(1));
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " failed after " + steps + " with " + describeHosts(), e);
        }
    }

    @FunctionalInterface
    private interface Action {
        void run() throws Exception;
    }

    /** A change that only a lost disk has is lost, so the change goes to {@code other} if {@code target} loses its disk. */
    private void injectFault(Fault fault, TestHost target, TestHost other) throws Exception {
        boolean losesTarget =
                EnumSet.range(Fault.REMOVAL_OF_STOPPED_HOST, Fault.MOVE).contains(fault);
        TestHost writer = random.nextBoolean() || losesTarget ? other : target;
        if (fault == Fault.MOVE) {
            // The end of a rotation would outdate the files that the move copies.
            waitWithFastClock(() -> members.stream()
                    .allMatch(host -> host.getProver(1).getNetwork().secrets().nextKeys() == null));
            waitUntilConverged(false);
        }
        Action action = switch (fault) {
            case CREDENTIAL_ROTATION -> () -> rotateCredential(target, () -> {});
            case KEY_ROTATION -> () -> rotateKeys(target);
            case ROTATION_ON_STOPPED_HOST -> () -> rotateOnStoppedHost(target, other);
            case HUNG_DISK -> () -> rotateBesideHungDisk(target, other);
            case REMOVAL -> () -> removeHost(target, other);
            case REMOVAL_OF_STOPPED_HOST ->
                () -> {
                    target.stop();
                    removeHost(target, other);
                    startHost(target);
                };
            case OLD_DISK -> () -> restartOn(target, oldDisks.get(target));
            case EMPTY_DISK ->
                () -> {
                    waitUntil(() -> Files.exists(target.replication.rejoinFile()));
                    restartOn(target, null);
                };
            case FORCED_RECOVERY -> this::forceRecovery;
            case MOVE -> () -> moveNetwork(target);
            case SECOND_ADMISSION -> () -> admitAgain(target, other);
        };
        runWithChange(fault + " of " + getName(target), writer, LOSSES.contains(fault), action);
    }

    private void runWithChange(String name, TestHost writer, boolean mayNeedOperator, Action action) throws Exception {
        boolean changesProviders = random.nextBoolean();
        Policy policy =
                new Policy(1, changesProviders ? asns(nextAsn++) : lastPolicy.providers(), NONE, asns(nextAsn++));
        steps.add(name + " with " + (changesProviders ? "providers" : "customers") + " at " + getName(writer));
        CompletableFuture<Integer> result = writer.getProver(1).setPolicy(policy);
        Thread.sleep(random.nextInt(30));
        action.run();
        recordChange(policy, result);
        checkAccess();
        waitUntilConverged(mayNeedOperator);
        checkAccess();
        for (TestHost host : removedHosts) {
            host.stop();
        }
    }

    private void recordChange(Policy policy, CompletableFuture<Integer> result) {
        Throwable failure = result.handle((epoch, cause) -> cause).join();
        if (failure == null) {
            allowedPolicies.clear();
        } else {
            assertThat(failure).hasCauseInstanceOf(ProverUnavailableException.class);
        }
        allowedPolicies.add(policy);
    }

    private void startHost(TestHost host) throws IOException {
        host.wallOffsetMillis = random.nextLong(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
        host.start();
        checkAccess();
    }

    private void saveDisk(TestHost stoppedHost) throws IOException {
        Path copy = Files.createTempDirectory(stoppedHost.dataDirectory.getParent(), "disk")
                .resolve("data");
        FileTrees.copySecret(stoppedHost.dataDirectory, copy);
        oldDisks.put(stoppedHost, copy);
    }

    /** Queues {@code request} under the host's clock, runs {@code afterQueuing}, and waits as the command does. */
    private void runRequest(TestHost host, SecretsRequest request, Action afterQueuing) throws Exception {
        SecretsRequest.Queued queued =
                new SecretsRequest.Queued(1, System.currentTimeMillis() + host.wallOffsetMillis, request);
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.restoreRequests(List.of(queued));
            afterQueuing.run();
            waitUntil(TIMEOUT, () -> !store.hasRequest(queued));
        }
    }

    private void rotateCredential(TestHost host, Action afterQueuing) throws Exception {
        String next = "credential " + random.nextLong();
        runRequest(host, SecretsRequest.replaceCredential(Access.OPERATOR, next), afterQueuing);
        replacedCredentials.add(credential);
        credential = next;
    }

    private void rotateKeys(TestHost host) throws Exception {
        NetworkKeys keys = NetworkKeys.generate();
        runRequest(host, SecretsRequest.rotateKeys(keys), () -> {});
        signingKey = keys.getSigningKey();
    }

    /** The host's old disk then holds the request. */
    private void rotateOnStoppedHost(TestHost target, TestHost other) throws Exception {
        target.stop();
        rotateCredential(other, () -> {});
        rotateCredential(target, () -> {
            saveDisk(target);
            startHost(target);
        });
    }

    private void rotateBesideHungDisk(TestHost target, TestHost other) throws Exception {
        try (Database database = new Database(target.dataDirectory.resolve(NodeStore.FILE_NAME));
                NodeStore store = NodeStore.open(other.dataDirectory)) {
            database.executeStatement("BEGIN EXCLUSIVE");
            rotateCredential(
                    other, () -> waitWithFastClock(() -> store.loadRequests().isEmpty()));
            checkAccess();
        }
    }

    private void waitWithFastClock(Callable<Boolean> condition) {
        waitUntil(TIMEOUT, () -> {
            fixture.advanceClock(Duration.ofMillis(50));
            return condition.call();
        });
    }

    private void addHost() throws Exception {
        List<HostRecord> partners = members.stream().map(this::getRecord).toList();
        TestHost standby = fixture.createHost();
        configureReplication(standby);
        RejoinFile.create(standby.replication.identity(), getRecord(standby), partners, 1)
                .save(standby.replication.rejoinFile());
        runRequest(members.get(0), SecretsRequest.addHosts(List.of(partners.get(0), getRecord(standby))), () -> {});
        members.add(standby);
        restartOn(standby, null);
        standby.stop();
        saveDisk(standby);
        startHost(standby);
    }

    private void removeHost(TestHost target, TestHost other) throws Exception {
        runRequest(other, SecretsRequest.removeHost(target.fingerprint), () -> {});
        members.remove(target);
        removedHosts.add(target);
    }

    private void moveNetwork(TestHost source) throws Exception {
        source.stop();
        TestHost moved = fixture.createHost();
        configureReplication(moved);
        FileTrees.copySecret(source.dataDirectory, moved.dataDirectory);
        try (NodeStore store = NodeStore.open(moved.dataDirectory)) {
            MoveFile.saveKey(moved.dataDirectory, source.replication.identity(), store.loadNetworks());
            store.setMoveRequested(List.of(1), true);
        }
        startHost(moved);
        mayBindRemovedHosts = true;
        removedHosts.addAll(members);
        members.clear();
        members.add(moved);
    }

    /** {@code target} misses a rotation, and the removed hosts start among the others. */
    private void admitAgain(TestHost target, TestHost other) throws Exception {
        target.stop();
        rotateCredential(other, () -> {});
        for (TestHost host : members) {
            host.stop();
        }
        Directory directory = fixture.log.getDirectory();
        int index = directory.findIndex(1);
        fixture.log
                .appendAll(List.of(Commands.revoke(directory, fixture.log.getFederationKey(), 1)))
                .join();
        fixture.log.admit(List.of(new Admission(1, directory.getSigningKey(index), directory.getAgreementKey(index))));
        List<TestHost> hosts = new ArrayList<>(members);
        hosts.addAll(removedHosts.subList(Math.max(0, removedHosts.size() - 2), removedHosts.size()));
        Collections.shuffle(hosts, random);
        for (TestHost host : hosts) {
            startHost(host);
        }
    }

    private void forceRecovery() throws IOException {
        for (TestHost host : members) {
            host.stop();
        }
        int index = random.nextInt(earlierLogs.size());
        steps.add("the log loses " + (earlierLogs.size() - index) + " steps");
        forceRecovery(earlierLogs.get(index));
        earlierLogs.subList(index + 1, earlierLogs.size()).clear();
        mayBindRemovedHosts = true;
        for (TestHost host : members) {
            startHost(host);
        }
    }

    /** Checks each running host as the API does. */
    private void checkAccess() throws IOException {
        List<TestHost> hosts = new ArrayList<>(members);
        hosts.addAll(removedHosts);
        hosts.removeIf(host -> host.group == null);
        for (TestHost host : hosts) {
            host.mirror.syncNow().join();
            Prover prover = host.getProver(1);
            if (host.group.isSecretsVersionConfirmed(prover)) {
                assertThat(replacedCredentials)
                        .as("the replaced credentials at %s", getName(host))
                        .noneMatch(replaced -> prover.authenticate(replaced) != null);
            }
        }
        if (!mayBindRemovedHosts) {
            assertThat(removedHosts)
                    .as("the removed hosts")
                    .noneMatch(host -> getLogged().isHostedBy(host.fingerprint));
        }
    }

    private void waitUntilConverged(boolean mayNeedOperator) throws IOException {
        long[] lastProgressNanos = {System.nanoTime()};
        Callable<List<String>> pollHosts = () -> {
            TestHost host = members.get(0);
            if (!mayNeedOperator || !members.stream().allMatch(RandomHostFaultsTest::needsOperator)) {
                lastProgressNanos[0] = System.nanoTime();
            } else if (host.getProver(1).getStatus().state() == State.NO_POLICY
                    || System.nanoTime() - lastProgressNanos[0] > OPERATOR_DELAY_NANOS) {
                steps.add("policy set at " + getName(host) + " in "
                        + host.getProver(1).getStatus().state());
                recordChange(lastPolicy, host.getProver(1).setPolicy(lastPolicy));
                lastProgressNanos[0] = System.nanoTime();
            }
            Policy policy = findDecidingPolicy(host);
            lastPolicy = policy == null ? lastPolicy : policy;
            return policy == null ? List.of(getName(host) + ": has no deciding policy") : listFailedConditions(policy);
        };
        waitUntil("no condition of convergence fails", TIMEOUT, pollHosts, List::isEmpty);
        assertThat(lastPolicy).as("the policy of all hosts").isIn(allowedPolicies);
        mayBindRemovedHosts = false;
        earlierLogs.add(fixture.log.getDirectory());
        TestHost host = members.get(0);
        if (!oldDisks.containsKey(host)) {
            // The host of a move.
            try (NodeStore store = NodeStore.open(host.dataDirectory)) {
                waitUntil(() -> store.loadMoveRequests().isEmpty());
            }
            host.stop();
            saveDisk(host);
            startHost(host);
        }
    }

    /**
     * {@link InSyncStatus#AWAITING_COMMITTER} needs no operator and refuses {@code policy set}. It ends when the committer
     * replies, or when the committer's removal is queued.
     */
    private static boolean needsOperator(TestHost host) {
        ProverStatus status = host.group.getAnswerCheck().getStatus(host.getProver(1));
        return status.state() == State.NO_POLICY
                || status.state() == State.COMMITMENT_LOST
                || status.equals(InSyncStatus.OUT_OF_SYNC);
    }

    private List<String> listFailedConditions(Policy policy) {
        return members.stream()
                .flatMap(host -> evaluateConditions(host, policy).entrySet().stream()
                        .filter(condition -> !condition.getValue())
                        .map(condition -> getName(host) + ": " + condition.getKey()))
                .sorted()
                .toList();
    }

    /** Returns whether each condition for a current host holds, by the description of its failure. */
    private Map<String, Boolean> evaluateConditions(TestHost host, Policy policy) {
        Prover prover = host.getProver(1);
        LoggedNetwork logged = getLogged();
        Policy actual = findDecidingPolicy(host);
        return Map.of(
                "decides from " + describePolicy(actual) + ", not " + describePolicy(policy),
                policy.equals(actual),
                "rejects the credential",
                prover.authenticate(credential) == Access.OPERATOR,
                "the log has another signing key",
                Arrays.equals(logged.directory().getSigningKey(logged.index()), signingKey),
                "the log binds " + logged.listStandbys().size() + " standbys",
                logged.listStandbys().size() == members.size() - 1,
                "has " + prover.getPartners().size() + " partners",
                prover.getPartners().size() == members.size() - 1,
                "is out of sync",
                logged.isInSync(prover.getNetwork(), host.fingerprint),
                "has a pending change",
                !logged.hasPendingChange(prover.getNetwork()),
                "has an unconfirmed copy",
                prover.hasAllCopies(),
                "has an unreachable partner",
                prover.getHosts().stream().allMatch(NetworkHost::isReachable),
                "has a queued request",
                hasNoRequest(host));
    }

    private static String describePolicy(Policy policy) {
        return policy == null
                ? "no policy"
                : "providers " + Arrays.toString(policy.providers()) + " and customers "
                        + Arrays.toString(policy.customers());
    }

    private static boolean hasNoRequest(TestHost host) {
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            return store.loadRequests().isEmpty();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static String getName(TestHost host) {
        return host.dataDirectory.getFileName().toString();
    }

    private List<String> describeHosts() {
        return members.stream()
                .filter(host -> host.group != null)
                .map(host -> getName(host) + ": " + host.group.getAnswerCheck().getStatus(host.getProver(1)) + " "
                        + host.getProver(1).getInSyncStatus() + " "
                        + host.getProver(1).getHosts())
                .toList();
    }
}
