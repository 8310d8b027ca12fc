package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Identity;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.Charge;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports what each release has written, and compares it with what that release has printed. */
class ReleaseImportTest {
    private static final int[] NONE = {};

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void importsEveryNetworkInOneWriteAndChangesNoFile(String release) throws Exception {
        OldFederation federation = OldFederation.unpackRelease(release, directory);
        Map<Path, Integer> hashes = hashFiles();
        Directory before = federation.getDirectory();
        for (Policy policy : List.of(
                new Policy(64501, NONE, NONE, new int[] {64502}),
                new Policy(64502, new int[] {64501, 64510}, NONE, NONE),
                new Policy(64510, NONE, NONE, new int[] {64502}))) {
            String host = "as" + policy.asn();
            NetworkImport origin = federation.loadImport(host);
            SteppedWriter writer = federation.startHost(federation.loadKey(host), origin);
            NetworkState state = writer.getState();
            assertThat(writer.view.status()).isEqualTo(StateStatus.READY);
            assertThat(origin.listWarnings()).isEmpty();
            assertThat(States.getPolicy(state)).isEqualTo(policy);
            assertThat(state.getWriteIdsList()).singleElement().matches(id -> id.getCounter() == 1);
            assertThat(state.getCommitment().getFormat()).isEqualTo(2);
            assertThat(state.getCommitment().getEpoch())
                    .isEqualTo(before.getLastEpoch(before.findIndex(policy.asn())) + 1);
            assertThat(state.getIsSealingEnabled()).isEqualTo(release.compareTo("0.3.0") >= 0 && policy.asn() != 64502);
            assertThat(States.authenticate(state, federation.readCredential(host + "/router.toml")))
                    .isEqualTo(Access.ROUTER);
            assertThat(States.authenticate(state, federation.readCredential(host + "/operator.toml")))
                    .isEqualTo(Access.OPERATOR);
            assertThat(States.listBoundHosts(federation.getDirectory(), policy.asn()))
                    .isEqualTo(States.listBoundHosts(before, policy.asn()));
        }
        assertThat(hashFiles()).isEqualTo(hashes);
    }

