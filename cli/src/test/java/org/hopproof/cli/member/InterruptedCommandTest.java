package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.hopproof.cli.CommandOutput;
import org.hopproof.net.Identity;
import org.hopproof.prover.Prover;
import org.hopproof.prover.store.DataDirectoryLock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that is interrupted, repeated or overlapped leaves a working key, and lists no replaced one. */
class InterruptedCommandTest extends MemberTestBase {
    @BeforeEach
    void createRecord() throws IOException {
        startNode("first");
        stopNodes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRestoreContinuesWithTheKeyThatTheLogLists(boolean hasRecoveryKey) throws IOException {
        if (!hasRecoveryKey) {
            Files.delete(getPath("first/recovery.key"));
        }
        saveBackup("");
        run(formatRestore("new") + " --move");
        Identity listedKey = loadFiles("new").loadIdentity();
        Path keyFile = getPath("new/host.pem");
        Files.move(keyFile, new PendingFile(keyFile).getPath());
        Files.copy(getPath("first/host.pem"), keyFile);

        run(formatRestore("new") + " --move");

        Prover restored = startNode("new");
        assertThat(listHosts(restored)).containsExactly(listedKey.getFingerprint());
        assertThat(new PendingFile(keyFile).exists()).isFalse();
        assertProfilesWork("new", restored);
    }

    @Test
    void moveDoesNotEndWithTheKeyOfAnAbandonedMove() throws IOException {
        Identity abandoned = Identity.generate();
        abandoned.save(new PendingFile(getPath("first/host.pem")).getPath());

        run("move --config @first/node.toml");

        assertThat(listHosts(startNode("first")))
                .containsExactly(loadFingerprint("first"))
                .doesNotContain(abandoned.getFingerprint());
    }

    /** Returns once {@code action} waits for a lock, or has ended. */
    private static <T> FutureTask<T> startBlocked(Callable<T> action) {
        FutureTask<T> task = new FutureTask<>(action);
        Thread thread = new Thread(task);
        thread.start();
        waitUntil(() -> task.isDone()
                || (thread.getState() == Thread.State.TIMED_WAITING
                        && Arrays.stream(thread.getStackTrace())
                                .anyMatch(frame -> frame.getClassName().equals(DataDirectoryLock.class.getName()))));
        return task;
    }

    private RecordSession openCommandSession() throws IOException {
        NodeFiles files = loadFiles("first");
        return RecordSession.openForNode(files, files.selectNetworks(null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"recovery-key create", "standby add --address second.example.net:8475"})
    void overlappingCommandsWriteOneKeyThatWorks(String name) throws Exception {
        startNode("first");
        String command = name + " --config @first/node.toml --output @output";
        List<FutureTask<CommandOutput>> runs;
        try (RecordSession ignored = openCommandSession()) {
            runs = List.of(startBlocked(() -> tryRun(command)), startBlocked(() -> tryRun(command)));
            assertThat(runs).noneMatch(FutureTask::isDone);
        }

        assertThat(List.of(runs.get(0).get().status(), runs.get(1).get().status()))
                .containsExactlyInAnyOrder(0, 2);
        Identity key = (name.startsWith("standby")
                        ? Invitation.load(getPath("output")).key()
                        : RecoveryKey.loadFile(getPath("output")))
                .deriveIdentity();
        NodeFiles files = loadFiles("first");
        assertThat(RecordSession.listReadable(files, key, files.selectNetworks(null)))
                .containsExactly(ASN);
    }

    @Test
    void nodeThatStartsDuringACommandWaitsForIt() throws Exception {
        FutureTask<Prover> start;
        try (RecordSession ignored = openCommandSession()) {
            start = startBlocked(() -> startNode("first"));
        }

        assertThat(start.get().getPolicy()).isEqualTo(POLICY);
    }
}
