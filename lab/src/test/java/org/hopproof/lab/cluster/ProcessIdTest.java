package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProcessIdTest {
    private Process process;
    private ProcessId id;

    @BeforeEach
    void startProcess() throws IOException {
        process = new ProcessBuilder("sleep", "600").start();
        id = ProcessId.find(process.pid()).orElseThrow();
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void killEndsTheIdentifiedProcess() throws InterruptedException {
        assertThat(id.checkAlive()).isTrue();
        id.kill();
        assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
        assertThat(id.checkAlive()).isFalse();
    }

    @Test
    void reusedPidIsNeverSignalled() throws Exception {
        for (ProcessId stale : List.of(
                new ProcessId(id.pid(), id.startTicks() - 1, id.bootId()),
                new ProcessId(id.pid(), id.startTicks(), "an earlier boot"))) {
            assertThat(stale.checkAlive()).isFalse();
            stale.kill();
            stale.sendSignal("TERM");
        }
        assertThat(process.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();
    }
}
