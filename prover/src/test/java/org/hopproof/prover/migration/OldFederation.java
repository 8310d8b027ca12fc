package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.hopproof.log.audit.LogHistory;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RegisterClient;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Block;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.log.register.LogState;
import org.hopproof.log.register.RegisterLog;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterSync;
import org.hopproof.log.register.RegisterTable;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.TransactionOutcome;
import org.hopproof.net.Binary;
import org.hopproof.net.Database;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.SteppedWriter;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.BackupFile;
import org.hopproof.prover.store.Credentials;

/** The unpacked files of a federation that a release has run, with its directory in a log without registers. */
final class OldFederation {
    private static final Path ROOT = Path.of(System.getProperty("hopproof.root"));

    final Path directory;
    final RegisterLog log;
    private long requestMillis = 1_900_000_000_000L;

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

    private SigningKey loadFederationKey() throws IOException {
        return SigningKey.load(directory.resolve("federation/federation.key"));
    }

    void revokeMember(int asn) throws IOException {
        assertThat(log.append(List.of(Commands.revoke(getDirectory(), loadFederationKey(), asn))))
                .allMatch(Outcome::isAccepted);
    }

    void admitMember(Admission admission) throws IOException {
        assertThat(log.append(Commands.admit(getDirectory(), loadFederationKey(), List.of(admission))))
                .allMatch(Outcome::isAccepted);
    }

    static byte[] hashAll(String... credentials) {
        return Binary.encode(
                output -> Stream.of(credentials).map(Credentials::hash).forEach(output::writeBytes));
    }

    /** Queues a request of AS64502 in the store of {@code host}, as a command of 0.4.0 does. */
    void queueRequest(String host, OldRequest.Kind kind, byte[] value) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(value);
        byte[] stored = Binary.encode(output -> output.writeBytes(value).writeInt((int) checksum.getValue()));
        try (Database store = new Database(directory.resolve(host + "/data/node.db"))) {
            store.executeStatement(
                    "INSERT INTO secrets_requests (asn, time_millis, kind, value) VALUES (64502, %d, '%s', x'%s')"
                            .formatted(++requestMillis, kind, HexFormat.of().formatHex(stored)));
        }
    }

    /** Returns a client for a running host. While one runs, only such clients may use {@link #log}. */
    LogClient createClient() {
        return new LogClient() {
            @Override
            public Federation getFederation() {
                return callLog(() -> getDirectory().getFederation()).join();
            }

            @Override
            public CompletableFuture<List<Outcome>> append(List<Command> commands) {
                return callLog(() -> log.append(commands));
            }

            @Override
            public CompletableFuture<Directory> sync(Directory known) {
                return callLog(OldFederation.this::getDirectory);
            }

            @Override
            public CompletableFuture<List<Block>> readBlocks(long height) {
                return CompletableFuture.failedFuture(new IOException("this log keeps no blocks"));
            }

            @Override
            public RegisterClient getRegisterClient(Fingerprint key) {
                return new RegisterClient() {
                    @Override
                    public CompletableFuture<TransactionOutcome> submit(Transaction transaction) {
                        return callLog(() -> log.submit(key, transaction));
                    }

                    @Override
                    public CompletableFuture<RegisterSync> sync(Directory known, List<RegisterQuery> queries) {
                        return callLog(() -> log.sync(key, queries));
                    }
                };
            }

            @Override
            public void close() {}
        };
    }

    private synchronized <T> CompletableFuture<T> callLog(Supplier<T> call) {
        return CompletableFuture.completedFuture(call.get());
    }
}
