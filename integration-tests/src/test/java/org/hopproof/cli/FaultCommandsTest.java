package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.cli.CommandOutput.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultCommandsTest {
    @TempDir
    Path directory;

    @Test
    void benchFaultsKeepsAnExistingRecord() throws IOException {
        Path file = Files.writeString(directory.resolve("events.jsonl"), "earlier");

        assertBadInput(runCommand("bench", "faults", "--output", directory), file + " exists");
        assertThat(file).hasContent("earlier");
    }

    @Test
    void benchFaultsNamesABadOption() {
        assertBadInput(runCommand("bench", "faults", "--faults", "kill,reboot"), "--faults 'reboot'");
        assertBadInput(runCommand("bench", "faults", "--networks", 10), "--networks 10");
    }

    @Test
    void checkHistoryRejectsAnInterruptedRecord() throws IOException {
        Files.writeString(directory.resolve("events.jsonl"), """
                {"type":"start","version":2,"seed":1,"host_count":2,"replica_count":3,"charge_limit":8,"querier_charge_limit":4}
                """);

        assertBadInput(runCommand("check-history", directory), "has no end event");
    }

    private static void assertBadInput(CommandOutput output, String message) {
        assertThat(output.status()).isEqualTo(2);
        assertThat(output.err()).contains(message);
    }
}
