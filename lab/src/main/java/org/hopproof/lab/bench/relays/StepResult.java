package org.hopproof.lab.bench.relays;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The outcomes of one phase, in a form that a worker can print.
 *
 * @param encodedLatencies a histogram of the correct outcomes, in microseconds
 */
record StepResult(long totalCount, long wrongCount, byte[] encodedLatencies) {
    static StepResult of(long totalCount, long wrongCount, Histogram latencies) {
        ByteBuffer buffer = ByteBuffer.allocate(latencies.getNeededByteBufferCapacity());
        int length = latencies.encodeIntoByteBuffer(buffer);
        return new StepResult(totalCount, wrongCount, Arrays.copyOf(buffer.array(), length));
    }

    static StepResult ofCount(long totalCount) {
        return of(totalCount, 0, new Histogram(2));
    }

    static StepResult merge(List<StepResult> stepResults) {
        Histogram latencies = new Histogram(2);
        stepResults.forEach(stepResult -> latencies.add(stepResult.decodeLatencies()));
        return of(
                stepResults.stream().mapToLong(StepResult::totalCount).sum(),
                stepResults.stream().mapToLong(StepResult::wrongCount).sum(),
                latencies);
    }

    static void recordLatency(Histogram latencies, long dueNanos) {
        latencies.recordValue(Math.max(0, TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNanos)));
    }

    Histogram decodeLatencies() {
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encodedLatencies), 0);
    }
}
