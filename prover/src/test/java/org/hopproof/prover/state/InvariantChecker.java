package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostOperation;
import org.hopproof.log.directory.Operation.Commit;
import org.hopproof.log.directory.Operation.RaiseSecuritySequence;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.Register;
import org.hopproof.log.register.Transaction;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Operation.Model;
import org.hopproof.prover.state.proto.Charge;
import org.hopproof.prover.state.proto.NetworkState;

/** Checks the invariants of the package comment, by their numbers, against all that a {@link Simulation} does. */
final class InvariantChecker {
    private record SentWrite(NetworkState state, PlanInputs inputs) {}

    /** What a host knew when it planned a write. */
    record PlanInputs(long wallMillis, NetworkState cached, Directory directory) {}

    /** A command that a host has taken. */
    private static final class Call {
        Operation operation;
        SimulatedHost host;

        /** The length of the log's trace at the submission. */
        int traceLength;

        /** The calls that had failed with an unknown outcome by then. */
        List<Call> earlierFailures;

        boolean isFinished;
        boolean isAcknowledged;
        boolean mustNotApply;
    }

    private final Simulation simulation;
    private final Map<CiphertextHash, SentWrite> sentWrites = new HashMap<>();
    private final Set<CiphertextHash> committedHashes = new HashSet<>();
    private final Map<Integer, Call> calls = new HashMap<>();
    private final List<Call> indeterminateCalls = new ArrayList<>();
    private final Set<ByteString> seeds = new HashSet<>();
    private final Set<Integer> paidSubjects = new HashSet<>();
    private final Set<Integer> disclosedSubjects = new HashSet<>();

    /** What a crash has left pending. A delayed write may record it beyond the limit. */
    private final Set<Integer> orphanedSubjects = new HashSet<>();

    /** By the write ids of a record, the last time at which the log held it. */
    private final Map<Object, Long> lastLoggedMillis = new HashMap<>();

    /** The model after each prefix of the trace, while there is no rollback. */
    private final List<Model> models = new ArrayList<>();

    private List<Integer> trace = List.of();

    /** The log's record, or null. */
    NetworkState logged;

    InvariantChecker(Simulation simulation, Model initial) {
        this.simulation = simulation;
        models.add(initial);
    }

    void recordWrite(StateWrite write, PlanInputs inputs) {
        sentWrites.putIfAbsent(write.getTransaction().computeHash(), new SentWrite(write.getState(), inputs));
    }

    /** Call it whenever the log's register may have changed. */
    void followLog() {
        if (logged != null) {
            lastLoggedMillis.put(logged.getWriteIdsList(), simulation.events.getNowMillis());
        }
        Register register = simulation.log.getState().registers().findRegister(Simulation.ASN);
        logged = register == null ? null : sentWrites.get(register.hash()).state;
    }

    void submitOperation(SimulatedHost host, Operation operation) {
        Call call = new Call();
        call.operation = operation;
        call.host = host;
        call.traceLength = trace.size();
        call.earlierFailures = List.copyOf(indeterminateCalls);
        calls.put(operation.id, call);
        // An exception in the callback of a future would be lost.
        host.synchronizer
                .submitChange(operation.change)
                .whenComplete((receipt, failure) -> simulation.events.schedule(0, () -> {
                    call.isFinished = true;
                    if (failure == null) {
                        checkAcknowledgement(call, receipt);
                    } else {
                        checkFailure(call, failure);
                    }
                }));
    }

    boolean isAcknowledged(Operation operation) {
        return calls.get(operation.id).isAcknowledged;
    }

    void recordCrash(SimulatedHost host) {
        host.chargedSubjects.stream()
                .filter(subject -> !paidSubjects.contains(subject))
                .forEach(orphanedSubjects::add);
        host.disclosedSubjects.stream()
                .filter(subject -> !disclosedSubjects.contains(subject))
                .forEach(orphanedSubjects::add);
        calls.values().stream()
                .filter(call -> call.host == host && !call.isFinished)
                .forEach(indeterminateCalls::add);
    }

