package org.hopproof.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.lab.simulation.FaultSimulation;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Virtual time, so deadlines are checked on any machine. {@code -Dsimulation.seeds=N} runs N seeds. */
class SimulationTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static Stream<Arguments> listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("simulation.seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyPromiseHolds(int seed, boolean isSealing) throws IOException {
        FaultSimulation.recordHistory(seed, isSealing, directory);

        HistoryReport report = HistoryChecker.checkHistory(directory, true);
        assertThat(report.violations()).as(String.join("\n", report.toLines())).isEmpty();
        assertThat(report.results()).containsKeys("valid", "invalid", "unknown stale_log");
        assertThat(report.pushedCount()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"UNCHECKED_APEX, P1", "MIXED_EPOCHS, P2", "SKIPPED_USABILITY_CHECK, P4", "NO_RELAY_FAILOVER, PROGRESS"})
    void plantedFaultIsReported(PlantedFault fault, Promise expected) throws Exception {
        Path classes = directory.resolve("classes");
        PlantedFault.compileFaults(List.of(fault), classes, System.getProperty("java.class.path"));

        new MutantLoader(classes)
                .loadClass(FaultSimulation.class.getName())
                .getMethod("recordHistory", long.class, boolean.class, Path.class)
                .invoke(null, 1, false, directory);

        assertThat(HistoryChecker.checkHistory(directory, true).violations()).containsKey(expected);
    }

    /** Defines the project's classes again, and prefers the copies in a directory. Libraries stay shared. */
    private static final class MutantLoader extends ClassLoader {
        private final Path classDirectory;

        MutantLoader(Path classDirectory) {
            super(SimulationTest.class.getClassLoader());
            this.classDirectory = classDirectory;
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("org.hopproof.") || findLoadedClass(name) != null) {
                return super.loadClass(name, resolve);
            }
            String fileName = name.replace('.', '/') + ".class";
            Path copy = classDirectory.resolve(fileName);
            try (InputStream input = Files.exists(copy) ? Files.newInputStream(copy) : getResourceAsStream(fileName)) {
                if (input == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] bytes = input.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new ClassNotFoundException(name, e);
            }
        }
    }
}