    private Map<Path, Integer> hashFiles() throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void keepsTokensBlocksAndCharges(String release) throws Exception {
        OldFederation federation = OldFederation.unpackRelease(release, directory);
        NetworkState state = federation.startHost("as64502").getState();
        int[] neighbors = States.getPolicy(state).getNeighbors();
        JsonNode expectedTokens = federation.readJson("tokens.json");
        assertThat(BudgetState.fromRecord(state).createLinkTokens(64502, neighbors))
                .containsExactly(expectedTokens.findValuesAsText("import_community").stream()
                        .map(community -> community.split(":", -1))
                        .mapToLong(parts ->
                                (Long.parseLong(parts[1]) << 32 | Long.parseLong(parts[2])) & LinkTokens.TOKEN_MASK)
                        .toArray());
        assertThat(state.getBudget().getOverlapEndMillis() / 1000)
                .isEqualTo(Instant.parse(expectedTokens.get("overlap_end").asText())
                        .getEpochSecond());
        assertThat(state.getBudget().getBlockedQueriersList()).containsExactly(64507);

        JsonNode report = federation.readJson("budget.json");
        List<Integer> subjects = report.findValues("subjects").stream()
                .flatMap(JsonNode::valueStream)
                .map(JsonNode::asInt)
                .toList();
        assertThat(state.getLedger().getChargesList())
                .extracting(Charge::getSubject)
                .containsExactlyElementsOf(subjects);
        assertThat(state.getLedger().getFreeSubjectsList()).containsExactlyElementsOf(subjects);
        long remainingMillis = Ledgers.mapRefillEnds(state.getLedger()).getOrDefault(Ledgers.ALL_QUERIERS, 0L)
                - state.getLedger().getClockMillis();
        assertThat(Ledgers.countSpent(8, remainingMillis))
                .isEqualTo(subjects.size())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void keepsEnforcementSettings(String release) throws Exception {
        EnforcementSettings settings = OldFederation.unpackRelease(release, directory)
                .startHost("as64502")
                .getState()
                .getEnforcement();
        assertThat(settings.getMode()).isEqualTo(EnforcementSettings.Mode.REPORT_ONLY);
        assertThat(settings.getMaxUnroutedPrefixes()).isEqualTo(100);
        assertThat(settings.getExemptionsList())
                .singleElement()
                .matches(rule ->
                        rule.getOrigin() == 64500 && rule.getComment().equals("migration") && !rule.hasPrefix());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void standbyWaitsForTheCommitterAndThenEnrolls(String release) throws Exception {
        OldFederation federation = OldFederation.unpackRelease(release, directory);
        NetworkImport origin = federation.loadImport("as64502-standby");
        SteppedWriter standby = federation.startHost(federation.loadKey("as64502-standby"), origin);
        assertThat(standby.view.status()).isEqualTo(StateStatus.NO_RECORD);
        assertThat(standby.view.describeStatus())
                .contains(federation.loadKey("as64502").getFingerprint().hex(), "must be upgraded first");

        NetworkState imported = federation.startHost("as64502").getState();
        assertThat(imported.hasImportProgress()).isTrue();
        assertThat(standby.runUntilIdle()).isEqualTo(StateStatus.READY);
        assertThat(origin.listWarnings()).isEmpty();
        assertThat(standby.getState().hasImportProgress()).isFalse();
        assertThat(standby.getState().getEnforcement()).isEqualTo(imported.getEnforcement());
        assertThat(standby.getState().getCommitment().getEpoch())
                .isEqualTo(imported.getCommitment().getEpoch());

        NetworkOrigin withoutOldData = new NetworkOrigin.Existing(64502, origin.getPresharedKey());
        assertThat(federation.startHost(standby.key, withoutOldData).view.status())
                .isEqualTo(StateStatus.READY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void backupOfANetworkWithoutARecordIsImportedAtANewHost(String release) throws Exception {
        OldFederation federation = OldFederation.unpackRelease(release, directory);
        WriterKey key = new WriterKey(Identity.generate());
        SteppedWriter host = federation.startHost(key, federation.loadBackup("as64501.backup", "as64501", key));
        assertThat(host.view.status()).isEqualTo(StateStatus.READY);
        assertThat(States.getPolicy(host.getState()).customers()).containsExactly(64502);
        assertThat(host.getState().getEnforcement().getExemptionsCount()).isEqualTo(release.equals("0.4.0") ? 1 : 0);
        assertThat(States.listBoundHosts(federation.getDirectory(), 64501)).containsExactly(key.getFingerprint());
        assertThat(federation.startHost("as64501").view.status()).isEqualTo(StateStatus.REMOVED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void oldBackupIsARecoveryKeyOfTheImportedRecord(String release) throws Exception {
        OldFederation federation = OldFederation.unpackRelease(release, directory);
        NetworkState imported = federation.startHost("as64501").getState();
        WriterKey key = new WriterKey(Identity.generate());
        NetworkImport backup = federation.loadBackup("as64501.backup", "as64501", key);
        NetworkOrigin origin = new NetworkOrigin.Existing(64501, backup.getPresharedKey());
        WriterKey recoveryKey = new WriterKey(WriterKey.deriveRecoveryIdentity(backup.getStoredKeys()));
        SteppedWriter command = new SteppedWriter(federation.log, recoveryKey, origin, null);
        command.applyChange(HostChanges.moveNetwork(key));

        SteppedWriter restored = federation.startHost(key, origin);
        assertThat(restored.view.status()).isEqualTo(StateStatus.READY);
        assertThat(restored.getState().getCommitment().equals(imported.getCommitment()))
                .isTrue();
        assertThat(command.runUntilIdle()).as("the former host knows the keys").isEqualTo(StateStatus.REMOVED);
    }
}
