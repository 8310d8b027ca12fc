package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.OldCommands;
import org.hopproof.net.Database;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.state.EnforcementChanges;
import org.hopproof.prover.state.Ledgers;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.BackupFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports data of 0.4.0 that is behind the log, damaged, or has unfinished changes. */
class ImportChecksTest {
    private static final Policy LATEST_POLICY =
            new Policy(64501, new int[] {64502}, new int[] {64504}, new int[] {64505, 64507});
    private static final String COMMITTER = "as64502";
    private static final String STANDBY = "as64502-standby";
    private static final long LATER_MILLIS = 1_900_000_000_000L;
    private static final long LATER_GENERATION = (LATER_MILLIS - 1_735_689_600_000L) / 1000;

    @TempDir
    Path directory;

    private OldFederation federation;

    private void unpackRelease() throws Exception {
        federation = OldFederation.unpackRelease("0.4.0", directory);
    }

    private void appendCommand(Command command) {
        assertThat(federation.log.append(List.of(command))).allMatch(outcome -> outcome.isAccepted());
    }

    /** Makes the log show a later charge, or a later change of the settings, at {@code host}. */
    private void raiseCheckpoint(String host, long addedCheckpoint, long minGeneration) throws IOException {
        Directory logged = federation.getDirectory();
        Fingerprint fingerprint = federation.loadKey(host).getFingerprint();
        long sequence = logged.getLedgerSequence(logged.findHostIndex(fingerprint));
        appendCommand(OldCommands.checkpointLedger(
                logged,
                64502,
                federation.loadImport(host).getStoredKeys(),
                fingerprint,
                Math.max(sequence >>> 32, minGeneration) << 32 | ((int) sequence + addedCheckpoint)));
    }

    private static int countSpent(NetworkState state) {
        return Ledgers.countSpent(
                8,
                Ledgers.mapRefillEnds(state.getLedger()).get(Ledgers.ALL_QUERIERS)
                        - state.getLedger().getClockMillis());
    }

    @ParameterizedTest
    @ValueSource(strings = {"host.backup", "network.backup"})
    void backupFromBeforeAnAutomaticEpochIsCurrent(String fileName) throws Exception {
        federation = OldFederation.unpackAutomaticEpoch(directory);
        WriterKey key = new WriterKey(Identity.generate());
        SteppedWriter host = federation.startHost(key, federation.loadBackup(fileName, "as64501", key));
        assertThat(host.view.status()).isEqualTo(StateStatus.READY);
        NetworkState state = host.getState();
        assertThat(state.getCommitment().getEpoch()).isEqualTo(4);
        assertThat(States.getPolicy(state)).isEqualTo(LATEST_POLICY);
        assertThat(state.getLedger().getFreeSubjectsList())
                .as("former neighbors")
                .containsExactly(64503, 64506);
        assertThat(state.getCommitment().getBundle().getSubjectsList()).contains(64503, 64506, 64507);
        assertThat(state.getEnforcement())
                .isEqualTo(EnforcementSettings.newBuilder()
                        .putRouterModes("192.0.2.1", Mode.REPORT_ONLY)
                        .addExemptions(ExemptionRule.newBuilder()
                                .setId(state.getEnforcement().getExemptions(0).getId())
                                .setPrefix("198.51.100.0/24")
                                .setMaxLength(25)
                                .setLeaker((int) 4_200_000_000L)
                                .setComment("Zürich")
                                .setExpires("2999-01-01T00:00:00Z"))
                        .build());
    }

    @Test
    void backupWithAnEarlierPolicyWaitsForTheOperator() throws Exception {
        federation = OldFederation.unpackAutomaticEpoch(directory);
        WriterKey key = new WriterKey(Identity.generate());
        NetworkImport origin = federation.loadBackup("outdated-policy.backup", "as64501", key);
        SteppedWriter host = federation.startHost(key, origin);
        assertThat(host.view.status()).isEqualTo(StateStatus.COMMITMENT_LOST);
        assertThat(federation.log.getState().registers().findRegister(64501)).isNull();
        assertThat(States.getPolicy(origin.readStoredState()).providers()).containsExactly(64502, 64503);

        assertThat(host.applyChange(PolicyChanges.setPolicy(LATEST_POLICY, null))
                        .epoch())
                .isEqualTo(4);
        assertThat(host.view.status()).isEqualTo(StateStatus.READY);
        assertThat(host.getState().getEnforcement().getMode())
                .as("the backup lacks settings too")
                .isEqualTo(Mode.REPORT_ONLY);
    }

