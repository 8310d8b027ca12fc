package org.hopproof.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade from release 0.4.0 during which a host is lost. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostHostUpgradeTest {
    private Path directory;
    private ReleasedFederation federation;

    @BeforeAll
    void startLog(@TempDir Path directory) throws Exception {
        this.directory = directory;
        federation = new ReleasedFederation("0.4.0", directory);
        for (String replica : List.of("log1", "log2", "log3")) {
            federation.startDaemon("log", replica);
        }
        federation.startDaemon("relay", "relay");
    }

    @AfterAll
    void stopFederation() throws Exception {
        federation.stopDaemons();
    }

    private void startHost(String host, String expectedStatus) throws IOException {
        federation.startDaemon("node", host);
        Polling.waitUntil(expectedStatus + " at " + host, Duration.ofMinutes(2), () -> {
            federation.checkDaemons();
            return federation
                    .tryCommand("status --profile " + host + "/operator.toml")
                    .contains(expectedStatus);
        });
    }

    @Test
    void standbyImportsWithoutItsCommitter() throws Exception {
        String config = " --config as64502-standby/node.toml";
        String profile = " --profile as64502-standby/operator.toml";
        startHost("as64502-standby", "run 'hopproof standby import'");
        assertThat(federation.runCommand("policy show-stored --json" + config)).contains("\"providers\":[64501,64510]");
        federation.stopDaemon("as64502-standby");

        federation.runCommand("standby import" + config);
        federation.runCommand("standby remove --address 127.87.1.2:18475" + config);

        startHost("as64502-standby", "AS64502: ready");
        assertThat(Json.MAPPER
                        .readTree(federation.runCommand("tokens export --json" + profile))
                        .path("links"))
                .isEqualTo(Json.MAPPER
                        .readTree(directory.resolve("tokens.json").toFile())
                        .path("links"));
        assertThat(federation.runCommand("budget show --json" + profile)).contains("\"blocked_queriers\":[64507]");
        assertThat(federation.runCommand("enforcement show" + profile)).contains("report-only", "migration");
        assertThat(federation.runCommand("status --json" + profile)).contains("\"hosts\":[]");
    }

    @Test
    void oldBackupRestoresLaterChangesUnderAnotherHostKey() throws Exception {
        startHost("as64501", "AS64501: ready");
        federation.runCommand("policy add --customers 64509 --profile as64501/operator.toml");
        federation.stopDaemon("as64501");
        Identity.generate().save(Files.createDirectory(directory.resolve("new")).resolve("host.pem"));

        federation.runCommand(
                "restore --config new/node.toml --input as64501.backup --passphrase-file as64501/backup.passphrase --move");

        startHost("new", "AS64501: ready");
        assertThat(federation.runCommand("policy show --json --profile new/operator.toml"))
                .contains("\"customers\":[64502,64509]");
        assertThat(federation.runCommand("status --profile new/operator.toml")).contains("has no recovery key");
    }
}
