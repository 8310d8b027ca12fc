package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.hopproof.http.api.ApiClient;
import org.jspecify.annotations.Nullable;

/** Polls one network's count of received questions on a thread of its own, to find the peak rate. Thread-safe. */
final class QuestionRateProbe implements AutoCloseable {
    private static final int INTERVAL_MILLIS = 250;

    private final ApiClient client;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final long firstCount;
    private long lastCount;
    private long lastNanos;
    private long peakRate;
    private @Nullable IOException failure;

    QuestionRateProbe(ApiClient client) throws IOException {
        this.client = client;
        firstCount = readCount(client);
        lastCount = firstCount;
        lastNanos = System.nanoTime();
        executor.scheduleWithFixedDelay(this::takeSample, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static long readCount(ApiClient client) throws IOException {
        return client.getNetworkStatus().receivedQuestions();
    }

    private synchronized void takeSample() {
        try {
            long count = readCount(client);
            long nanos = System.nanoTime();
            peakRate = Math.max(peakRate, Math.round(1e9 * (count - lastCount) / (nanos - lastNanos)));
            lastCount = count;
            lastNanos = nanos;
        } catch (IOException e) {
            failure = e;
        }
    }

    /** @throws IOException if any sample failed, since the peak may then be too low */
    synchronized void addFigures(Map<String, Long> sums, Map<String, Long> maxima) throws IOException {
        if (failure != null) {
            throw failure;
        }
        sums.put("hub_questions", lastCount - firstCount);
        maxima.put("hub_peak_questions_per_second", peakRate);
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
