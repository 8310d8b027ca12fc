package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfSystemProperty(named = "user.name", matches = "root")
class DaemonUserTest extends MemberTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"move", "rotate all", "rotate credential router", "restore --input @first/recovery.key"})
    void rootReplacesNoFileOfAnotherUsersNode(String command) throws IOException {
        changeOwner("first/host.pem");
        Map<Path, String> expected = readFiles("first");

        assertThat(runWithStatus(2, command + " --config @first/node.toml")).contains("runuser -u nobody");

        assertThat(readFiles("first")).isEqualTo(expected);
    }

    @Test
    void rootRestoresNoHostKeyIntoAnotherUsersDirectory() throws IOException {
        saveBackup("");
        Files.delete(getPath("first/host.pem"));
        changeOwner("first");
        Files.createDirectory(getPath("empty"));
        changeOwner("empty");

        assertThat(runWithStatus(2, formatRestore("first"))).contains("runuser -u nobody");
        assertThat(runWithStatus(2, formatRestore("empty"))).contains("runuser -u nobody");

        assertThat(getPath("first/host.pem")).doesNotExist();
        assertThat(getPath("empty")).isEmptyDirectory();
    }

    @Test
    void readingCommandsLeaveNoFileOfRoot() throws IOException {
        Files.move(getPath("first/host.pem"), getPath("first/data/host.pem"));
        changeOwner("first/data/host.pem");

        run("policy show-stored --config @first/node.toml");
        saveBackup("");

        assertThat(getPath("first/host.pem")).doesNotExist();
        assertThat(Files.getOwner(getPath("first/backup.passphrase")).getName()).isEqualTo("nobody");
    }

    @Test
    void rootMayBackUpAnotherUsersNode() throws IOException {
        changeOwner("first/host.pem");

        run("backup --config @first/node.toml --output @root.backup");

        assertThat(getPath("root.backup")).isNotEmptyFile();
    }

    @Test
    void rootForcesNoRecoveryOfAnotherUsersReplica() throws IOException {
        stopLog();
        changeOwner("log/replica.pem");

        assertThat(runWithStatus(
                        2, "log force-recovery --config @log/log.toml --key @log/federation.key --accept-data-loss"))
                .contains("runuser -u nobody");
    }

    private void changeOwner(String name) throws IOException {
        Path file = getPath(name);
        Files.setOwner(
                file, file.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
}
