package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.simulation.SimulationClassLoader;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Virtual time, so deadlines are checked on any machine. {@code -Dsimulation.seeds=N} runs N seeds. */
@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static Stream<Arguments> listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("simulation.seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    /** A relay is silent in the further seeds: at both ends of the routes (5, 22), on one of two routes in use (57), and
     * while a network commits three times (21).
     */
    @ParameterizedTest
    @CsvSource({"5, false", "22, false", "57, false", "21, true"})
    @MethodSource("listSeeds")
    void everyPromiseHolds(int seed, boolean isSealing) throws Exception {
        HistoryReport report = HistoryChecker.checkHistory(recordHistory(seed, isSealing, "run"), true);

        assertThat(report.violations()).as(String.join("\n", report.toLines())).isEmpty();
        assertThat(report.results()).containsKeys("valid", "invalid", "unknown stale_log");
        assertThat(report.pushedCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seedReplaysTheSameHistory(boolean isSealing) throws Exception {
        Path first = recordHistory(4, isSealing, "first");
        Path second = recordHistory(4, isSealing, "second");

        for (String name : List.of(History.EVENT_FILE_NAME, History.RESULT_FILE_NAME)) {
            assertThat(second.resolve(name)).hasSameBinaryContentAs(first.resolve(name));
        }
    }

    @ParameterizedTest
    @CsvSource({"UNCHECKED_APEX, P1", "MIXED_EPOCHS, P2", "SKIPPED_USABILITY_CHECK, P4", "NO_RELAY_FAILOVER, PROGRESS"})
    void plantedFaultIsReported(PlantedFault fault, Promise expected) throws Exception {
        PlantedFault.compileFaults(List.of(fault), getClassDirectory(), System.getProperty("java.class.path"));

        assertThat(HistoryChecker.checkHistory(recordHistory(1, false, "run"), true)
                        .violations())
                .containsKey(expected);
    }

    private Path recordHistory(int seed, boolean isSealing, String name) throws Exception {
        Path outputDirectory = Files.createDirectory(directory.resolve(name));
        SimulationClassLoader.recordHistory(seed, isSealing, getClassDirectory(), outputDirectory);
        return outputDirectory;
    }

    private Path getClassDirectory() {
        return directory.resolve("classes");
    }
}
