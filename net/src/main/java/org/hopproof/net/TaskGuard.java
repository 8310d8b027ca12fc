package org.hopproof.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps threads and periodic tasks from ending unnoticed. A periodic task runs again after a failure. The failure of a
 * thread ends a daemon, which its service manager then restarts. Thread-safe.
 */
public final class TaskGuard {
    /** The status of a failed command. */
    private static final int EXIT_STATUS = 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(TaskGuard.class);
    private static volatile boolean isHaltEnabled;

    private TaskGuard() {}

    /** Makes {@link #reportFatalFailure} end the process. A program that only embeds a part of the product does not call it. */
    public static void enableHalt() {
        isHaltEnabled = true;
    }

    /** Returns a task that never throws, since an executor would cancel its repetition without a message. */
    public static Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | OutOfMemoryError e) {
                // The launcher ends the process for lack of heap. Direct memory and threads may become available again.
                LOGGER.error(
                        "a task of the thread {} failed", Thread.currentThread().getName(), e);
            } catch (Error e) {
                reportFatalFailure(Thread.currentThread().getName(), e);
            }
        };
    }

    /** Returns an unstarted daemon thread without which the process cannot work. */
    public static Thread createThread(String name, Runnable body) {
        Thread thread = new DefaultThreadFactory(name, true).newThread(body);
        thread.setUncaughtExceptionHandler((failed, cause) -> reportFatalFailure(failed.getName(), cause));
        return thread;
    }

    /** Halts without the shutdown hooks, which could wait for the failed thread and would report a success. */
    public static void reportFatalFailure(String threadName, Throwable cause) {
        try {
            LOGGER.error("the thread {} failed, and the process cannot continue without it", threadName, cause);
        } finally {
            if (isHaltEnabled) {
                Runtime.getRuntime().halt(EXIT_STATUS);
            }
        }
    }
}
