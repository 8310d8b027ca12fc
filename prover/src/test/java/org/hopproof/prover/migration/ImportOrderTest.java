package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateStatus;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No import undoes an acknowledged change, whichever host starts first, and each import that waits has a remedy. */
class ImportOrderTest {
    private static final String COMMITTER = "as64502";
    private static final String STANDBY = "as64502-standby";
    private static final Change NO_CHANGE = Change.of((state, context) -> state);

    @TempDir
    Path directory;

    private OldFederation federation;

    private void unpackRelease() throws Exception {
        federation = OldFederation.unpackRelease("0.4.0", directory);
    }

    @Test
    void revocationThatIsQueuedAtAStandbyApplies() throws Exception {
        unpackRelease();
        federation.queueRequest(STANDBY, OldRequest.Kind.REVOKE_ALL, OldFederation.hashAll("router", "operator"));
        SteppedWriter committer = federation.startHost(COMMITTER);
        NetworkState imported = committer.getState();

        SteppedWriter standby = federation.startHost(STANDBY);

        NetworkState state = standby.getState();
        assertThat(standby.view.status()).isEqualTo(StateStatus.READY);
        assertThat(States.authenticate(state, "router")).isEqualTo(Access.ROUTER);
        assertThat(States.authenticate(state, "operator")).isEqualTo(Access.OPERATOR);
        assertThat(state.getBudget().getTokenKey())
                .isNotEqualTo(imported.getBudget().getTokenKey());
        assertThat(state.getBudget().getPreviousTokenKey()).isEmpty();
        assertThat(States.getLimits(state).guessLimit()).isZero();
        assertThat(committer.runUntilIdle()).isEqualTo(StateStatus.REMOVED);
    }

    @Test
    void rotationsAndARemovalThatAreQueuedAtAStandbyApply() throws Exception {
        unpackRelease();
        NetworkKeys keys = NetworkKeys.generate();
        federation.queueRequest(STANDBY, OldRequest.Kind.ROUTER_CREDENTIAL, OldFederation.hashAll("first"));
        federation.queueRequest(STANDBY, OldRequest.Kind.ROUTER_CREDENTIAL, OldFederation.hashAll("second"));
        federation.queueRequest(STANDBY, OldRequest.Kind.KEY_ROTATION, keys.toBytes());
        federation.queueRequest(
                STANDBY,
                OldRequest.Kind.REMOVE_HOST,
                federation.loadKey(COMMITTER).getFingerprint().toBytes());
        federation.startHost(COMMITTER);

        NetworkState state = federation.startHost(STANDBY).getState();

        assertThat(States.authenticate(state, "second")).isEqualTo(Access.ROUTER);
        assertThat(federation.getDirectory().isCurrentKey(64502, keys.getSigningKey()))
                .isTrue();
        assertThat(States.listHosts(state))
                .containsExactly(federation.loadKey(STANDBY).getFingerprint());
    }

    @ParameterizedTest
    @EnumSource(names = {"ROUTER_CREDENTIAL", "OPERATOR_CREDENTIAL", "KEY_ROTATION", "REVOKE_ALL"})
    void standbysQueueUndoesNoLaterRotation(OldRequest.Kind kind) throws Exception {
        unpackRelease();
        federation.queueRequest(
                STANDBY,
                kind,
                kind == OldRequest.Kind.KEY_ROTATION
                        ? NetworkKeys.generate().toBytes()
                        : OldFederation.hashAll("queued", "also queued"));
        SteppedWriter committer = federation.startHost(COMMITTER);
        committer.applyChange(AccessChanges.replaceCredential(Access.ROUTER, "router")
                .andThen(AccessChanges.replaceCredential(Access.OPERATOR, "operator"))
                .andThen(AccessChanges.rotateKeys(NetworkKeys.generate()))
                .andThen(AccessChanges.rotateTokenKey(Duration.ZERO)));
        NetworkState expected = committer.getState();

        NetworkImport origin = federation.loadImport(STANDBY);
        NetworkState state =
                federation.startHost(federation.loadKey(STANDBY), origin).getState();

        assertThat(state.getCredentials()).isEqualTo(expected.getCredentials());
        assertThat(state.getKeys().getSecret()).isEqualTo(expected.getKeys().getSecret());
        assertThat(state.getBudget()).isEqualTo(expected.getBudget());
        assertThat(States.listHosts(state)).hasSize(2);
        assertThat(origin.listWarnings()).anyMatch(warning -> warning.contains("hopproof rotate"));
    }

    @Test
    void queuedRevocationAppliesWhileASecretThatItEndsWorks() throws Exception {
        unpackRelease();
        federation.queueRequest(STANDBY, OldRequest.Kind.REVOKE_ALL, OldFederation.hashAll("router", "operator"));
        SteppedWriter committer = federation.startHost(COMMITTER);
        committer.applyChange(AccessChanges.replaceCredential(Access.ROUTER, "other router")
                .andThen(AccessChanges.replaceCredential(Access.OPERATOR, "other operator")));

        NetworkState state = federation.startHost(STANDBY).getState();

        assertThat(States.authenticate(state, "operator")).isEqualTo(Access.OPERATOR);
        assertThat(committer.runUntilIdle()).isEqualTo(StateStatus.REMOVED);
    }

