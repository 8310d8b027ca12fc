package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.ProverFixture.withProviders;

import java.io.IOException;
import java.nio.file.Files;
import org.hopproof.log.register.LogState;
import org.hopproof.net.FileTrees;
import org.hopproof.net.rpc.RpcException;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.store.Access;
import org.hopproof.transport.Refusal;
import org.junit.jupiter.api.Test;

/** A host's files, and what it does when the log refuses it or loses changes. */
class ProverGroupTest extends ProverTestBase {
    @Test
    void dropsEachFirstRecordOnceTheLogHasOne() throws IOException {
        TestHost host = fixture.provisionHost(withProviders(1, 3), withProviders(2, 3));
        fixture.admitNetworks(1);
        host.start();

        assertThat(AccessFile.load(host.files.getAccessFile()).networks())
                .map(network -> network.firstRecord() != null)
                .containsExactly(false, true);
        assertThat(host.getProver(2).authenticate(fixture.networks.get(2).operatorCredential()))
                .isEqualTo(Access.OPERATOR);
    }

    @Test
    void refusesASecondNodeOnTheSameDataDirectory() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));

        assertThatThrownBy(
                        () -> ProverGroup.start(host.files, host.identity, BudgetSettings.DEFAULT, host, fixture.clock))
                .hasMessageContaining("a node is running");
    }

    @Test
    void namesTheCommandsThatCreateAMissingAccessFile() {
        TestHost host = fixture.createHost();

        assertThatThrownBy(host::start).hasMessageContainingAll("access.json", "hopproof init", "hopproof restore");
    }

    @Test
    void copiesTheHostKeyOutOfTheDataDirectory() throws IOException {
        TestHost host = fixture.createHost();
        host.identity.save(Files.createDirectories(host.files.dataDirectory()).resolve(HostFiles.IDENTITY_FILE_NAME));
        host.files.loadIdentity();
        FileTrees.delete(host.files.dataDirectory());

        assertThat(host.files.loadIdentity().getFingerprint()).isEqualTo(host.identity.getFingerprint());
    }

    @Test
    void answersThroughALogOutageButNotWhileTheLogDeniesTheHost() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        host.syncFailure = new IOException("the log is unavailable");
        assertThatThrownBy(host::syncLog).hasMessageContaining("unavailable");
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isTrue();

        host.syncFailure = new RpcException(RpcException.Code.DENIED, "denied");
        host.waitForState(1, State.ACCESS_DENIED);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);

        host.syncFailure = null;
        host.waitForState(1, State.READY);
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isTrue();
    }

    @Test
    void replacedHostNeitherAnswersNorWrites() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        host.group.markReplaced();

        assertThat(host.getProver(1).getStatus().state()).isEqualTo(State.MOVED);
        assertThat(host.sendQuestion(1, 2).refusal()).isEqualTo(Refusal.UNAVAILABLE);
        assertThatThrownBy(host.getProver(1).setPolicy(withProviders(1, 3))::join)
                .hasMessageContainingAll("another process", "nothing has changed");
    }

    @Test
    void restoresAPrivateChangeThatTheLogHasLostWithoutARestart() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        LogState earlier = fixture.log.getState();
        host.applyChange(1, AccessChanges.replaceCredential(Access.ROUTER, "new"));
        fixture.log.rollBack(earlier);
        host.syncLog();
        host.waitForState(1, State.READY);
        host.restartFrom(null);

        assertThat(host.getProver(1).authenticate("new")).isEqualTo(Access.ROUTER);
    }

    @Test
    void reportsAForkAndRestoresItsPolicyAfterARestart() throws IOException {
        TestHost host = fixture.startHost(withProviders(1, 2));
        LogState earlier = fixture.log.getState();
        host.getProver(1).setPolicy(withProviders(1, 3)).join();
        fixture.log.rollBack(earlier);
        host.group.getMirror().whenForked().join();
        host.restart();

        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 2))).isFalse();
    }
}