    private void checkAcknowledgement(Call call, Change.Receipt receipt) {
        call.isAcknowledged = true;
        simulation.countEvent("acknowledged " + call.operation.name);
        assertThat(committedHashes)
                .as("1: the acknowledged %s was committed", call.operation)
                .anyMatch(
                        hash -> Operation.readTrace(sentWrites.get(hash).state).contains(call.operation.id));
        if (!simulation.hasRolledBack) {
            assertThat(receipt.policyVersion())
                    .as("1: the version in the receipt of %s", call.operation)
                    .isEqualTo(models.get(trace.indexOf(call.operation.id) + 1)
                            .policies
                            .size());
            call.earlierFailures.stream()
                    .filter(earlier -> !trace.contains(earlier.operation.id))
                    .forEach(earlier -> earlier.mustNotApply = true);
        }
    }

    private void checkFailure(Call call, Throwable failure) {
        if (failure instanceof ChangeFailedException failed && failed.isIndeterminate()) {
            simulation.countEvent("indeterminate");
            indeterminateCalls.add(call);
            return;
        }
        assertThat(failure)
                .isInstanceOfAny(
                        ChangeFailedException.class,
                        BadInputException.class,
                        PolicyChanges.VersionMismatchException.class);
        simulation.countEvent("refused");
        call.mustNotApply = true;
        if (!simulation.hasRolledBack) {
            assertThat(trace)
                    .as("1: the refused %s has no effect", call.operation)
                    .doesNotContain(call.operation.id);
            if (!(failure instanceof ChangeFailedException)) {
                assertThat(models.subList(call.traceLength, models.size()))
                        .as("1: a state during %s refuses it with '%s'", call.operation, failure.getMessage())
                        .anyMatch(model -> !call.operation.effect.test(model.copy()));
            }
        }
    }

    /** Call it after the log has applied {@code transaction}. */
    void checkCommit(SimulatedHost sender, Transaction transaction, LogState before) {
        NetworkState previous = logged;
        followLog();
        boolean isFirstCommit = committedHashes.add(transaction.computeHash());
        NetworkState state = logged;
        Directory directory = simulation.log.getState().directory();
        paidSubjects.addAll(state.getLedger().getFreeSubjectsList());
        paidSubjects.addAll(AsnLists.toList(States.getPolicy(state).getNeighbors()));
        disclosedSubjects.addAll(state.getLedger().getDisclosedSubjectsList());
        if (addsOperation(previous, state, "reset budget")) {
            // The reset may follow a disclosure inside one write.
            disclosedSubjects.addAll(sender.disclosedSubjects);
        }
        if (!simulation.hasRolledBack) {
            checkLinearizability(state);
        }
        // A private write that was planned before a revocation leaves the root empty.
        boolean isRevoked = directory.getEpoch(directory.findIndex(Simulation.ASN)) == 0
                && previous != null
                && previous.hasPolicy();
        if (!simulation.hasRecoveredFromHistory && state.hasPolicy() && !isRevoked) {
            assertThat(directory.getRoot(directory.findIndex(Simulation.ASN)))
                    .as("2: the directory has the record's root")
                    .isEqualTo(state.getCommitment().getRoot().toByteArray());
        }
        if (isFirstCommit
                && transaction.commands().stream().anyMatch(command -> command.operation() instanceof Commit)) {
            assertThat(seeds.add(state.getCommitment().getSeed()))
                    .as("2: each epoch has a new seed")
                    .isTrue();
        }
        if (previous != null && !simulation.hasRecoveredFromHistory) {
            PlanInputs inputs = sentWrites.get(transaction.computeHash()).inputs;
            transaction
                    .commands()
                    .forEach(
                            command -> checkPublicCause(command, previous, state, inputs.directory, inputs.wallMillis));
        }
        NetworkState cached = sentWrites.get(transaction.computeHash()).inputs.cached;
        if (previous != null && cached != null && isFirstCommit) {
            checkReplacedEpoch(before.directory(), previous, cached, state);
        }
        if (transaction.commands().isEmpty()) {
            assertThat(directory.getHead())
                    .as("6: the chain stays")
                    .isEqualTo(before.directory().getHead());
        }
        checkAccess(sender, transaction, previous, state);
    }