    @Test
    void hostsOfAReadmittedNetworkWaitUntilTheOperatorSelectsOne() throws Exception {
        unpackRelease();
        NetworkImport origin = federation.loadImport(COMMITTER);
        federation.revokeMember(64502);
        federation.admitMember(origin.getStoredKeys().createAdmission(64502));
        for (String host : List.of(STANDBY, COMMITTER)) {
            SteppedWriter waiting = federation.startHost(host);
            assertThat(waiting.view.status()).isEqualTo(StateStatus.NO_RECORD);
            assertThat(waiting.view.describeStatus()).contains("hopproof standby import");
        }

        NetworkImport takeover = origin.withTakeover();
        assertThat(federation
                        .startHost(federation.loadKey(COMMITTER), takeover)
                        .view
                        .status())
                .isEqualTo(StateStatus.READY);
        assertThat(takeover.listWarnings()).anyMatch(warning -> warning.contains("standby add"));
    }

    @Test
    void onlyHostOfAReadmittedNetworkImportsAtOnce() throws Exception {
        unpackRelease();
        federation.revokeMember(64501);
        federation.admitMember(federation.loadImport("as64501").getStoredKeys().createAdmission(64501));

        assertThat(federation.startHost("as64501").view.status()).isEqualTo(StateStatus.READY);
    }

    @Test
    void oldDataReplacesALostRecordOnlyWithARevocation() throws Exception {
        unpackRelease();
        WriterKey key = federation.startHost("as64501").key;
        federation.log.rollBack(new LogState(federation.getDirectory(), RegisterTable.EMPTY));
        SteppedWriter waiting = federation.startHost("as64501");
        assertThat(waiting.view.status()).isEqualTo(StateStatus.NO_RECORD);
        assertThat(waiting.view.describeStatus()).contains("hopproof rotate all");

        long sequence = federation
                .getDirectory()
                .getSecuritySequence(federation.getDirectory().findIndex(64501));
        SteppedWriter host =
                federation.startHost(key, federation.loadImport("as64501").withRevocation("a", "b", sequence));
        host.applyChange(NO_CHANGE.withTakeover());
        host.applyChange(PolicyChanges.setPolicy(States.getPolicy(host.getState()), null));
        assertThat(host.view.status()).isEqualTo(StateStatus.READY);
    }

    @Test
    void takeoverWithAnOutdatedPolicyCommitsNothingAndLetsTheNodeSetOne() throws Exception {
        federation = OldFederation.unpackAutomaticEpoch(directory);
        WriterKey key = new WriterKey(Identity.generate());
        NetworkImport origin = federation.loadBackup("outdated-policy.backup", "as64501", key);
        int index = federation.getDirectory().findIndex(64501);
        byte[] root = federation.getDirectory().getRoot(index);

        federation.startHost(key, origin).applyChange(NO_CHANGE.withTakeover());

        SteppedWriter node = federation.startHost(key, new NetworkOrigin.Existing(64501, origin.getPresharedKey()));
        assertThat(node.view.status()).isEqualTo(StateStatus.COMMITMENT_LOST);
        assertThat(federation.getDirectory().getRoot(index)).isEqualTo(root);
        node.applyChange(PolicyChanges.setPolicy(new Policy(64501, new int[] {64502}, new int[0], new int[0]), null));
        assertThat(node.view.status()).isEqualTo(StateStatus.READY);
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMITTER, STANDBY})
    void exemptionsPastTheRecordsLimitKeepTheirRules(String host) throws Exception {
        unpackRelease();
        Path file = directory.resolve(host + "/data/settings.json");
        ObjectNode document = (ObjectNode) Json.MAPPER.readTree(file.toFile());
        Random random = new Random(1);
        for (int index = 0; index < 1400; index++) {
            ObjectNode rule = Json.MAPPER
                    .createObjectNode()
                    .put("id", "rule" + index)
                    .put("origin", 100_000 + index)
                    .put("comment", new String(random.ints(500, 0x4E00, 0x9FFF).toArray(), 0, 500));
            ((ObjectNode) document.get("networks").get("64502"))
                    .putObject("enforcement/exemption/rule" + index)
                    .put("changed_millis", 1)
                    .put("value", rule.toString());
        }
        Files.write(file, Json.MAPPER.writeValueAsBytes(document));

        federation.startHost(COMMITTER);
        SteppedWriter standby = federation.startHost(STANDBY);

        assertThat(standby.view.status()).isEqualTo(StateStatus.READY);
        assertThat(standby.getState().getEnforcement().getExemptionsList())
                .hasSize(1401)
                .noneMatch(rule -> rule.getComment().isEmpty());
    }
}
