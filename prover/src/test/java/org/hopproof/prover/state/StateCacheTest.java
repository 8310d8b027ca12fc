package org.hopproof.prover.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hopproof.net.Clock;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateCacheTest implements Clock {
    private static final int LARGE_ASN = (int) 4_200_000_000L;

    @TempDir
    Path directory;

    private long nowMillis = 5000;

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        throw new AssertionError("the cache must not depend on the wall clock");
    }

    /** A node must start on a full disk. */
    @Test
    void openingAnExistingCacheWritesNothing() throws IOException {
        try (StateCache cache = StateCache.open(directory, this)) {
            cache.saveRecords(Map.of(1, new byte[] {1}));
        }
        Map<Path, String> expectedContents = readContents();

        try (StateCache cache = StateCache.open(directory, this)) {
            assertThat(cache.takeEntries()).containsOnlyKeys(1);
            assertThat(readContents().equals(expectedContents))
                    .as("whether the files %s are unchanged", readContents().keySet())
                    .isTrue();
        }
    }

    private Map<Path, String> readContents() throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    @Test
    void keepsTwoRecordsAndCountsOnlyRunningTime() throws IOException {
        try (StateCache cache = StateCache.open(directory, this)) {
            cache.saveRecords(Map.of(1, new byte[] {1}, LARGE_ASN, new byte[] {2}));
            nowMillis += 100;
            cache.saveRecords(Map.of(LARGE_ASN, new byte[] {3}));
            nowMillis += 20;
            cache.saveRecords(Map.of());
        }
        nowMillis += 1_000_000;
        try (StateCache cache = StateCache.open(directory, this)) {
            nowMillis += 3;
            cache.saveRecords(Map.of());
        }
        try (StateCache cache = StateCache.open(directory, this)) {
            Map<Integer, StateCache.Entry> entries = cache.takeEntries();
            assertThat(entries.get(1).elapsedMillis()).isEqualTo(123);
            assertThat(entries.get(LARGE_ASN).elapsedMillis()).isEqualTo(23);
            assertThat(entries.get(LARGE_ASN).ciphertext()).containsExactly(3);
            assertThat(cache.readPreviousCiphertext(LARGE_ASN)).containsExactly(2);
            assertThat(cache.readPreviousCiphertext(1)).isNull();
        }
        assertThat(Files.getPosixFilePermissions(directory.resolve(StateCache.FILE_NAME)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void savedRecordSurvivesACrash(@TempDir Path image) throws IOException {
        try (StateCache cache = StateCache.open(directory, this)) {
            cache.saveRecords(Map.of(1, new byte[] {7}));
            FileTrees.copySecret(directory, image.resolve("data"));
        }
        try (StateCache cache = StateCache.open(image.resolve("data"), this)) {
            assertThat(cache.takeEntries().get(1).ciphertext()).containsExactly(7);
        }
    }

    @Test
    void damagedFileIsSetAside() throws IOException {
        Files.writeString(directory.resolve(StateCache.FILE_NAME), "damaged ".repeat(1000));
        try (StateCache cache = StateCache.open(directory, this)) {
            assertThat(cache.takeEntries()).isEmpty();
            cache.saveRecords(Map.of(1, new byte[] {1}));
        }
        assertThat(directory.resolve(StateCache.FILE_NAME + ".damaged"))
                .content()
                .startsWith("damaged");
    }
}