    /** A host that knows no record of the directory's epoch writes only what an operator gives it as a remedy. */
    private void checkReplacedEpoch(
            Directory directory, NetworkState previous, NetworkState cached, NetworkState state) {
        int knownEpoch = Math.max(
                previous.getCommitment().getEpoch(), cached.getCommitment().getEpoch());
        if (directory.getEpoch(directory.findIndex(Simulation.ASN)) > knownEpoch
                && state.getCommitment().getEpoch() > knownEpoch) {
            assertThat(Operation.readTrace(state))
                    .as("2: only an operator replaces a lost commitment")
                    .anyMatch(id -> !Operation.readTrace(cached).contains(id)
                            && calls.get(id).operation.change.kind() != Change.Kind.ORDINARY);
        }
    }

    private boolean addsOperation(NetworkState previous, NetworkState state, String name) {
        return Operation.readTrace(state).stream()
                .skip(previous == null ? 0 : Operation.readTrace(previous).size())
                .anyMatch(id -> calls.get(id).operation.name.equals(name));
    }

    private void checkLinearizability(NetworkState state) {
        List<Integer> next = Operation.readTrace(state);
        assertThat(next).as("1: each command applies once").doesNotHaveDuplicates();
        assertThat(next.stream().limit(trace.size()))
                .as("1: no command is lost")
                .isEqualTo(trace);
        for (int id : next.subList(trace.size(), next.size())) {
            Call call = calls.get(id);
            assertThat(call.mustNotApply)
                    .as("1: the failed %s applies late", call.operation)
                    .isFalse();
            Model model = models.get(models.size() - 1).copy();
            assertThat(call.operation.effect.test(model))
                    .as("1: the model accepts %s", call.operation)
                    .isTrue();
            models.add(model);
        }
        trace = next;
        Model model = models.get(models.size() - 1);
        List<PolicyChanges.PolicyVersion> history = PolicyChanges.listHistory(state);
        assertThat(history).as("1: the history").hasSize(Math.min(20, model.policies.size()));
        history.forEach(entry -> assertThat(entry.policy()).isEqualTo(model.policies.get((int) entry.version() - 1)));
        assertThat(state.getPolicy().getVersion()).isEqualTo(model.policies.size());
        assertThat(States.listHosts(state)).containsExactlyInAnyOrderElementsOf(model.hosts);
        assertThat(States.getKeys(state).toBytes()).isEqualTo(model.keys.toBytes());
        assertThat(state.getBudget().getBlockedQueriersList()).containsExactlyElementsOf(model.blocked);
        assertThat(States.getLimits(state))
                .isEqualTo(Objects.requireNonNullElse(model.limitsOverride, simulation.limits));
        assertThat(state.getEnforcement().getMode()).isEqualTo(model.mode);
        assertThat(state.getIsSealingEnabled()).isEqualTo(model.isSealing);
        model.credentials.forEach((access, credential) ->
                assertThat(States.authenticate(state, credential)).isEqualTo(access));
    }

