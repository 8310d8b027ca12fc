package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverStatus.State;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.api.Test;

class InitCommandTest extends MemberTestBase {
    private static final String INIT = "init --federation @log/federation.toml --directory ";

    @Test
    void createsWorkingCredentialsAndKeepsSecretsPrivate() throws IOException {
        String credential = readCredential("first", Access.OPERATOR);
        assertThat(getPath("first/access.json"))
                .content()
                .contains("first_record")
                .doesNotContain(credential);

        Prover prover = startNode("first");
        saveBackup("");

        assertThat(prover.getPolicy()).isEqualTo(POLICY);
        assertThat(prover.getStatus().epoch()).isEqualTo(1);
        assertProfilesWork("first", prover);
        for (String name : List.of(
                "../backup",
                "router.toml",
                "operator.toml",
                "host.pem",
                "access.json",
                "recovery.key",
                "data/records.db")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getPath("first/" + name))))
                    .as(name)
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void statusWarnsUntilTheRecoveryKeyHasLeftTheMachine() throws IOException {
        startNode("first");
        String status = "status --wait 60 --profile @first/";
        assertThat(run(status + "operator.toml")).contains("the recovery key is on this machine");
        assertThat(run(status + "router.toml")).doesNotContain("recovery key");

        Files.move(getPath("first/recovery.key"), getPath("recovery.key"));

        assertThat(run(status + "operator.toml")).doesNotContain("recovery key");
    }

    @Test
    void overwritesNothingAndWritesNothingForBadInput() throws IOException {
        Map<Path, String> expected = readFiles("first");
        assertThat(runWithStatus(2, INIT + "@first --as 1")).contains("already exists");
        assertThat(readFiles("first")).isEqualTo(expected);

        runWithStatus(2, INIT + "@other --as 0");
        assertThat(runWithStatus(2, INIT + "@other --as 1 --peer-listen 0.0.0.0:8472"))
                .contains("--peer-address");
        assertThat(getPath("other")).doesNotExist();
    }

    @Test
    void canBeRepeatedAfterAnInterruption() throws IOException {
        runInit("other", "64505");
        Files.move(getPath("other/admission.json"), new PendingFile(getPath("other/admission.json")).getPath());
        Files.delete(getPath("other/operator.toml"));

        runInit("other", "64505");
        admitMember("other");

        Prover prover = launchNode("other").getProvers().findProver(64505);
        waitForState(prover, State.NO_POLICY);
        assertProfilesWork("other", prover);
    }

    @Test
    void refusesANodeThatLacksItsAdmissionRequestAndItsData() throws IOException {
        Files.delete(getPath("first/admission.json"));
        FileTrees.delete(getPath("first/data"));

        assertThat(runWithStatus(2, INIT + "@first --as 1")).contains("node.toml already exists");
    }
}
