package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.hopproof.log.register.LogState;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.BackupFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of running hosts after an upgrade from 0.4.0, and after a downgrade that undoes it. */
class UpgradedHostTest {
    private static final int ASN = 64502;
    private static final int OTHER_ASN = 64501;
    private static final String COMMITTER = "as64502";
    private static final String STANDBY = "as64502-standby";

    @TempDir
    Path directory;

    private OldFederation federation;

    @BeforeEach
    void unpackRelease() throws Exception {
        federation = OldFederation.unpackRelease("0.4.0", directory);
    }

    private HostFiles getFiles(String host) {
        return new HostFiles(directory.resolve(host), directory.resolve(host + "/data"));
    }

    private ProverGroup startHost(HostFiles files) throws IOException {
        return ProverGroup.start(
                files, files.loadIdentity(), BudgetSettings.DEFAULT, federation.createClient(), Clock.SYSTEM);
    }

    private static Prover waitForState(ProverGroup host, int asn, State expected) {
        Prover prover = host.findProver(asn);
        waitUntil(prover::getStatus, status -> status.state() == expected);
        return prover;
    }

    private static Prover waitForImport(ProverGroup host) {
        Prover prover = waitForState(host, ASN, State.READY);
        waitUntil(() -> !OldData.exists(host.getFiles().dataDirectory()));
        return prover;
    }

    /** Upgrades both hosts, blocks AS64666, and takes the log back to its copy from before the upgrade. */
    private void upgradeAndRollBackLog() throws IOException {
        LogState earlier = federation.log.getState();
        FileTrees.copySecret(directory.resolve(COMMITTER + "/data"), directory.resolve("copy"));
        try (ProverGroup committer = startHost(getFiles(COMMITTER));
                ProverGroup standby = startHost(getFiles(STANDBY))) {
            waitForImport(committer)
                    .submitChange(AccessChanges.setBlocked(64666, true))
                    .join();
            waitForImport(standby).syncNow().join();
        }
        federation.log.rollBack(earlier);
    }

    @Test
    void secondUpgradeImportsTheStoreAndNoCacheOfTheFirst() throws Exception {
        upgradeAndRollBackLog();
        try (Stream<Path> files = Files.list(directory.resolve("copy"))) {
            for (Path file : files.toList()) {
                Path target = directory.resolve(COMMITTER + "/data").resolve(file.getFileName());
                if (!Files.exists(target)) {
                    Files.move(file, target);
                }
            }
        }
        federation.queueRequest(COMMITTER, OldRequest.Kind.ROUTER_CREDENTIAL, OldFederation.hashAll("later"));

        try (ProverGroup standby = startHost(getFiles(STANDBY))) {
            waitForState(standby, ASN, State.NO_RECORD);
            try (ProverGroup committer = startHost(getFiles(COMMITTER))) {
                Prover prover = waitForImport(committer);
                assertThat(prover.authenticate("later")).isEqualTo(Access.ROUTER);
                assertThat(prover.authenticate(federation.readCredential(COMMITTER + "/router.toml")))
                        .isNull();
                assertThat(prover.findRecord().getBudget().getBlockedQueriersList())
                        .containsExactly(64507);
            }
        }
    }

    @Test
    void forcedRecoveryToBeforeTheImportWaitsForTheOperator() throws Exception {
        upgradeAndRollBackLog();
        try (ProverGroup committer = startHost(getFiles(COMMITTER))) {
            Prover prover = waitForState(committer, ASN, State.NO_RECORD);
            assertThat(prover.getStatus().operatorAction()).contains("conflict resolve --keep host");

            prover.submitChange(Change.resolveConflict(true)).join();

            waitForState(committer, ASN, State.READY);
            assertThat(prover.findRecord().getBudget().getBlockedQueriersList()).containsExactly(64507, 64666);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"as64502", "as64502/data", "as64502/data/../data"})
    void archiveHoldsTheOldHostKeyOnlyIfAnotherFileHasIt(String keyDirectory) throws Exception {
        Path dataDirectory = directory.resolve(COMMITTER + "/data");
        HostFiles files = new HostFiles(directory.resolve(keyDirectory), dataDirectory);
        try (ProverGroup host = startHost(files)) {
            waitForImport(host);
        }
        try (Stream<Path> children = Files.list(dataDirectory)) {
            for (Path child : children.toList()) {
                if (child.getFileName().toString().startsWith("imported-")) {
                    FileTrees.delete(child);
                }
            }
        }

        assertThat(Files.exists(dataDirectory.resolve("host.pem"))).isEqualTo(keyDirectory.endsWith("data"));
        try (ProverGroup host = startHost(files)) {
            waitForState(host, ASN, State.READY);
        }
    }

    private void addOtherNetwork() throws IOException {
        OldData.addBackup(
                directory.resolve(COMMITTER + "/data"),
                BackupFile.load(
                        directory.resolve("as64501.backup"),
                        () -> Files.readString(directory.resolve("as64501/backup.passphrase"))
                                .strip()));
    }

    @Test
    void departedNetworkDoesNotDelayTheEndOfTheUpgrade() throws Exception {
        addOtherNetwork();
        federation.startHost("as64501");
        try (ProverGroup host = startHost(getFiles(COMMITTER))) {
            waitForState(host, OTHER_ASN, State.MOVED);
            waitForImport(host);
        }
    }

    @Test
    void revokedNetworkKeepsItsOldDataWhileTheOtherNeedsNone() throws Exception {
        addOtherNetwork();
        federation.revokeMember(OTHER_ASN);
        HostFiles files = getFiles(COMMITTER);
        try (ProverGroup host = startHost(files)) {
            waitForState(host, ASN, State.READY);
            waitUntil(() -> Files.exists(files.getAccessFile()));
        }
        assertThat(files.loadOrigins(files.loadIdentity().getFingerprint(), BudgetSettings.DEFAULT))
                .hasSize(2)
                .allMatch(origin -> origin instanceof NetworkImport && !origin.supersedesCache());

        FileTrees.delete(files.dataDirectory());
        try (ProverGroup host = startHost(files)) {
            waitForState(host, ASN, State.READY);
        }
    }
}