    private void checkPublicCause(
            Command command, NetworkState previous, NetworkState state, Directory directory, long wallMillis) {
        int index = directory.findIndex(Simulation.ASN);
        boolean hasCause;
        if (command.operation() instanceof Commit) {
            long remainingMillis = previous.getCommitment().getRefreshMillis() - wallMillis;
            hasCause = !listCommittedValues(previous).equals(listCommittedValues(state))
                    || directory.getRoot(index).length == 0
                    || previous.getKeys().getIsEpochDue()
                    // Later commands of the same write may have suspended the claim again.
                    || addsOperation(previous, state, "reset claim")
                    || addsOperation(previous, state, "resolve")
                    || remainingMillis <= 0
                    || remainingMillis > 2 * EpochPlanner.MAX_REFRESH_MILLIS
                    // A record that restores a later one, or ends a conflict, lacks the directory's root.
                    || !isSuccessor(previous, state);
        } else if (command.operation() instanceof RaiseSecuritySequence) {
            hasCause = previous.getHasAnnouncedOpenPeerings()
                            != States.getLimits(state).openPeerings()
                    || directory.getSecuritySequence(index) != previous.getSecuritySequence()
                    || !isSuccessor(previous, state);
        } else if (command.operation() instanceof HostOperation.UnbindHost removal) {
            hasCause = !States.listHosts(state).contains(removal.host());
        } else if (command.operation() instanceof HostOperation.BindHosts binding) {
            hasCause = !States.listBoundHosts(directory, Simulation.ASN)
                    .contains(binding.bindings().get(0).host());
        } else {
            hasCause = !directory.isCurrentKey(
                    Simulation.ASN, States.getKeys(state).getSigningKey());
        }
        assertThat(hasCause)
                .as("6: %s has a public cause", command.operation().getClass().getSimpleName())
                .isTrue();
    }

    /** Returns whether {@code state} is one write after {@code previous}. */
    private static boolean isSuccessor(NetworkState previous, NetworkState state) {
        Function<NetworkState, Long> writeCount = record -> record.getWriteIdsList().stream()
                .mapToLong(id -> id.getCounter())
                .sum();
        return writeCount.apply(state) == writeCount.apply(previous) + 1;
    }

    private static List<Object> listCommittedValues(NetworkState state) {
        BudgetSettings limits = States.getLimits(state);
        boolean isSealed = state.getIsSealingEnabled() && limits.disclosureLimit() == null;
        return List.of(
                state.getPolicy().getLists().getProvidersList(),
                state.getPolicy().getLists().getPeersList(),
                state.getIsClaimSuspended(),
                isSealed ? state.getBudget().getTokenKey() : ByteString.EMPTY,
                isSealed && limits.guessLimit() > 0);
    }

