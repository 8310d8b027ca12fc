package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.prover.ProverFixture.NONE;
import static org.hopproof.prover.ProverFixture.asns;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.net.Json;
import org.hopproof.prover.ProverFixture.TestHost;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.DataDirectoryLock;
import org.hopproof.prover.store.NodeStore;
import org.hopproof.prover.store.StoredCommitment;
import org.hopproof.prover.store.StoredNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreMigrationTest extends ProverTestBase {
    /** Version 0.1.0 wrote these files for AS1 to AS3, after a policy change and a token rotation of AS1. */
    @ParameterizedTest
    @ValueSource(strings = {NodeStore.FILE_NAME, "node.backup"})
    void provesTheSameRootsWithTheSameTokens(String fileName) throws IOException {
        TestHost host = startFromResource(1, fileName);
        assertThat(host.group.countByState()).containsOnlyKeys(State.READY).containsValue(3);
        Prover prover = host.getProver(1);
        assertThat(prover.getStatus().epoch()).isEqualTo(2);
        assertThat(prover.getPolicy()).isEqualTo(new Policy(1, asns(3), NONE, asns(2)));
        assertThat(Json.MAPPER.writeValueAsString(prover.exportLinkTokens())).contains("1:3902538330:2452977700");
        prover.getBudget().reset().join();
        assertThat(fixture.verifyReply(host.sendQuestion(1, 3))).isTrue();
    }

    @Test
    void leavesTheStoreOfARunningNodeUnchanged(@TempDir Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(NodeStore.FILE_NAME);
        try (InputStream resource = getClass().getResourceAsStream("/version-1/" + NodeStore.FILE_NAME);
                DataDirectoryLock ignored = DataDirectoryLock.acquire(dataDirectory)) {
            byte[] content = resource.readAllBytes();
            Files.write(file, content);
            assertThatThrownBy(() -> NodeStore.open(dataDirectory)).hasMessageContaining("restart that node first");
            assertThat(file).hasBinaryContent(content);
        }
    }

    /** Version 0.2.0 wrote these files for AS1, after a policy change and a change of customers alone. */
    @ParameterizedTest
    @ValueSource(strings = {NodeStore.FILE_NAME, "node.backup"})
    void version2KeepsItsRootAndSealsOnlyOnRequest(String fileName) throws IOException {
        Prover prover = startFromResource(2, fileName).getProver(1);
        assertThat(prover.getStatus().epoch()).isEqualTo(2);
        assertThat(prover.getPolicy()).isEqualTo(new Policy(1, asns(3), asns(4), asns(6, 7)));
        assertThat(prover.getBudget().findLinkToken(3)).isEqualTo(52114684716552783L);
        assertThat(prover.getCurrent().excludesOutsideProviders()).isFalse();
        prover.setPolicy(new Policy(1, asns(2), NONE, NONE)).join();
        assertThat(prover.getCurrent().excludesOutsideProviders()).isTrue();
        assertThat(SealingStatus.read(prover, 0).sealed()).isFalse();
        assertThat(prover.exportLinkTokens().links()).hasSize(1).allMatch(link -> link.importSecondCommunity() == null);
        prover.setSealing(true).join();
        assertThat(SealingStatus.read(prover, 0).sealed()).isTrue();
        assertThat(prover.exportLinkTokens().links()).hasSize(1).allMatch(link -> link.importSecondCommunity() != null);
    }

    private TestHost startFromResource(int version, String fileName) throws IOException {
        TestHost host = fixture.createHost();
        Path file = Files.createDirectories(host.dataDirectory).resolve(fileName);
        try (InputStream resource = getClass().getResourceAsStream("/version-" + version + "/" + fileName)) {
            Files.copy(resource, file);
        }
        if (!fileName.equals(NodeStore.FILE_NAME)) {
            Backup backup = Backup.load(file, () -> {
                assertThat(version).as("version 1 has no passphrase").isEqualTo(2);
                return "passphrase";
            });
            assertThat(backup.hostKey() != null).isEqualTo(version == 1);
            NodeStore.create(host.dataDirectory, backup.networks());
        }
        try (NodeStore store = NodeStore.open(host.dataDirectory)) {
            for (StoredNetwork network : store.loadNetworks()) {
                replayHistory(network, host);
            }
        }

        host.start();
        return host;
    }

    private void replayHistory(StoredNetwork network, TestHost host) {
        var log = fixture.log;
        int asn = network.asn();
        log.admit(List.of(network.keys().createAdmission(asn)));
        log.appendAll(List.of(Commands.bindHost(log.getDirectory(), asn, network.keys(), host.fingerprint, null)))
                .join();
        for (StoredCommitment row : network.commitments()) {
            log.appendAll(List.of(Commands.commit(
                            log.getDirectory(), asn, network.keys(), row.epoch(), row.leafCount(), row.root())))
                    .join();
        }
    }
}
