package org.hopproof.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.hopproof.cli.CommandOutput;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.topology.Topology;
import org.hopproof.log.client.LogView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LostLogPathTest {
    private static final int[] NONE = {};

    private static CommandOutput runCommand(Lab lab, String command) {
        return CommandOutput.runCommand((Object[]) (command + " --lab " + lab.getDirectory()).split(" "));
    }

    private static void waitForVerdict(Lab lab, String verdict) throws IOException {
        Polling.waitUntil(
                "the verdict " + verdict,
                Duration.ofMinutes(1),
                () -> runCommand(lab, "verify --as 1 --json 2 3 4").out().contains("\"verdict\":\"" + verdict + "\""));
    }

    @Test
    void hostThatLosesOnlyItsPathToTheLogKeepsDecidingAndFollowsChanges() throws IOException, InterruptedException {
        LabOptions options = LabOptions.createLightweight();
        options.replicaCount = 1;
        options.hostCount = 4;
        Topology topology = new Topology(List.of(
                new Policy(1, NONE, NONE, new int[] {2}),
                new Policy(2, new int[] {1}, NONE, new int[] {3}),
                new Policy(3, new int[] {2}, NONE, new int[] {4}),
                new Policy(4, new int[] {3}, NONE, NONE)));
        try (Lab lab = Lab.createTemporary(topology, options)) {
            waitForVerdict(lab, "valid");
            String host = lab.getHostName(1);
            assertThat(lab.getHostName(4)).isNotEqualTo(host);
            lab.blockTraffic(host, "log-0");
            lab.blockTraffic("log-0", host);

            Thread.sleep(LogView.USABLE_MILLIS);
            waitForVerdict(lab, "valid");
            CommandOutput change = runCommand(lab, "policy set --as 4 --providers none --peers none --customers 3");
            assertThat(change.status()).as(change.err()).isZero();
            waitForVerdict(lab, "invalid");
        }
    }
}
