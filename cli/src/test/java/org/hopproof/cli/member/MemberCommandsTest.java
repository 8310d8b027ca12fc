package org.hopproof.cli.member;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.log.directory.Admission;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Backup;
import org.hopproof.prover.store.NodeStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberCommandsTest extends MemberTestBase {
    @Test
    void initCreatesWorkingCredentialsAndKeepsSecretsPrivate() throws IOException {
        Prover prover = startNode(nodeDirectory);
        assertThat(prover.getStatus().state()).isEqualTo(State.NO_POLICY);
        assertThat(prover.setPolicy(POLICY).join()).isEqualTo(1);
        String credential =
                ClientProfile.load(nodeDirectory.resolve("operator.toml")).credential();
        assertThat(prover.authenticate(credential)).isEqualTo(Access.OPERATOR);
        assertThat(prover.authenticate(
                        ClientProfile.load(nodeDirectory.resolve("router.toml")).credential()))
                .isEqualTo(Access.ROUTER);
        assertThat(Files.readString(nodeDirectory.resolve("data/node.db"), ISO_8859_1))
                .doesNotContain(credential);
        saveBackup();
        for (Path file : List.of(
                backupFile,
                nodeDirectory.resolve("router.toml"),
                nodeDirectory.resolve("operator.toml"),
                nodeDirectory.resolve("data/host.pem"),
                nodeDirectory.resolve("data/node.db"),
                nodeDirectory.resolve("data/node.db-journal"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .as("%s", file)
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void initOverwritesNothingAndWritesNothingForBadInput() throws IOException {
        byte[] store = Files.readAllBytes(nodeDirectory.resolve("data/node.db"));
        assertThatThrownBy(() -> runInit("--as", "1", "--directory", nodeDirectory))
                .hasMessageContaining("already exists");
        assertThat(nodeDirectory.resolve("data/node.db")).hasBinaryContent(store);

        Path other = root.resolve("other");
        assertThatThrownBy(() -> runInit("--as", "0", "--directory", other)).isInstanceOf(BadInputException.class);
        assertThatThrownBy(() -> runInit("--as", "1", "--directory", other, "--peer-listen", "0.0.0.0:8472"))
                .hasMessageContaining("--peer-address");
        assertThat(other).doesNotExist();
    }

    @Test
    void initNamesTheRemedyForAnInterruptedInit() throws IOException {
        Files.delete(nodeDirectory.resolve("admission.json"));
        Files.delete(nodeDirectory.resolve("operator.toml"));

        assertThatThrownBy(() -> runInit("--as", "1", "--directory", nodeDirectory))
                .hasMessageContaining("interrupted 'init'");
        assertThat(nodeDirectory.resolve("data/node.db")).exists();
    }

    /** Without a {@code data_directory}, the moved directory stands for a disk that is not mounted. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void initAdvisesNoDeletionOfANodeWhoseDataIsElsewhere(boolean isConfigured) throws IOException {
        startNode(nodeDirectory);
        stopNodes();
        Files.delete(nodeDirectory.resolve("admission.json"));
        Files.move(nodeDirectory.resolve("data"), nodeDirectory.resolve("state"));
        if (isConfigured) {
            NodeConfig config = NodeConfig.load(nodeDirectory.resolve("node.toml"));
            config.dataDirectory = "state";
            config.save(nodeDirectory.resolve("node.toml"));
        }

        assertThatThrownBy(() -> runInit("--as", "1", "--directory", nodeDirectory))
                .hasMessageEndingWith("node.toml already exists; choose another --directory");
    }

    @Test
    void restoresABackupOfARunningNodeWithItsEpochAndHostKey() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        saveBackup();
        stopNodes();
        Prover restored = startNode(restoreOnAnotherMachine());
        assertThat(restored.getPolicy()).isEqualTo(POLICY);
        assertThat(restored.getStatus().epoch()).isEqualTo(1);
        assertThat(log.getDirectory().getHostCount()).isEqualTo(1);
        assertThat(restored.getBudget().createReport().parseStatus()).isEqualTo(BudgetReport.Status.OPEN);
        for (String name : List.of("node.toml", "federation.toml", "router.toml", "operator.toml")) {
            assertThat(root.resolve("replacement").resolve(name)).hasSameBinaryContentAs(nodeDirectory.resolve(name));
        }
    }

    @Test
    void restoresOnlyWithThePassphraseHoweverItsFileWasSaved() throws IOException {
        Path passphraseFile = Files.writeString(root.resolve("passphrase"), "caf\u00e9 au lait");
        runCommand(
                new BackupCommand(),
                "--config",
                getConfig(nodeDirectory),
                "--output",
                backupFile,
                "--passphrase-file",
                passphraseFile);
        assertThat(Files.readString(backupFile, ISO_8859_1)).doesNotContain("networks");
        Object[] arguments = {
            "--config", getConfig(root.resolve("new")), "--input", backupFile, "--passphrase-file", passphraseFile
        };
        assertThatThrownBy(() -> runCommand(new RestoreCommand(), Arrays.copyOf(arguments, 4)))
                .hasMessageContaining("give --passphrase-file");
        Files.writeString(passphraseFile, "another");
        assertThatThrownBy(() -> runCommand(new RestoreCommand(), arguments)).hasMessageContaining("does not open");
        assertThat(root.resolve("new")).doesNotExist();

        Files.writeString(passphraseFile, "\uFEFFcafe\u0301 au lait \r\n");
        runCommand(new RestoreCommand(), arguments);
        assertThat(startNode(root.resolve("new")).getStatus().state()).isEqualTo(State.NO_POLICY);
    }

    @Test
    void recoversFromABackupThatIsOlderThanARotation() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        saveBackup();
        String revoked =
                ClientProfile.load(nodeDirectory.resolve("router.toml")).credential();
        runCommand(new RotateCommand(), "credential", "router", "--config", getConfig(nodeDirectory));
        stopNodes();
        Path target = restoreOnAnotherMachine();
        Prover restored = startNode(target);
        assertThat(restored.getStatus().state()).isEqualTo(State.SECRETS_OUTDATED);
        assertThat(restored.authenticate(revoked)).isNull();

        runCommand(new RotateCommand(), "all", "--config", getConfig(target));
        assertThat(restored.getPolicy()).isEqualTo(POLICY);
        assertThat(restored.authenticate(revoked)).isNull();
        assertThat(restored.authenticate(
                        ClientProfile.load(target.resolve("router.toml")).credential()))
                .isEqualTo(Access.ROUTER);
    }

    @Test
    void restoreNeedsAStoppedNodeAndKeepsWhatItReplaces() throws IOException {
        Prover prover = startNode(nodeDirectory);
        saveBackup();
        assertThatThrownBy(this::saveBackup).hasMessageContaining("already exists");
        prover.setPolicy(POLICY).join();
        Object[] arguments = {"--config", getConfig(nodeDirectory), "--input", backupFile, "--replace"};
        assertThatThrownBy(() -> runCommand(new RestoreCommand(), arguments)).hasMessageContaining("a node is running");
        stopNodes();
        assertThatThrownBy(() -> runCommand(new RestoreCommand(), Arrays.copyOf(arguments, 4)))
                .hasMessageContaining("give --replace");

        runCommand(new RestoreCommand(), arguments);
        assertThat(startNode(nodeDirectory).getStatus().state()).isEqualTo(State.COMMITMENT_LOST);
        try (Stream<Path> files = Files.list(nodeDirectory.resolve("data"));
                NodeStore replaced =
                        NodeStore.open(files.filter(file -> file.toString().contains("replaced-"))
                                .findFirst()
                                .orElseThrow())) {
            assertThat(replaced.loadNetwork(ASN).commitments().get(0).policy()).isEqualTo(POLICY);
        }
    }

    @Test
    void rejectsEveryMutatedOrTruncatedBackup() throws IOException {
        saveBackup();
        byte[] intact = Files.readAllBytes(backupFile);
        Random random = new Random(1);
        for (int i = 0; i < 400; i++) {
            int position = i < 100 ? i / 2 : random.nextInt(intact.length);
            byte[] mutated = intact.clone();
            mutated[position] ^= (byte) (1 + random.nextInt(255));
            Files.write(backupFile, i % 2 == 0 ? mutated : Arrays.copyOf(intact, position));
            assertThatThrownBy(() -> Backup.load(backupFile, () -> "unused")).isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void movesUnderANewHostKeyAndUpdatesTheProfile() throws IOException {
        startNode(nodeDirectory).setPolicy(POLICY).join();
        saveBackup();
        Path target = restoreOnAnotherMachine();
        runCommand(new MoveCommand(), "--config", getConfig(target));

        Prover moved = startNode(target);
        ClientProfile profile = ClientProfile.load(target.resolve("router.toml"));
        assertThat(moved.getStatus().epoch()).isEqualTo(1);
        assertThat(moved.authenticate(profile.credential())).isEqualTo(Access.ROUTER);
        assertThat(log.getDirectory().getCommitterIndex(log.getDirectory().findIndex(ASN)))
                .isEqualTo(1)
                .isEqualTo(log.getDirectory().findHostIndex(profile.hostFingerprint()));
    }

    @Test
    void rotatesKeysThroughTheRunningNode() throws IOException {
        Prover prover = startNode(nodeDirectory);
        prover.setPolicy(POLICY).join();
        assertThat(runCommand(new RotateCommand(), "keys", "--config", getConfig(nodeDirectory), "--json"))
                .contains("{\"asn\":4200000000,\"is_finished\":true,\"replicated\":true}");
        assertThat(log.getDirectory().getSigningKey(log.getDirectory().findIndex(ASN)))
                .isNotEqualTo(
                        Admission.load(nodeDirectory.resolve("admission.json")).signingKey());
        assertThat(prover.getStatus().epoch()).isEqualTo(2);
    }

    @Test
    void rotatesOneCredentialAndKeepsTheOther() throws IOException {
        String oldCredential =
                ClientProfile.load(nodeDirectory.resolve("router.toml")).credential();
        runCommand(new RotateCommand(), "credential", "router", "--config", getConfig(nodeDirectory));
        Prover prover = startNode(nodeDirectory);
        assertThat(prover.authenticate(oldCredential)).isNull();
        assertThat(prover.authenticate(
                        ClientProfile.load(nodeDirectory.resolve("router.toml")).credential()))
                .isEqualTo(Access.ROUTER);
        assertThat(prover.authenticate(ClientProfile.load(nodeDirectory.resolve("operator.toml"))
                        .credential()))
                .isEqualTo(Access.OPERATOR);
    }
}
