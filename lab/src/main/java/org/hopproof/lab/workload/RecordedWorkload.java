package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.input.InputRecord;
import org.hopproof.formats.input.UpdateReader;
import org.hopproof.gateway.client.UpdateCodec;
import org.jspecify.annotations.Nullable;

/**
 * The updates of a file. An entry is one route or one bad record, numbered in file order; the workload is the
 * well-formed entries in order of time. An entry without a time takes that of the one before it. Immutable once read.
 */
final class RecordedWorkload implements Workload {
    private static final long MAX_FIRST_TIME_NANOS = TimeUnit.HOURS.toNanos(1);

    private final RecordPool pool = new RecordPool();
    private final LongArrayList locations = new LongArrayList();
    private final LongArrayList times = new LongArrayList();
    private final LongArrayList lineIndices = new LongArrayList();
    private final IntArrayList verifiers = new IntArrayList();
    private final Int2ObjectMap<String> errors = new Int2ObjectOpenHashMap<>();
    private final int[] entriesByTime;

    /** @param defaultVerifier the verifier of updates that name none, or 0 */
    RecordedWorkload(Path file, int defaultVerifier, double speed) throws IOException {
        try (UpdateReader reader = UpdateReader.open(file)) {
            InputRecord record = new InputRecord();
            long timeNanos = 0;
            while (reader.readRecord(record)) {
                if (!Double.isNaN(record.timeMillis)) {
                    timeNanos = scaleTime(record.timeMillis, speed);
                }
                if (record.isObserved(defaultVerifier)) {
                    record.update.role = Role.OBSERVER;
                }
                addEntry(file, record, record.verifier != 0 ? record.verifier : defaultVerifier, timeNanos);
            }
        }
        entriesByTime = IntStream.range(0, getEntryCount())
                .filter(entry -> !errors.containsKey(entry))
                .toArray();
        IntArrays.mergeSort(entriesByTime, (left, right) -> Long.compare(times.getLong(left), times.getLong(right)));
        if (getSize() > 0 && getTimeNanos(0) > MAX_FIRST_TIME_NANOS) {
            throw new BadInputException(file + ": line " + (getLineIndex(getEntry(0)) + 1) + ": the first update is due"
                    + " after " + getTimeNanos(0) / 1_000_000 + " ms; time_ms counts from the start of the replay");
        }
    }

    /** Converts a time of the input to nanoseconds of the replay. A negative time is due at the start. */
    static long scaleTime(double millis, double speed) {
        return (long) Math.max(0, millis * 1e6 / speed);
    }

    private void addEntry(Path file, InputRecord record, int verifier, long timeNanos) {
        String error = record.error;
        if (error == null) {
            String problem = verifier == 0 ? "verifier is missing" : UpdateCodec.checkSize(record.update);
            error = problem == null ? null : file + ", line " + record.number + ": " + problem;
        }
        if (error != null) {
            errors.put(getEntryCount(), error);
        }
        locations.add(error == null ? pool.addUpdate(record.update) : 0);
        times.add(timeNanos);
        lineIndices.add(record.number - 1);
        verifiers.add(verifier);
    }

    int getEntryCount() {
        return locations.size();
    }

    int getEntry(int index) {
        return entriesByTime[index];
    }

    long getLineIndex(int entry) {
        return lineIndices.getLong(entry);
    }

    long getEntryTimeNanos(int entry) {
        return times.getLong(entry);
    }

    @Nullable
    String findError(int entry) {
        return errors.get(entry);
    }

    int[] getDistinctVerifiers() {
        IntOpenHashSet distinct = new IntOpenHashSet();
        IntStream.of(entriesByTime).forEach(entry -> distinct.add(verifiers.getInt(entry)));
        return distinct.toIntArray();
    }

    @Override
    public int getSize() {
        return entriesByTime.length;
    }

    @Override
    public long getTimeNanos(int index) {
        return times.getLong(entriesByTime[index]);
    }

    @Override
    public int getVerifier(int index) {
        return verifiers.getInt(entriesByTime[index]);
    }

    @Override
    public void readUpdate(int index, Update update) {
        pool.readUpdate(locations.getLong(entriesByTime[index]), update);
    }
}
