package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.Admission;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.TestQuestions;
import org.hopproof.prover.state.proto.NetworkState;

/**
 * One seeded run of a network's hosts and commands against the replicas' state machine. A phase of faults is followed by
 * one without, in which the hosts must converge. The seed determines every event; only the ciphertexts' bytes vary.
 */
final class Simulation {
    static final int ASN = 64_500;

    /** A provider without a leaf, which suspends the provider claim. */
    static final int UNLISTED_ASN = 4;

    static final long START_WALL_MILLIS = 1_800_000_000_000L;

    private static final int STEP_COUNT = 120;
    private static final int MAX_HOST_COUNT = 7;
    private static final SigningKey FEDERATION_KEY = SigningKey.generate();

    final Federation federation = Federation.of(FEDERATION_KEY.getPublicKey(), List.of());
    final RegisterLog log = new RegisterLog(federation);
    final EventQueue events = new EventQueue();
    final Map<String, Integer> eventCounts = new TreeMap<>();
    final Random random;
    final BudgetSettings limits;
    final StateCipher cipher;
    final InvariantChecker checker;

    boolean hasRolledBack;
    boolean hasRecoveredFromHistory;
    boolean hasLostCiphertext;

    private final NetworkOrigin existingOrigin;
    private final List<SimulatedHost> hosts = new ArrayList<>();
    private final List<WriterKey> recoveryKeys = new ArrayList<>();
    private final List<LogState> logHistory = new ArrayList<>();
    private final boolean allowsRollbacks;
    private final boolean allowsOldDisks;

    /** Scales the rates of the network's faults; 0 once they have ended. */
    private int faultScale;

    private NetworkKeys revokedKeys;
    private int operationCount;

    Simulation(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        allowsRollbacks = random.nextBoolean();
        allowsOldDisks = random.nextBoolean();
        faultScale = random.nextInt(1, 4);
        limits = new BudgetSettings(
                List.of(4, 8, 32, 32, 200).get(random.nextInt(5)),
                1000,
                random.nextInt(4) == 0 ? random.nextInt(2, 7) : null,
                false);
        NetworkKeys keys = NetworkKeys.fromBytes(drawBytes(NetworkKeys.LENGTH));
        NetworkOrigin origin = new NetworkOrigin.Created(States.create(ASN, keys, "router", "operator"));
        existingOrigin = new NetworkOrigin.Existing(ASN, origin.getPresharedKey());
        cipher = new StateCipher(federation.publicKey(), ASN, origin.getPresharedKey());
        hosts.add(new SimulatedHost(this, createKey(), origin, limits));
        Operation.Model model = new Operation.Model();
        model.keys = keys;
        model.hosts.add(hosts.get(0).getFingerprint());
        checker = new InvariantChecker(this, model);
        int[] listed = IntStream.range(1, 30).filter(asn -> asn != UNLISTED_ASN).toArray();
        appendCommands(Commands.listAsns(getDirectory(), FEDERATION_KEY, listed));
        admitNetwork(keys);
    }

