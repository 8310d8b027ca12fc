package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CommandFailoverTest {
    private static final int[] NONE = {};

    private static CommandOutput runCommand(String command) {
        return CommandOutput.runCommand((Object[]) command.split(" "));
    }

    /** A loaded machine may miss a verdict's deadline or the probe's timeout, which this test does not measure. */
    private static void awaitOutput(String command, int expectedStatus, String expectedText) throws IOException {
        Polling.waitUntil(command, Duration.ofMinutes(1), () -> {
            CommandOutput output = runCommand(command);
            return output.status() == expectedStatus
                    && output.out().contains(expectedText)
                    && output.err().contains("trying the network's other hosts");
        });
    }

    private static Lab createLab() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostCount = 2;
        options.standbyCount = 1;
        Topology topology = new Topology(
                List.of(new Policy(1, NONE, NONE, new int[] {2}), new Policy(2, new int[] {1}, NONE, NONE)));
        return Lab.createTemporary(topology, options);
    }

    @Test
    void readingCommandsUseTheStandbyWhileTheFirstHostLacksTheLog() throws IOException {
        try (Lab lab = createLab()) {
            String target = " --as 1 --lab " + lab.getDirectory();
            lab.isolateFromLog(lab.getHostName(1));
            Polling.waitUntil(
                    "the first host's status says that its log is stale",
                    Duration.ofMinutes(2),
                    () -> runCommand("status" + target).out().contains("stale_log"));
            awaitOutput("verify --json 2" + target, 0, "\"verdict\":\"valid\"");
            for (String command : List.of("routes --leaks", "incidents", "events", "enforcement show")) {
                awaitOutput(command + target, 0, "");
            }
        }
    }

    @Test
    void readingCommandsUseTheStandbyAndChangesDoNot(@TempDir Path directory) throws IOException {
        try (Lab lab = createLab()) {
            String labTarget = " --as 1 --lab " + lab.getDirectory();
            StringBuilder profileTarget = new StringBuilder();
            for (ClientProfile profile : lab.getHost(1).createOperatorProfiles(1)) {
                Path file = directory.resolve(profile.httpAddress().port() + ".toml");
                profile.save(file);
                profileTarget.append(" --profile ").append(file);
            }
            lab.kill("log-0");
            assertThat(runCommand("policy show" + labTarget).err())
                    .containsSubsequence(
                            "the log is unavailable", "trying the network's other hosts", "the log is unavailable");
            lab.restart("log-0");

            lab.pause(lab.getHostName(1));
            awaitOutput("verify --json 2" + labTarget, 0, "\"verdict\":\"valid\"");
            awaitOutput("policy show" + labTarget, 0, "Policy of AS1");

            lab.kill(lab.getHostName(1));
            for (String target : List.of(labTarget, profileTarget.toString())) {
                awaitOutput("verify --json 2" + target, 0, "\"verdict\":\"valid\"");
                awaitOutput("budget show" + target, 0, "Privacy budget of AS1");
                awaitOutput("incidents" + target, 0, "");
                awaitOutput("events" + target, 0, "");
                awaitOutput("status" + target, 1, "web page");
                awaitOutput("status --metrics-credential" + target, 0, "hp1m_");
                assertThat(runCommand("budget block 2" + target).err()).contains("request to the node");
            }
        }
    }
}