    private void checkAccess(SimulatedHost sender, Transaction transaction, NetworkState previous, NetworkState state) {
        if (previous != null) {
            assertThat(States.findWriter(previous, sender.getFingerprint()))
                    .as("7: the sender was a writer")
                    .isNotNull();
        }
        assertThat(Integer.bitCount(transaction.ciphertext().length))
                .as("a size class")
                .isEqualTo(1);
        if (previous != null && !simulation.hasLostCiphertext) {
            assertThat(transaction.ciphertext().length)
                    .as("the size never falls")
                    .isGreaterThanOrEqualTo(previous.getPaddedLength());
        }
        WriterKey key = simulation.drawKey();
        if (States.findWriter(state, key.getFingerprint()) == null) {
            assertThat(transaction.writers().fingerprints())
                    .as("7: the register's writers")
                    .doesNotContain(key.getFingerprint());
            assertThatIOException()
                    .as("7: a key that is not listed cannot decrypt")
                    .isThrownBy(() -> simulation.cipher.decrypt(transaction.ciphertext(), List.of(key)));
            return;
        }
        try {
            assertThat(simulation
                            .cipher
                            .decrypt(transaction.ciphertext(), List.of(key))
                            .equals(state))
                    .isTrue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void checkView(SimulatedHost host, StateView view) {
        simulation.countEvent("status " + view.status());
        if (!simulation.hasRolledBack && !simulation.hasLostCiphertext) {
            assertThat(view.status())
                    .as("1: the status without a rollback")
                    .isIn(
                            StateStatus.STARTING,
                            StateStatus.READY,
                            StateStatus.NO_POLICY,
                            StateStatus.NO_RECORD,
                            StateStatus.NOT_ADMITTED,
                            StateStatus.REMOVED);
        }
        if (view.status() != StateStatus.READY) {
            return;
        }
        NetworkState state = view.cached();
        Directory directory = view.logView().directory();
        assertThat(HashScheme.CURRENT.computeRoot(state, directory))
                .as("2: the served policy opens the directory's root")
                .isEqualTo(directory.getRoot(directory.findIndex(Simulation.ASN)));
        List<Object> values = listCommittedValues(state);
        assertThat(state.getCommitment().getBundle().getTokenKey())
                .as("2: the bundle's token key")
                .isEqualTo(values.get(3));
        assertThat(state.getCommitment().getBundle().getLookupEntriesCount() == 0
                        || values.get(4).equals(true))
                .as("2: lookup entries are permitted")
                .isTrue();
        assertThat(States.findWriter(state, host.getFingerprint()))
                .as("7: the reader is listed")
                .isNotNull();
    }

    void checkLease(SimulatedHost host) {
        if (host.view != null && host.view.isCurrent(host)) {
            Object ids = host.view.cached().getWriteIdsList();
            if (logged == null || !ids.equals(logged.getWriteIdsList())) {
                assertThat(simulation.events.getNowMillis()
                                - lastLoggedMillis.getOrDefault(ids, -LogView.USABLE_MILLIS))
                        .as("3: the time since the log held the served record")
                        .isLessThan(25_000);
            }
        }
    }

    /** An acknowledged command leaves a cache only by a resolution, or if its author has lost it too. */
    void checkSave(SimulatedHost host, byte[] ciphertext) {
        CiphertextHash hash = CiphertextHash.of(Simulation.ASN, ciphertext);
        assertThat(committedHashes)
                .as("4: only a committed record reaches a disk")
                .contains(hash);
        if (host.readDisk() == null) {
            return;
        }
        List<Integer> before =
                Operation.readTrace(sentWrites.get(CiphertextHash.of(Simulation.ASN, host.readDisk())).state);
        List<Integer> after = Operation.readTrace(sentWrites.get(hash).state);
        if (after.stream()
                .noneMatch(id ->
                        !before.contains(id) && calls.get(id).operation.change.isResolution())) {
            for (int id : before) {
                Call call = calls.get(id);
                if (call.isAcknowledged && !call.host.hasHadOldDisk) {
                    assertThat(after)
                            .as("4: the cache keeps the acknowledged %s", call.operation)
                            .contains(id);
                }
            }
        }
    }

    void checkAnswer(int subject, boolean isDisclosure) {
        simulation.countEvent(isDisclosure ? "disclosed" : "answered");
        assertThat(isDisclosure ? disclosedSubjects : paidSubjects)
                .as("5: a committed record has the subject of the answer")
                .contains(subject);
    }

    /** What the log's hosts have admitted counts whether or not it is recorded, since a querier can see the delay. */
    void checkBudget() {
        if (simulation.hasRolledBack || simulation.hasLostCiphertext || logged == null) {
            return;
        }
        List<SimulatedHost> hosts = simulation.listLoggedHosts();
        int chargeCount =
                countOwned(logged.getLedger().getChargesList().stream().map(Charge::getSubject))
                        + countPending(hosts, host -> host.chargedSubjects, paidSubjects);
        assertThat(chargeCount).as("5: the charges").isLessThanOrEqualTo(simulation.limits.computeChargeLimit());
        if (simulation.limits.disclosureLimit() != null) {
            int disclosureCount = countOwned(logged.getLedger().getDisclosedSubjectsList().stream())
                    + countPending(hosts, host -> host.disclosedSubjects, disclosedSubjects);
            assertThat(disclosureCount)
                    .as("5: the disclosures")
                    .isLessThanOrEqualTo(simulation.limits.disclosureLimit());
        }
    }

    private int countOwned(Stream<Integer> subjects) {
        return (int)
                subjects.filter(subject -> !orphanedSubjects.contains(subject)).count();
    }

    private static int countPending(
            List<SimulatedHost> hosts, Function<SimulatedHost, Set<Integer>> admitted, Set<Integer> recorded) {
        return hosts.stream()
                .flatMap(host -> admitted.apply(host).stream())
                .filter(subject -> !recorded.contains(subject))
                .collect(Collectors.toSet())
                .size();
    }

    void checkChargesRecorded(SimulatedHost host) {
        assertThat(paidSubjects).as("5: a charge that has begun is recorded").containsAll(host.chargedSubjects);
        assertThat(disclosedSubjects).containsAll(host.disclosedSubjects);
    }
}
