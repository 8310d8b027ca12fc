package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Admission;
import org.hopproof.log.directory.Federation;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.Prover;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Gives each test an admitted member with its files, and runs commands on them. */
abstract class MemberTestBase {
    static final int ASN = (int) 4_200_000_000L;
    static final Policy POLICY = new Policy(ASN, new int[] {64501}, new int[] {64502}, new int[0]);

    /** Runs 100 times as fast as real time, which shortens the wait after a key rotation. */
    private static final Clock FAST_CLOCK = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime() * 100;
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }
    };

    final InMemoryLog log = new InMemoryLog();
    private final List<Closeable> running = new ArrayList<>();

    @TempDir
    Path root;

    Path nodeDirectory;
    Path backupFile;

    @BeforeEach
    void initializeMember() throws IOException {
        nodeDirectory = root.resolve("member ?#%41");
        backupFile = root.resolve("node.backup");
        HostRecord replica = new HostRecord(new Address("127.0.0.1", 1), new Fingerprint("0".repeat(64)));
        Federation.of(log.getFederation().publicKey(), List.of(replica)).save(root.resolve("federation.toml"));
        runInit("--as", "AS4200000000", "--directory", nodeDirectory);
        log.listAsns(64501, 64502);
        log.admit(List.of(Admission.load(nodeDirectory.resolve("admission.json"))));
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (Closeable node : running) {
            node.close();
        }
        running.clear();
    }

    /** Returns the standard output, or rethrows the command's exception. */
    static String runCommand(Object command, Object... arguments) {
        StringWriter output = new StringWriter();
        List<Exception> failures = new ArrayList<>();
        int status = new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(output))
                .setExecutionExceptionHandler((failure, commandLine, parsed) -> failures.add(failure) ? 1 : 0)
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        if (!failures.isEmpty()) {
            throw failures.get(0) instanceof BadInputException badInput
                    ? badInput
                    : new IllegalStateException(failures.get(0));
        }
        assertThat(status).isZero();
        return output.toString();
    }

    void runInit(Object... arguments) {
        runCommand(
                new InitCommand(),
                Stream.concat(Stream.of("--federation", root.resolve("federation.toml")), Stream.of(arguments))
                        .toArray());
    }

    static Path getConfig(Path directory) {
        return directory.resolve("node.toml");
    }

    Prover startNode(Path directory) throws IOException {
        NodeFiles files = NodeFiles.load(getConfig(directory));
        LogMirror mirror = LogMirror.start(log, FAST_CLOCK);
        ProverGroup group = ProverGroup.start(
                files.getDataDirectory(), files.loadFingerprint(), BudgetSettings.DEFAULT, mirror, FAST_CLOCK);
        running.add(group);
        running.add(mirror::close);
        group.whenReady().orTimeout(60, TimeUnit.SECONDS).join();
        return group.findProver(ASN);
    }

    Path restoreOnAnotherMachine() throws IOException {
        Path target = root.resolve("replacement");
        runCommand(
                new RestoreCommand(),
                "--config",
                getConfig(target),
                "--input",
                backupFile,
                "--passphrase-file",
                nodeDirectory.resolve("backup.passphrase"));
        return target;
    }

    void saveBackup() {
        runCommand(new BackupCommand(), "--config", getConfig(nodeDirectory), "--output", backupFile);
    }
}
