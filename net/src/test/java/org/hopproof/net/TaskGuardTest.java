package org.hopproof.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TaskGuardTest {
    /** A daemon that exits with status 0 if it outlives the failure that its argument selects. */
    static final class FailingDaemon {
        private FailingDaemon() {}

        public static void main(String[] arguments) throws Exception {
            TaskGuard.enableHalt();
            if (arguments[0].equals("event loop")) {
                killEventLoop();
                return;
            }
            Thread thread = arguments[0].equals("thread")
                    ? TaskGuard.createThread("essential", () -> {
                        throw new IllegalStateException("a planted failure");
                    })
                    : new Thread(TaskGuard.guardTask(() -> {
                        throw new LinkageError("a planted failure");
                    }));
            thread.start();
            thread.join();
        }

        /** An event loop survives the failure of a task or a handler, but not an error in its own polling. */
        private static void killEventLoop() throws Exception {
            Epoll.ensureAvailability();
            FileDescriptor pipeInput = FileDescriptor.pipe()[1];
            EpollIoHandle handle = new EpollIoHandle() {
                @Override
                public FileDescriptor fd() {
                    return pipeInput;
                }

                @Override
                public void handle(IoRegistration registration, IoEvent event) {
                    throw new LinkageError("a planted failure");
                }

                @Override
                public void close() {}
            };
            IoEventLoop eventLoop =
                    (IoEventLoop) new Transport("essential", 1, Transport.Interceptor.NONE).getNextEventLoop();
            eventLoop.register(handle).get().submit(EpollIoOps.EPOLLOUT);
            Thread.sleep(60_000);
        }
    }

    @Test
    void periodicTaskRunsAgainAfterAnExceptionAndALackOfDirectMemory() throws InterruptedException {
        CountDownLatch remainingRuns = new CountDownLatch(3);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        Runnable task = () -> {
            remainingRuns.countDown();
            if (remainingRuns.getCount() == 2) {
                throw new IllegalStateException("a planted failure");
            } else if (remainingRuns.getCount() == 1) {
                throw new OutOfMemoryError("a planted lack of direct memory");
            }
        };
        try {
            executor.scheduleWithFixedDelay(TaskGuard.guardTask(task), 0, 1, TimeUnit.MILLISECONDS);
            assertThat(remainingRuns.await(60, TimeUnit.SECONDS)).isTrue();
        } finally {
            executor.shutdownNow();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"thread", "task", "event loop"})
    void fatalFailureIsLoggedAndEndsTheDaemon(String kind) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process daemon = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), FailingDaemon.class.getName(), kind)
                .redirectErrorStream(true)
                .start();

        assertThat(new String(daemon.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("cannot continue", "a planted failure");
        assertThat(daemon.waitFor()).isEqualTo(1);
    }
}
