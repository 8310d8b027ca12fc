package org.hopproof.lab.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a process run for only a third of each 100 ms, as a cgroup's quota or a busy hypervisor does. Thread-safe. */
public final class CpuThrottle implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(CpuThrottle.class);
    private static final int PERIOD_MILLIS = 100;
    private static final int STOPPED_MILLIS = 67;

    /** One shell sends every signal. Its input ends with this process, and it then resumes the target. */
    private static final String SCRIPT = "while read -r signal; do kill -s $signal $0 || exit; done; kill -s CONT $0";

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Process shell;

    public CpuThrottle(Lab lab, String processName) throws IOException {
        long pid = lab.getProcesses().stream()
                .filter(process -> process.name().equals(processName))
                .flatMap(process -> Stream.ofNullable(process.pid()))
                .findAny()
                .orElseThrow(() -> new IOException(processName + " cannot be throttled, because it is stopped"));
        shell = new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(pid))
                .redirectError(Redirect.INHERIT)
                .start();
        timer.scheduleAtFixedRate(() -> sendSignal("STOP"), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        timer.scheduleAtFixedRate(() -> sendSignal("CONT"), STOPPED_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sendSignal(String name) {
        try {
            OutputStream input = shell.getOutputStream();
            input.write((name + "\n").getBytes(US_ASCII));
            input.flush();
        } catch (IOException e) {
            LOG.debug("the throttle has ended before SIG{}", name, e);
            timer.shutdownNow();
        }
    }

    /** Returns once the process runs freely. */
    @Override
    public void close() throws IOException {
        timer.shutdownNow();
        shell.getOutputStream().close();
        shell.onExit().join();
    }
}
