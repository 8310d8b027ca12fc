package org.hopproof.prover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.QUERIER;
import static org.hopproof.prover.ProverFixture.asns;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Database;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends ProverTestBase {
    private static final Policy OLD_POLICY = withProviders(1, 2);
    private static final Policy NEW_POLICY = withProviders(1, 3);

    enum CrashPoint {
        BEFORE_SAVE,
        BEFORE_APPEND,
        AFTER_APPEND,
        AFTER_ACKNOWLEDGEMENT
    }

    private void assertProves(TestHost host, int epoch, Policy policy) {
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(epoch);
        assertThat(host.getProver(1).getPolicy()).isEqualTo(policy);
        assertThat(fixture.verifyReply(host.sendQuestion(1, policy.providers()[0])))
                .isTrue();
    }

    private static void executeSql(TestHost host, String sql) throws SQLException {
        try (Connection connection =
                        DriverManager.getConnection("jdbc:sqlite:" + host.dataDirectory.resolve(NodeStore.FILE_NAME));
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static boolean hasNoMoveRequest(NodeStore store) {
        try {
            return store.loadMoveRequests().isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes the next append hang, and returns the store's file at that moment. */
    private CompletableFuture<byte[]> suspendAppend(TestHost host, boolean reachesLog) {
        CompletableFuture<byte[]> storeFile = new CompletableFuture<>();
        host.appender = commands -> {
            byte[] content = host.readStoreFile();
            if (reachesLog) {
                fixture.log.append(commands);
            }
            storeFile.complete(content);
            return new CompletableFuture<>();
        };
        return storeFile;
    }

    @ParameterizedTest
    @EnumSource
    void provesTheLogsRootAfterACrashAtAnyStepOfACommit(CrashPoint point) throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        byte[] storeFile = switch (point) {
            case BEFORE_SAVE -> host.readStoreFile();
            case BEFORE_APPEND, AFTER_APPEND -> {
                CompletableFuture<byte[]> snapshot = suspendAppend(host, point == CrashPoint.AFTER_APPEND);
                host.getProver(1).setPolicy(NEW_POLICY);
                yield snapshot.join();
            }
            case AFTER_ACKNOWLEDGEMENT -> {
                host.getProver(1).setPolicy(NEW_POLICY).join();
                yield host.readStoreFile();
            }
        };
        host.restartFrom(storeFile);

        int epoch = point == CrashPoint.BEFORE_SAVE ? 1 : 2;
        waitUntil(() -> host.getProver(1).getStatus().epoch() == epoch);
        assertProves(host, epoch, epoch == 1 ? OLD_POLICY : NEW_POLICY);
        assertThat(host.getProver(1).setPolicy(withProviders(1, 4)).join()).isEqualTo(epoch + 1);
    }

    @Test
    void answersANewEpochThatOnlyVerifiersCanSee() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        CompletableFuture<byte[]> appended = suspendAppend(host, true);
        CompletableFuture<Integer> result = host.getProver(1).setPolicy(NEW_POLICY);
        appended.join();

        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
        assertThat(result).isNotDone();
        host.stop();
        assertThatThrownBy(result::join)
                .hasCauseInstanceOf(ProverUnavailableException.class)
                .hasMessageContaining("may still take effect");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolvesAnIndeterminateAppendToExactlyOneEpoch(boolean reachesLog) throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        AtomicInteger attemptCount = new AtomicInteger();
        host.syncFailure = new IOException("sync timeout");
        host.appender = commands -> {
            if (reachesLog) {
                fixture.log.append(commands);
            }
            attemptCount.incrementAndGet();
            return CompletableFuture.failedFuture(new IOException("append timeout"));
        };
        CompletableFuture<Integer> first = host.getProver(1).setPolicy(NEW_POLICY);
        CompletableFuture<Integer> second = host.getProver(1).setPolicy(withProviders(1, 4));
        waitUntil(() -> attemptCount.get() >= 2);
        assertThat(first).isNotDone();

        host.appender = fixture.log::append;
        host.syncFailure = null;
        assertThat(first.join()).isEqualTo(2);
        assertThat(second.join()).isEqualTo(3);
        assertProves(host, 3, withProviders(1, 4));
    }

    @Test
    void neitherAcknowledgesNorAppendsNorAnswersAChangeWhoseWriteFails() throws IOException, SQLException {
        TestHost host = fixture.startHost(OLD_POLICY);
        executeSql(
                host,
                "CREATE TRIGGER full BEFORE INSERT ON network_states BEGIN SELECT RAISE(FAIL, 'disk is full'); END");
        for (Policy policy : List.of(NEW_POLICY, new Policy(1, asns(2), NONE, asns(9)))) {
            assertThatThrownBy(host.getProver(1).setPolicy(policy)::join)
                    .hasCauseInstanceOf(ProverUnavailableException.class)
                    .hasMessageContaining("disk is full");
        }
        assertThat(host.sendQuestion(QUERIER, 1, 2, 3, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertProves(host, 1, OLD_POLICY);
        host.restartFrom(host.readStoreFile());
        assertProves(host, 1, OLD_POLICY);

        executeSql(host, "DROP TRIGGER full");
        assertThat(host.getProver(1).setPolicy(NEW_POLICY).join()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersNothingFromAnOldDiskUntilTheOperatorSetsThePolicy(boolean isBeforeFirstCommit) throws IOException {
        TestHost host = fixture.provisionHost(OLD_POLICY);
        byte[] provisioned = host.readStoreFile();
        fixture.admitNetworks(1);
        host.start();
        byte[] committed = host.readStoreFile();
        host.getProver(1).setPolicy(NEW_POLICY).join();
        host.restartFrom(isBeforeFirstCommit ? provisioned : committed);

        Prover prover = host.getProver(1);
        assertThat(prover.getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
        assertThat(host.sendQuestion(QUERIER, 1, 1, 2, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(host.sendQuestion(QUERIER, 1, 2, 3, 0).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThatThrownBy(prover.updatePolicy(policy -> policy)::join).hasMessageContaining("hopproof policy set");
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);

        assertThat(prover.setPolicy(NEW_POLICY).join()).isEqualTo(3);
        assertProves(host, 3, NEW_POLICY);
    }

    @Test
    void discardsASavedTreeWhoseEpochTheLogGaveToAnotherRoot() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        byte[] committed = host.readStoreFile();
        CompletableFuture<byte[]> neverAppended = suspendAppend(host, false);
        host.getProver(1).setPolicy(NEW_POLICY);
        neverAppended.join();
        host.restartFrom(committed);
        host.getProver(1).setPolicy(withProviders(1, 4)).join();

        host.restartFrom(neverAppended.join());
        assertThat(host.getProver(1).getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
        assertThat(host.getProver(1).findCommitted(2)).isNull();
    }

    static Stream<UnaryOperator<StoredCommitment>> listCorruptions() {
        return Stream.of(
                row -> new StoredCommitment(row.policy(), 1, row.leafCount(), new byte[32], row.root(), row.metadata()),
                row -> new StoredCommitment(row.policy(), 1, row.leafCount(), new byte[1], row.root(), row.metadata()),
                row -> new StoredCommitment(row.policy(), 1, 599, row.seed(), row.root(), row.metadata()),
                row -> new StoredCommitment(row.policy(), 1, 9999, row.seed(), row.root(), row.metadata()),
                row -> new StoredCommitment(
                        withProviders(1), 1, row.leafCount(), row.seed(), row.root(), row.metadata()));
    }

    @ParameterizedTest
    @MethodSource("listCorruptions")
    void answersNothingFromACorruptRow(UnaryOperator<StoredCommitment> corruption) throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        host.stop();
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            StoredNetwork network = store.loadNetwork(1);
            store.saveNetworks(List.of(network.withCommitments(
                    List.of(corruption.apply(network.commitments().get(0))))));
        }
        host.start();
        assertThat(host.getProver(1).getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
    }

    @Test
    void neverCommitsByItselfFromAnOldDisk() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY, withProviders(2));
        byte[] oldStore = host.readStoreFile();
        host.getProver(1).setPolicy(NEW_POLICY).join();
        host.restartFrom(oldStore);
        fixture.log.listAsns(900);
        waitUntil(() -> {
            fixture.advanceClock(Duration.ofSeconds(1));
            return fixture.getLoggedEpoch(2) == 2;
        });
        fixture.advanceClock(Duration.ofDays(1));
        host.getProver(2).setPolicy(withProviders(2, 3)).join();
        assertThat(fixture.getLoggedEpoch(1)).isEqualTo(2);
    }

    static Stream<Function<Budget, CompletableFuture<?>>> listClosingChanges() {
        return Stream.of(
                budget -> budget.rotateTokenKey(Duration.ZERO),
                budget -> budget.setBlocked(QUERIER, true),
                budget -> budget.setSettings(BudgetSettings.DEFAULT));
    }

    /** A ledger that cannot be opened stops the start between the first sync and the first round. */
    @Test
    void oldDiskRefusesItsCredentialsFromTheFirstSyncOn() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        byte[] oldStore = host.readStoreFile();
        host.getProver(1).getBudget().setBlocked(QUERIER, true).join();
        host.stop();
        Path storeFile = Files.write(host.dataDirectory.resolve(NodeStore.FILE_NAME), oldStore);
        // The committer reads this table after the first sync, and so fails before its first round.
        try (Database database = new Database(storeFile)) {
            database.executeStatement("DROP TABLE move_requests");
        }

        assertThatThrownBy(host::start).hasCauseInstanceOf(IOException.class);
        assertThat(host.getProver(1).authenticate(fixture.networks.get(1).routerCredential()))
                .isNull();
    }

    @ParameterizedTest
    @MethodSource("listClosingChanges")
    void refusesOnADiskFromBeforeAClosingChangeUntilAllSecretsAreRotated(Function<Budget, CompletableFuture<?>> change)
            throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        long oldToken = host.getProver(1).getBudget().findLinkToken(2);
        byte[] oldStore = host.readStoreFile();
        change.apply(host.getProver(1).getBudget()).join();
        host.restartFrom(oldStore);

        Prover prover = host.getProver(1);
        assertThat(prover.getStatus().state()).isEqualTo(State.SECRETS_OUTDATED);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(prover.authenticate(fixture.networks.get(1).operatorCredential()))
                .isNull();
        assertThatThrownBy(prover.getBudget().reset()::join).hasMessageContaining("rotate all");

        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            store.addRequest(1, SecretsRequest.revokeAll("router", "operator"));
        }
        host.waitForState(1, State.READY);
        assertThat(prover.authenticate("operator")).isEqualTo(Access.OPERATOR);
        assertThat(prover.getBudget().findLinkToken(2)).isNotEqualTo(oldToken);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);
    }

    @Test
    void appliesNoChangeOfTheSecretsBeforeTheLogHoldsIt() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        long oldToken = host.getProver(1).getBudget().findLinkToken(2);
        CompletableFuture<byte[]> saved = suspendAppend(host, false);
        CompletableFuture<?> rotation = host.getProver(1).getBudget().rotateTokenKey(Duration.ZERO);
        byte[] storeFile = saved.join();
        assertThat(rotation).isNotDone();
        assertThat(host.getProver(1).getBudget().findLinkToken(2)).isEqualTo(oldToken);

        host.restartFrom(storeFile);
        waitUntil(() -> host.getProver(1).getBudget().findLinkToken(2) != oldToken);
        assertProves(host, 1, OLD_POLICY);
    }

    @Test
    void stopsAnswering25SecondsAfterItsLastLogSync() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        host.syncFailure = new IOException("sync timeout");
        host.getProver(1).setPolicy(OLD_POLICY).join();
        assertProves(host, 1, OLD_POLICY);
        fixture.advanceClock(Duration.ofSeconds(25));
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        host.syncFailure = null;
        waitUntil(() -> host.sendQuestion(1, 2).refusal() == null);
    }

    @Test
    void answersWithoutATokenAfterReadmissionOnANewNode() throws IOException {
        fixture.startHost(OLD_POLICY).stop();
        fixture.log
                .appendAll(List.of(Commands.revoke(fixture.log.getDirectory(), fixture.log.getFederationKey(), 1)))
                .join();
        TestHost replacement = fixture.startHost(NEW_POLICY);
        assertThat(replacement.getProver(1).getStatus().operatorAction()).contains("hopproof policy set");
        replacement.getProver(1).setPolicy(NEW_POLICY).join();
        assertProves(replacement, 2, NEW_POLICY);
    }

    @Test
    void namesTheRestoreCommandWhenTheStoreIsMissingEmptyOrCorrupt() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        host.stop();
        byte[] intact = host.readStoreFile();
        for (byte[] content :
                List.of(new byte[0], "not a database".repeat(99).getBytes(UTF_8), Arrays.copyOf(intact, 5000))) {
            assertThatThrownBy(() -> host.restartFrom(content)).hasMessageContaining("hopproof restore");
        }
        host.stop();
        Files.delete(host.dataDirectory.resolve(NodeStore.FILE_NAME));
        assertThatThrownBy(host::start).hasMessageContaining("hopproof restore");
    }

    @Test
    void answersNothingWithKeysThatTheDirectoryReplaced() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        fixture.log
                .appendAll(List.of(Commands.rotateKeys(
                        fixture.log.getDirectory(), 1, fixture.networks.get(1).keys(), NetworkKeys.generate())))
                .join();
        host.waitForState(1, State.KEYS_LOST);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
    }

    @Test
    void movesToAnotherHostOnlyOnRequestAndWithoutANewEpochOrBudget() throws IOException {
        TestHost source = fixture.startHost(OLD_POLICY);
        TestHost target = fixture.createHost();
        target.restartFrom(source.readStoreFile());
        assertThat(target.getProver(1).getStatus().state()).isEqualTo(State.MOVED);

        try (NodeStore store = NodeStore.open(target.dataDirectory)) {
            store.setMoveRequested(List.of(1), true);
        }
        target.waitForState(1, State.READY);
        source.waitForState(1, State.MOVED);
        try (NodeStore store = NodeStore.open(target.dataDirectory)) {
            waitUntil(() -> hasNoMoveRequest(store));
        }
        assertThat(source.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThat(target.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.BUDGET_EXCEEDED);

        target.getProver(1).getBudget().reset().join();
        assertProves(target, 1, OLD_POLICY);
    }

    @Test
    void answersThroughALogOutageButNotWhileTheLogDeniesTheHost() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        host.syncFailure = new IOException("sync timeout");
        host.getProver(1).setPolicy(OLD_POLICY).join();
        assertProves(host, 1, OLD_POLICY);

        host.syncFailure = new RpcException(RpcException.Code.DENIED, "not admitted");
        host.waitForState(1, State.ACCESS_DENIED);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        host.syncFailure = null;
        host.waitForState(1, State.READY);
        assertProves(host, 1, OLD_POLICY);
    }

    @Test
    void refusesASecondNodeOnTheSameDataDirectory() throws IOException {
        TestHost host = fixture.startHost(OLD_POLICY);
        assertThatThrownBy(() -> DataDirectoryLock.acquire(host.dataDirectory))
                .hasMessageContaining("a node is running");
    }
}