    private byte[] drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private WriterKey createKey() {
        return new WriterKey(Fingerprint.fromBytes(drawBytes(32)), drawBytes(32));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    WriterKey drawKey() {
        return recoveryKeys.isEmpty() || random.nextInt(4) > 0 ? drawElement(hosts).key : drawElement(recoveryKeys);
    }

    boolean drawFault(int percent) {
        return random.nextInt(200) < percent * faultScale;
    }

    /** Returns the time of a message or a computation, which a pause can make longer than a lease. */
    long drawDelayMillis() {
        if (drawFault(1) && random.nextBoolean()) {
            return random.nextInt(40_000);
        }
        return random.nextInt(1, drawFault(10) ? 1500 : 40);
    }

    void countEvent(String name) {
        eventCounts.merge(name, 1, Integer::sum);
    }

    private Directory getDirectory() {
        return log.getState().directory();
    }

    private void appendCommands(List<Command> batch) {
        assertThat(log.append(batch)).allMatch(outcome -> outcome.isAccepted());
    }

    private void admitNetwork(NetworkKeys keys) {
        appendCommands(Commands.admit(getDirectory(), FEDERATION_KEY, List.of(keys.createAdmission(ASN))));
        logHistory.add(log.getState());
        revokedKeys = null;
    }

    TransactionOutcome applyTransaction(SimulatedHost sender, Transaction transaction) {
        LogState before = log.getState();
        TransactionOutcome outcome = log.submit(sender.getFingerprint(), transaction);
        countEvent("outcome " + outcome.status());
        if (outcome.status() == TransactionOutcome.Status.APPLIED) {
            logHistory.add(log.getState());
            checker.checkCommit(sender, transaction, before);
            checker.checkBudget();
        }
        return outcome;
    }

    List<SimulatedHost> listLoggedHosts() {
        List<Fingerprint> listed = checker.logged == null ? List.of() : States.listHosts(checker.logged);
        return hosts.stream()
                .filter(host -> listed.contains(host.getFingerprint()))
                .toList();
    }

    private void runEvents(long durationMillis) {
        events.runEvents(durationMillis, () -> hosts.forEach(checker::checkLease));
    }

    void run() {
        hosts.get(0).startProcess();
        submitOperation(hosts.get(0), Operation.createPolicy(operationCount++, random, null));
        for (int count = random.nextInt(4); count > 0; count--) {
            changeHosts(hosts.get(0), 0);
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            runEvents(random.nextInt(random.nextBoolean() ? 50 : 4000));
            takeRandomStep();
        }
        checkConvergence();
    }

    private void takeRandomStep() {
        List<SimulatedHost> listed = listLoggedHosts();
        SimulatedHost host = drawElement(listed.isEmpty() || random.nextInt(8) == 0 ? hosts : listed);
        int choice = random.nextInt(100);
        if (host.synchronizer == null) {
            host.startProcess();
        } else if (revokedKeys != null && choice < 30) {
            admitNetwork(revokedKeys);
        } else if (choice < 38) {
            submitOperation(host, createOperation(host));
        } else if (choice < 62) {
            // A coalition asks all hosts at once.
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                hosts.forEach(this::askQuestion);
            }
        } else if (choice < 68) {
            changeHosts(host, random.nextInt(8));
        } else if (choice < 71) {
            runRecoveryCommand();
        } else if (choice < 76) {
            host.stopProcess();
        } else if (choice < 80 && allowsOldDisks) {
            host.stopProcess();
            host.hasHadOldDisk = true;
            host.diskHistory.add(drawElement(host.diskHistory));
        } else if (choice < 85) {
            host.isPartitioned = true;
            events.schedule(random.nextInt(45_000), () -> host.isPartitioned = false);
        } else if (choice < 87) {
            host.wallOffsetMillis += Duration.ofDays(random.nextInt(-2, 8)).toMillis();
        } else if (choice < 88) {
            revokeNetwork();
        } else if (allowsRollbacks && revokedKeys == null) {
            damageLog(host, choice);
        }
    }

    private Operation createOperation(SimulatedHost host) {
        NetworkState seen = host.view == null || random.nextBoolean() ? checker.logged : host.view.cached();
        Operation remedy = random.nextBoolean() ? createRemedy(host) : null;
        return remedy != null
                ? remedy
                : Operation.createRandom(
                        operationCount++,
                        random,
                        seen == null ? 0 : seen.getPolicy().getVersion(),
                        limits);
    }

    /** Returns the command that the host's status asks its operator for, or null. */
    private Operation createRemedy(SimulatedHost host) {
        return switch (host.view == null ? StateStatus.STARTING : host.view.status()) {
            case CONFLICT -> Operation.createResolution(operationCount++, random.nextBoolean());
            case UNREADABLE -> Operation.createResolution(operationCount++, true);
            case COMMITMENT_LOST, NO_POLICY -> Operation.createPolicy(operationCount++, random, null);
            default -> null;
        };
    }

    private void submitOperation(SimulatedHost host, Operation operation) {
        checker.submitOperation(host, operation);
        host.pollSynchronizer();
    }

    private void changeHosts(SimulatedHost author, int kind) {
        int id = operationCount++;
        Fingerprint other = drawElement(hosts).getFingerprint();
        if (kind == 7) {
            recoveryKeys.add(createKey());
            submitOperation(author, Operation.createRecoveryKey(id, recoveryKeys.get(recoveryKeys.size() - 1)));
        } else if (kind == 6 || hosts.size() == MAX_HOST_COUNT) {
            submitOperation(author, Operation.createRemoval(id, other));
        } else {
            SimulatedHost added = new SimulatedHost(this, createKey(), existingOrigin, limits);
            added.wallOffsetMillis = random.nextInt(-60_000, 60_000);
            hosts.add(added);
            added.startProcess();
            submitOperation(
                    author,
                    switch (kind) {
                        case 4 -> Operation.createReplacement(id, other, added.key);
                        case 5 -> Operation.createMove(id, added.key);
                        default -> Operation.createAddition(id, added.key);
                    });
        }
    }

    private void runRecoveryCommand() {
        if (recoveryKeys.isEmpty()) {
            listLoggedHosts().stream()
                    .filter(host -> host.synchronizer != null)
                    .findFirst()
                    .ifPresent(host -> changeHosts(host, 7));
            return;
        }
        SimulatedHost command = new SimulatedHost(this, drawElement(recoveryKeys), existingOrigin, null);
        command.startProcess();
        changeHosts(command, random.nextInt(7));
        events.schedule(25_000, command::stopProcess);
    }

