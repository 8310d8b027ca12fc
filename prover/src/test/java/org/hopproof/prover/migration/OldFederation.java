package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.BackupFile;

/** The unpacked files of a federation that a release has run, with its directory in a log without registers. */
final class OldFederation {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));

    final Path directory;
    final RegisterLog log;

    private OldFederation(Path archive, Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        Process tar = new ProcessBuilder(
                        "tar", "--no-same-owner", "-xzf", archive.toString(), "-C", directory.toString())
                .start();
        assertThat(tar.waitFor()).isZero();
        Directory logged = LogHistory.load(directory.resolve("log1/data"), null).getDirectory();
        log = new RegisterLog(logged.getFederation());
        log.rollBack(new LogState(logged, RegisterTable.EMPTY));
    }

    static OldFederation unpackRelease(String release, Path directory) throws IOException, InterruptedException {
        return new OldFederation(
                ROOT.resolve("integration-tests/src/test/resources/release-" + release + "/federation.tar.gz"),
                directory);
    }

    static OldFederation unpackAutomaticEpoch(Path directory) throws IOException, InterruptedException {
        return new OldFederation(
                ROOT.resolve("prover/src/test/resources/automatic-epoch/federation.tar.gz"), directory);
    }

    Directory getDirectory() {
        return log.getState().directory();
    }

    WriterKey loadKey(String host) throws IOException {
        return new WriterKey(Identity.load(directory.resolve(host + "/data/host.pem")));
    }

    NetworkImport loadImport(String host) throws IOException {
        WriterKey key = loadKey(host);
        return OldHost.load(directory.resolve(host + "/data"), key.getFingerprint())
                .listImports(key.getFingerprint(), BudgetSettings.DEFAULT)
                .get(0);
    }

    /** Returns the import at the host with {@code key} of a backup that {@code host} has written. */
    NetworkImport loadBackup(String fileName, String host, WriterKey key) throws IOException {
        return OldBackup.decode(BackupFile.load(
                        directory.resolve(fileName),
                        () -> Files.readString(directory.resolve(host + "/backup.passphrase"))
                                .strip()))
                .host()
                .listImports(key.getFingerprint(), BudgetSettings.DEFAULT)
                .get(0);
    }

    SteppedWriter startHost(String host) throws IOException {
        return startHost(loadKey(host), loadImport(host));
    }

    SteppedWriter startHost(WriterKey key, NetworkOrigin origin) {
        SteppedWriter writer = new SteppedWriter(log, key, origin, BudgetSettings.DEFAULT);
        writer.runUntilIdle();
        return writer;
    }

    String readCredential(String profile) throws IOException {
        return Json.TOML
                .readTree(directory.resolve(profile).toFile())
                .get("credential")
                .asText();
    }

    JsonNode readJson(String fileName) throws IOException {
        return Json.MAPPER.readTree(directory.resolve(fileName).toFile());
    }
}
