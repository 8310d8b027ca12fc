package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.policy.Policy;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.replication.Replicator;
import org.hopproof.prover.replication.SharedSettings;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.CommitmentMetadata;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.SecretsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sets every kind of a network's state, and compares it after a rejoin, a move and a revocation of all secrets. */
class CarriedStateTest extends StandbyTestBase {
    private static final BudgetSettings LIMITS = new BudgetSettings(96, 24, 40);

    /** Every field of these types is compared unless a test names it, so a new one must be carried too. */
    private record State(
            Policy policy,
            CommitmentMetadata metadata,
            NetworkSecrets secrets,
            BudgetState budgetState,
            List<BudgetReport.Querier> chargedQueriers,
            int disclosedCount,
            Map<String, String> enforcement,
            boolean isEnforcementLost) {}

    private int formerCustomer;
    private State expected;

    @BeforeEach
    void setEveryKindOfState() throws IOException {
        Prover prover = first.getProver(1);
        Budget budget = prover.getBudget();
        waitUntilProves(second, prover.getPolicy());
        formerCustomer = IntStream.range(500, 600)
                .filter(budget.getState()::isChargeable)
                .findFirst()
                .orElseThrow();
        prover.setPolicy(new Policy(1, asns(2), asns(3), asns(formerCustomer))).join();
        prover.setSealing(true).join();
        prover.setPolicy(new Policy(1, asns(2, 4), asns(3), asns(5))).join();
        prover.setPolicy(new Policy(1, asns(2, 4), asns(3), asns(5, 6))).join();
        submitRequest(first, SecretsRequest.replaceCredential(Access.ROUTER, "router"));
        submitRequest(first, SecretsRequest.replaceCredential(Access.OPERATOR, "operator"));
        budget.reset().join();
        budget.setBlocked(7, true).join();
        budget.rotateTokenKey(Duration.ofDays(1)).join();
        budget.setSettings(LIMITS).join();
        MovedLedgerTest.payCharge(first);
        waitUntil(() -> first.sendQuestion(1, 2).refusal() == null);
        first.replication.sharedSettings().confirmValues(1, Set.of(), values -> values.put("mode", "report_only"));
        waitUntil(() -> first.group.countUnreplicated() == 0);
        waitUntilReplicated();
        expected = readState(first);
        assertThat(expected.chargedQueriers()).hasSize(1);
        assertThat(expected.disclosedCount()).isEqualTo(1);
    }

    private static State readState(TestHost host) {
        Prover prover = host.getProver(1);
        BudgetReport report = waitUntil(
                prover.getBudget()::createReport, value -> value.parseStatus() != BudgetReport.Status.LEDGER_LOST);
        SharedSettings settings = host.replication.sharedSettings();
        return new State(
                prover.getPolicy(),
                prover.getCurrent().getMetadata(),
                prover.getNetwork().secrets(),
                prover.getBudget().getState(),
                report.queriers().stream()
                        .map(querier -> new BudgetReport.Querier(querier.asn(), false, querier.subjects()))
                        .toList(),
                report.disclosedCount(),
                settings.getValues(1),
                settings.isLost(1));
    }

    private void assertCarried(TestHost host, String... changedFields) {
        assertThat(readState(host))
                .usingRecursiveComparison()
                .ignoringFields(changedFields)
                .ignoringFields("metadata.customerEdits", "metadata.baseSeed")
                .isEqualTo(expected);
        host.getProver(1).getBudget().setSettings(LIMITS).join();
        waitUntil(() -> host.sendQuestion(1, formerCustomer).refusal() == null);
        assertThat(readState(host).chargedQueriers())
                .as("the charges after a question about a former customer")
                .isEqualTo(expected.chargedQueriers());
    }

    private static void configureSettings(TestHost host, Identity identity, Path rejoinFile) throws IOException {
        host.fingerprint = identity.getFingerprint();
        host.replication = new Replicator.Settings(
                identity,
                Transport.Interceptor.NONE,
                null,
                rejoinFile,
                new SharedSettings(host.dataDirectory, Clock.SYSTEM));
    }

    @Test
    void rejoinFromAnEmptyDiskCarriesEverything() throws IOException {
        waitUntil(
                () -> second.getProver(1).getBudget().createReport().queriers().size() == 1);
        byte[] ledger = first.group.findBudgets().exportLedger(asn -> true);
        try (NodeStore store = NodeStore.open(second.dataDirectory)) {
            // An export begins with its version, its time and its checkpoint.
            int checkpointOffset = 1 + Long.BYTES;
            waitUntil(() ->
                    ByteBuffer.wrap(store.loadLedgerCopy(first.fingerprint).orElseThrow())
                                    .getLong(checkpointOffset)
                            == ByteBuffer.wrap(ledger).getLong(checkpointOffset));
        }
        first.stop();
        FileTrees.delete(first.dataDirectory);
        configureSettings(first, first.replication.identity(), first.replication.rejoinFile());
        restartOn(first, null);

        assertCarried(first);
    }

    @Test
    void moveCarriesAllButTheHosts() throws IOException {
        // In the other order the committer could exclude the standby, and the move would then wait for a policy.
        first.stop();
        second.stop();
        TestHost moved = fixture.createHost();
        FileTrees.copySecret(first.dataDirectory, moved.dataDirectory);
        configureSettings(moved, Identity.generate(), Path.of(moved.dataDirectory + "-rejoin"));
        MovedLedgerTest.moveNetwork(moved);

        assertCarried(moved, "secrets.hosts", "secrets.version");
    }

    @Test
    void revocationChangesOnlyCredentialsTokensHostsAndTheGuessLimit() throws IOException {
        submitRequest(first, SecretsRequest.revokeAll("new router", "new operator"));

        assertCarried(
                first,
                "secrets.hosts",
                "secrets.version",
                "secrets.routerCredentialHash",
                "secrets.operatorCredentialHash",
                "secrets.budgetState",
                "budgetState.tokenKey",
                "budgetState.previousTokenKey",
                "budgetState.overlapEndMillis",
                "budgetState.settingsOverride.guessLimit");
    }

    /** Whoever adds a kind of state must set it above, or the comparisons would see only its default. */
    @Test
    void knowsEveryKindOfState() throws IOException {
        assertThat(Stream.of(NetworkSecrets.class, BudgetState.class, CommitmentMetadata.class)
                        .flatMap(type -> Stream.of(type.getDeclaredFields()))
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .map(Field::getName))
                .containsExactlyInAnyOrder(
                        ("version keys nextKeys routerCredentialHash operatorCredentialHash budgetState hosts"
                                        + " subjectKey tokenKey previousTokenKey overlapEndMillis resetMillis blockedQueriers"
                                        + " settingsOverride customerEdits providerClaim isSealingEnabled bundle baseSeed")
                                .split(" "));
        first.stop();
        try (Stream<Path> files = Files.list(first.dataDirectory)) {
            assertThat(files.filter(file -> file.toFile().length() > 0)
                            .map(file -> file.getFileName().toString())
                            .filter(name -> !name.startsWith(NodeStore.FILE_NAME)))
                    .containsExactlyInAnyOrder(ProverGroup.LEDGER_DIRECTORY, SharedSettings.FILE_NAME);
        }
    }
}
