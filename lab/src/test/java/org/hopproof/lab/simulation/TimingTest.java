package org.hopproof.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hopproof.lab.cluster.SourceMutation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The claims that a stall can break on real processes, in virtual time and without exceptions: no refusal below capacity,
 * no live question while the relays answer in time, and a prompt failover. Each is also run with a planted defect.
 */
class TimingTest {
    private static final int TABLE_SIZE = ResetSimulation.NETWORK_COUNT - 1;

    /** Their tables arrive at about 4,000 routes a second. */
    private static final int MASS_RESET_VERIFIER_COUNT = 14;

    // The longest pauses that must have no effect. They are literals, so that a change of the product's limits is
    // noticed.
    private static final int RELAY_PAUSE_MILLIS = 70;
    private static final int HOST_PAUSE_MILLIS = 140;
    private static final int GENERAL_PAUSE_MILLIS = 800;
    private static final int STANDBY_PAUSE_MILLIS = 330;

    /** A bounce or a refusal, and a round trip to the standby. Each takes up to 12 ms through two relays. */
    private static final int FAILOVER_AFTER_RESET_MILLIS = 25;

    /** The retry timeout with its allowance for batching, and a round trip to the standby. */
    private static final int FAILOVER_AFTER_SILENCE_MILLIS = 100;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "1, 0, 0",
        MASS_RESET_VERIFIER_COUNT + ", 0, 0",
        "1, " + RELAY_PAUSE_MILLIS + ", 0",
        MASS_RESET_VERIFIER_COUNT + ", " + RELAY_PAUSE_MILLIS + ", 0",
        "1, 0, " + HOST_PAUSE_MILLIS,
        MASS_RESET_VERIFIER_COUNT + ", 0, " + HOST_PAUSE_MILLIS
    })
    void everyRouteIsDecidedFromSealedAnswers(int verifierCount, int relayPauseMillis, int hostPauseMillis)
            throws Exception {
        assertThat(simulateReset(verifierCount, relayPauseMillis, hostPauseMillis))
                .isEqualTo(Map.of("decided", verifierCount * TABLE_SIZE));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "body = answers.bodies[index]; | body = null; outcome = LookupFrames.MISS;",
                "body = answers.bodies[index]; | body = null; outcome = LookupFrames.AWAITED;",
                "writeBatch(lookups, count, results); | lookups.skipBytes(lookups.readableBytes());",
                "writeBatch(lookups, count, results); | writeBatch(lookups, count, results);"
                        + " results.put(results.position() - 1, (byte) ~results.get(results.position() - 1));"
            })
    void faultyRelaysCauseLiveQuestionsAndNoRefusal(String original, String replacement) throws Exception {
        mutateClass("relay", "relay/store/LookupHandler", original, replacement);

        assertThat(simulateReset(1, 0, 0))
                .containsOnlyKeys("decided", "live_questions")
                .containsEntry("decided", TABLE_SIZE);
    }

    @Test
    void plantedEarlyRefusalIsDetected() throws Exception {
        mutateClass(
                "verifier",
                "verifier/evaluation/WaitLimit",
                "givenMillis - declineMillis",
                "givenMillis - declineMillis - 30");

        assertThat(simulateReset(1, 0, HOST_PAUSE_MILLIS)).containsKey("refused");
    }

    @Test
    void plantedEarlyLookupTimeoutIsDetected() throws Exception {
        mutateClass(
                "transport",
                "transport/LookupQueue",
                "getSilenceMillis() > Timing.REPLY_TIMEOUT_MILLIS",
                "getSilenceMillis() > 60");

        assertThat(simulateReset(1, RELAY_PAUSE_MILLIS, 0)).containsKey("live_questions");
    }

    @Test
    void pauseOfAllMachinesFailsNoQuestion() throws Exception {
        assertThat(simulateGeneralPauses()).containsOnlyKeys("answered");
    }

    @Test
    void plantedSilenceAfterAPauseOfTheHostIsDetected() throws Exception {
        mutateClass(
                "transport",
                "transport/EndpointLoop",
                "Math.min(nowMillis - timerMillis, 2 * TIMER_MILLIS)",
                "nowMillis - timerMillis");

        assertThat(simulateGeneralPauses()).containsKey("unreachable");
    }

    @ParameterizedTest
    @CsvSource({"true, " + FAILOVER_AFTER_RESET_MILLIS, "false, " + FAILOVER_AFTER_SILENCE_MILLIS})
    void everyQuestionIsAnsweredPromptlyInARollingRestart(boolean resetsConnections, int maxMillis) throws Exception {
        Map<String, Integer> latencies = simulateRestarts(resetsConnections, 0);

        assertThat(latencies).containsOnlyKeys("answered");
        assertThat(latencies.get("answered")).isLessThanOrEqualTo(maxMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void briefPauseOfTheStandbyFailsNoQuestion(boolean resetsConnections) throws Exception {
        assertThat(simulateRestarts(resetsConnections, STANDBY_PAUSE_MILLIS)).containsOnlyKeys("answered");
    }

    @Test
    void plantedSlowFailoverAfterSilenceIsDetected() throws Exception {
        mutateClass("transport", "transport/RelayedSender", "if (asksOtherHost) {", "if (false) {");

        assertThat(simulateRestarts(false, 0).get("answered")).isGreaterThan(FAILOVER_AFTER_SILENCE_MILLIS);
    }

    @Test
    void plantedSlowFailoverAfterAResetIsDetected() throws Exception {
        mutateClass("transport", "transport/EndpointLoop", "if (source != Frames.NO_HOST) {", "if (false) {");

        assertThat(simulateRestarts(true, 0).get("answered")).isGreaterThan(FAILOVER_AFTER_RESET_MILLIS);
    }

    @Test
    void plantedEarlySilenceTimeoutIsDetected() throws Exception {
        mutateClass("transport", "transport/RelayedSender", "> SILENCE_TIMEOUT_MILLIS +", "> 200 +");

        assertThat(simulateRestarts(true, STANDBY_PAUSE_MILLIS)).containsKey("unreachable");
    }

    private void mutateClass(String module, String className, String original, String replacement) throws IOException {
        SourceMutation.compileClasses(
                List.of(new SourceMutation(module, className, original, replacement)),
                directory.resolve("classes"),
                System.getProperty("java.class.path"));
    }

    private Map<String, Integer> simulateReset(int verifierCount, int relayPauseMillis, int hostPauseMillis)
            throws ReflectiveOperationException {
        return runSimulation(
                ResetSimulation.class, "countOutcomes", verifierCount, relayPauseMillis, hostPauseMillis, directory);
    }

    private Map<String, Integer> simulateRestarts(boolean resetsConnections, int pauseMillis)
            throws ReflectiveOperationException {
        return runSimulation(RestartSimulation.class, "measureLatencies", resetsConnections, pauseMillis, directory);
    }

    private Map<String, Integer> simulateGeneralPauses() throws ReflectiveOperationException {
        return runSimulation(RestartSimulation.class, "measureGeneralPauses", GENERAL_PAUSE_MILLIS, directory);
    }

    @SuppressWarnings("unchecked")
    private Map<String, Integer> runSimulation(Class<?> simulation, String methodName, Object... arguments)
            throws ReflectiveOperationException {
        return (Map<String, Integer>)
                SimulationClassLoader.invokeMethod(directory.resolve("classes"), simulation, methodName, arguments);
    }
}
