package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.hopproof.promises.history.Event;

/**
 * Repeats a request from {@code minSilenceMs} after a host's last frame until 2 s after its return. A host that resumes
 * or restarts may have outdated state for only milliseconds, which periodic reads would miss.
 */
record ResumptionReader(Operator operator, Router router, long minSilenceMs) {
    /** After 33 s, the request uses a connection from before the pause, so no TLS handshake delays it. */
    private static final List<Long> MIN_SILENCES_MS = List.of(2000L, 33_000L);

    private static final long RESUMPTION_MS = 2000;
    private static final long KEEP_ALIVE_INTERVAL_MS = 5000;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    static void startAll(Tasks tasks, Profile profile, Router router, Consumer<Event> history) {
        for (long minSilenceMs : MIN_SILENCES_MS) {
            for (boolean readsPolicy : List.of(true, false)) {
                Operator operator = new Operator(profile, READ_TIMEOUT, history);
                ResumptionReader reader = new ResumptionReader(operator, router, minSilenceMs);
                tasks.repeatTask(KEEP_ALIVE_INTERVAL_MS, reader::keepConnectionOpen);
                tasks.repeatTask(
                        500,
                        () -> reader.repeatRequest(
                                readsPolicy ? operator::readPolicy : operator::useFirstRouterCredential));
            }
        }
    }

    private void keepConnectionOpen() throws InterruptedException {
        if (router.isServing()) {
            operator.sendRequest("GET", "status", null);
        }
    }

    private void repeatRequest(Callable<Boolean> request) throws Exception {
        long endMs = 0;
        while (router.getSilenceMs() >= minSilenceMs || getTimeMs() < endMs) {
            boolean wasSilent = router.getSilenceMs() >= minSilenceMs;
            boolean wasServed = request.call();
            endMs = wasSilent ? getTimeMs() + RESUMPTION_MS : endMs;
            Thread.sleep(wasServed || operator.isConnectionRefused() ? 100 : 1);
        }
    }
}