    private void askQuestion(SimulatedHost host) {
        if (host.view == null || !host.view.isServable(host)) {
            return;
        }
        boolean isDisclosure = limits.disclosureLimit() != null && random.nextBoolean();
        int subject = random.nextInt(1, 60);
        Admission admission = isDisclosure
                ? TestQuestions.askWithToken(host.limiter, subject, true)
                : TestQuestions.askQuestion(host.limiter, random.nextInt(100, 103), subject, true);
        if (!TestQuestions.isAdmitted(admission)) {
            countEvent(admission.isPostponed ? "postponed" : "question " + admission.refusal);
        } else if (admission.checkpoint == null) {
            checker.checkAnswer(subject, isDisclosure);
        } else {
            (isDisclosure ? host.disclosedSubjects : host.chargedSubjects).add(subject);
            admission.checkpoint.thenRun(() -> events.schedule(0, () -> checker.checkAnswer(subject, isDisclosure)));
            checker.checkBudget();
        }
        host.pollSynchronizer();
    }

    private void revokeNetwork() {
        NetworkState logged = checker.logged;
        if (revokedKeys == null
                && logged != null
                && getDirectory().isCurrentKey(ASN, States.getKeys(logged).getSigningKey())) {
            revokedKeys = States.getKeys(logged);
            appendCommands(List.of(Commands.revoke(getDirectory(), FEDERATION_KEY, ASN)));
        }
    }

    private void damageLog(SimulatedHost host, int choice) {
        int maxDepth = Math.min(logHistory.size(), random.nextBoolean() ? 6 : logHistory.size());
        LogState earlier = logHistory.get(logHistory.size() - 1 - random.nextInt(maxDepth));
        Register register = log.getState().registers().findRegister(ASN);
        Register earlierRegister = earlier.registers().findRegister(ASN);
        if (choice < 94) {
            hasRolledBack = true;
            log.rollBack(earlier);
        } else if (choice == 94
                && earlierRegister != null
                && getDirectory().isCurrentKey(ASN, earlierRegister.signingKey())) {
            // A forced recovery that continues from the public history.
            hasRolledBack = true;
            hasRecoveredFromHistory = true;
            log.rollBack(new LogState(getDirectory(), earlier.registers()));
        } else if (choice >= 95
                && !allowsOldDisks
                && register != null
                && host.readDisk() != null
                && CiphertextHash.of(ASN, host.readDisk()).equals(register.hash())) {
            hasRolledBack = true;
            hasLostCiphertext = true;
            log.loseCiphertext(register.hash());
        }
        checker.followLog();
    }

    /** Without a rollback, the hosts need no operator. With one, they need only what their status asks for. */
    private void checkConvergence() {
        faultScale = 0;
        if (revokedKeys != null) {
            admitNetwork(revokedKeys);
        }
        for (SimulatedHost host : hosts) {
            host.isPartitioned = false;
            host.wallOffsetMillis = Duration.ofDays(8).toMillis();
            if (host.synchronizer == null) {
                host.startProcess();
            }
        }
        runEvents(180_000);
        for (int round = 0; round < 40 && !isConverged(); round++) {
            SimulatedHost host = drawElement(listLoggedHosts());
            Operation remedy = createRemedy(host);
            if (remedy != null) {
                submitOperation(host, remedy);
            }
            runEvents(30_000);
        }
        assertThat(listLoggedHosts())
                .isNotEmpty()
                .allSatisfy(host -> assertThat(host.view.status()).isEqualTo(StateStatus.READY));
        List<Operation> lastOperations = new ArrayList<>();
        for (SimulatedHost host : listLoggedHosts()) {
            lastOperations.add(Operation.createPolicy(operationCount++, random, null));
            submitOperation(host, lastOperations.get(lastOperations.size() - 1));
        }
        runEvents(90_000);
        assertThat(lastOperations).as("concurrent changes at all hosts succeed").allMatch(checker::isAcknowledged);
        int writeCount = logHistory.size();
        runEvents(70_000);
        assertThat(logHistory).as("the hosts have stopped writing").hasSize(writeCount);
        assertThat(checker.logged.getKeys().getIsEpochDue())
                .as("the epoch after a rotation is due")
                .isFalse();
        assertThat(States.listBoundHosts(getDirectory(), ASN))
                .containsExactlyInAnyOrderElementsOf(States.listHosts(checker.logged));
        for (SimulatedHost host : listLoggedHosts()) {
            assertThat(host.view.cached().equals(checker.logged)).isTrue();
            checker.checkChargesRecorded(host);
        }
    }

    private boolean isConverged() {
        return listLoggedHosts().stream().allMatch(host -> host.view.status() == StateStatus.READY);
    }
}