    @Test
    void queuedRequestsApplyWithTheImport() throws Exception {
        federation = OldFederation.unpackAutomaticEpoch(directory);
        NetworkKeys oldKeys = federation.loadImport("as64501").getStoredKeys();
        NetworkState state = federation.startHost("as64501").getState();
        assertThat(States.authenticate(state, federation.readCredential("as64501/router.toml")))
                .isEqualTo(Access.ROUTER);
        assertThat(States.authenticate(state, federation.readCredential("old-router.toml")))
                .isNull();
        assertThat(States.getKeys(state).getSigningKey()).isNotEqualTo(oldKeys.getSigningKey());
        assertThat(federation
                        .getDirectory()
                        .isCurrentKey(64501, States.getKeys(state).getSigningKey()))
                .isTrue();
        assertThat(state.getKeys().getIsEpochDue()).isTrue();
        assertThat(States.getPolicy(state)).isEqualTo(LATEST_POLICY);
    }

    @Test
    void outdatedSecretsNeedARevocation() throws Exception {
        unpackRelease();
        NetworkImport origin = federation.loadImport(COMMITTER);
        Directory logged = federation.getDirectory();
        long sequence = logged.getSecuritySequence(logged.findIndex(64502));
        appendCommand(
                Commands.raiseSecuritySequence(logged, 64502, origin.getStoredKeys(), sequence, sequence + (1L << 32)));
        SteppedWriter refused = federation.startHost(COMMITTER);
        assertThat(refused.view.status()).isEqualTo(StateStatus.NO_RECORD);
        assertThat(refused.view.describeStatus()).contains("hopproof rotate all");

        NetworkState state = federation
                .startHost(refused.key, origin.withRevocation("router", "operator", sequence + (1L << 32)))
                .getState();
        assertThat(States.authenticate(state, federation.readCredential(COMMITTER + "/operator.toml")))
                .isNull();
        assertThat(States.authenticate(state, "operator")).isEqualTo(Access.OPERATOR);
        assertThat(States.getLimits(state).guessLimit()).isZero();
        assertThat(state.getBudget().getTokenKey())
                .isNotEqualTo(origin.readStoredState().getBudget().getTokenKey());
        assertThat(state.getBudget().getOverlapEndMillis()).isZero();
        assertThat(state.getWritersList())
                .extracting(States::getFingerprint)
                .containsExactly(refused.key.getFingerprint());
    }

    @Test
    void shareWithoutACurrentCopyCountsAsSpent() throws Exception {
        unpackRelease();
        raiseCheckpoint(STANDBY, 1, 0);
        NetworkImport origin = federation.loadImport(COMMITTER);
        NetworkState state =
                federation.startHost(federation.loadKey(COMMITTER), origin).getState();
        assertThat(countSpent(state)).isEqualTo(1 + 4);
        assertThat(origin.listWarnings()).singleElement().asString().contains("counts as spent");
    }

    @Test
    void damagedLedgerCountsAsSpent() throws Exception {
        unpackRelease();
        Path snapshot = directory.resolve(COMMITTER + "/data/ledger/ledger.snapshot");
        byte[] bytes = Files.readAllBytes(snapshot);
        bytes[bytes.length - 1] ^= 1;
        Files.write(snapshot, bytes);
        assertThat(countSpent(federation.startHost(COMMITTER).getState())).isEqualTo(4);
    }

    @Test
    void standbyImportsIfTheCommitterIsGone() throws Exception {
        unpackRelease();
        SteppedWriter standby = federation.startHost(
                federation.loadKey(STANDBY), federation.loadImport(STANDBY).withTakeover());
        assertThat(standby.view.status()).isEqualTo(StateStatus.READY);
        assertThat(countSpent(standby.getState()))
                .as("from its copy of the committer's ledger")
                .isEqualTo(1);
        assertThat(standby.getState().getEnforcement().getExemptionsCount()).isEqualTo(1);
        assertThat(federation.startHost(COMMITTER).view.status()).isEqualTo(StateStatus.READY);
    }

    @Test
    void removedHostCannotDeriveARecoveryKey() throws Exception {
        unpackRelease();
        NetworkKeys keys = federation.loadImport(COMMITTER).getStoredKeys();
        appendCommand(OldCommands.removeStandby(
                federation.getDirectory(),
                64502,
                keys,
                federation.loadKey(STANDBY).getFingerprint()));
        assertThat(federation.startHost(COMMITTER).getState().getWritersList())
                .extracting(Writer::getRole)
                .containsExactly(Writer.Role.HOST);
        assertThat(federation.startHost(STANDBY).view.status()).isEqualTo(StateStatus.REMOVED);
    }

    private void editSettings(String host, Consumer<ObjectNode> editor) throws IOException {
        ObjectNode document = (ObjectNode) federation.readJson(host + "/data/settings.json");
        editor.accept((ObjectNode) document.get("networks").get("64502"));
        Json.MAPPER.writeValue(directory.resolve(host + "/data/settings.json").toFile(), document);
    }

    /** Both hosts enforce, and the standby has deleted the exemption and changed the limit without reaching the other. */
    private void changeSettingsAtStandby() throws Exception {
        unpackRelease();
        for (String host : List.of(COMMITTER, STANDBY)) {
            editSettings(host, entries -> ((ObjectNode) entries.get("enforcement/mode")).put("value", "enforce"));
        }
        editSettings(STANDBY, entries -> {
            for (Map.Entry<String, ?> entry : entries.properties()) {
                if (entry.getKey().contains("exemption")) {
                    ((ObjectNode) entry.getValue())
                            .put("changed_millis", LATER_MILLIS)
                            .putNull("value");
                }
            }
            entries.putObject("enforcement/max-unrouted-prefixes")
                    .put("changed_millis", LATER_MILLIS)
                    .put("value", "7");
        });
        raiseCheckpoint(STANDBY, 0, LATER_GENERATION);
    }

    @Test
    void networkOnlyReportsUntilTheStandbyHasAddedItsLaterSettings() throws Exception {
        changeSettingsAtStandby();
        EnforcementSettings imported =
                federation.startHost(COMMITTER).getState().getEnforcement();
        assertThat(imported.getMode()).isEqualTo(Mode.REPORT_ONLY);
        assertThat(imported.getExemptionsCount()).isEqualTo(1);
        assertThat(federation.startHost(STANDBY).getState().getEnforcement())
                .isEqualTo(EnforcementSettings.newBuilder()
                        .setMaxUnroutedPrefixes(7)
                        .build());
    }

    @Test
    void standbyDoesNotOverrideAChangeAfterTheImport() throws Exception {
        changeSettingsAtStandby();
        SteppedWriter committer = federation.startHost(COMMITTER);
        committer.applyChange(EnforcementChanges.setMaxUnroutedPrefixes(50));
        NetworkImport origin = federation.loadImport(STANDBY);
        assertThat(federation
                        .startHost(federation.loadKey(STANDBY), origin)
                        .getState()
                        .getEnforcement())
                .isEqualTo(committer.getState().getEnforcement());
        assertThat(origin.listWarnings()).singleElement().asString().contains("later enforcement settings");
    }

    @Test
    void standbyDoesNotOverrideAConfirmationOfReportOnly() throws Exception {
        changeSettingsAtStandby();
        federation.startHost(COMMITTER).applyChange(EnforcementChanges.setMode(Mode.REPORT_ONLY));
        assertThat(federation.startHost(STANDBY).getState().getEnforcement().getMode())
                .isEqualTo(Mode.REPORT_ONLY);
    }

    @Test
    void damagedFilesAreRefusedWithTheCause() throws Exception {
        unpackRelease();
        Path backup = directory.resolve("as64501.backup");
        assertThatThrownBy(() -> BackupFile.load(backup, () -> "wrong"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("passphrase");
        byte[] bytes = Files.readAllBytes(backup);
        Files.write(backup, Arrays.copyOf(bytes, bytes.length - 1));
        assertThatThrownBy(() -> BackupFile.load(backup, () -> "")).hasMessageContaining("truncated or corrupt");
        assertThatThrownBy(() -> BackupFile.load(directory.resolve("tokens.json"), () -> ""))
                .hasMessageContaining("not a hopproof backup");

        try (Database store = new Database(directory.resolve("as64501/data/node.db"))) {
            store.executeStatement("UPDATE network_states SET state = substr(state, 2)");
        }
        assertThatThrownBy(() -> federation.loadImport("as64501")).hasMessageContainingAll("node.db", "checksum");
        Files.writeString(directory.resolve(COMMITTER + "/data/settings.json"), "{\"version\":2,");
        assertThatThrownBy(() -> federation.loadImport(COMMITTER))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("settings.json");
    }
}
