package org.hopproof.log.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.net.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ReplicaMetricsTest {
    static String readMetrics(Address address) {
        try (InputStream input = URI.create("http://" + address + "/metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void leaderReportsADeadFollower(@TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            List<Address> addresses = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                addresses.add(group.enableMetrics(index));
                group.stop(index);
                group.start(index);
            }
            group.listAsns(1, 2);
            group.connectOperator(0).poll(group.readFrom(0)).join();
            assertThat(readMetrics(addresses.get(0)))
                    .contains("hopproof_replica_height 2.0", "hopproof_replica_voters 3.0")
                    .contains(AlertRulesTest.findInRules("federation-alerts.yml", "(hopproof_replica_\\w+)"))
                    .containsPattern("hopproof_replica_syncs_total\\{result=\"served\"} [1-9]");
            TestGroup.waitUntil(
                    "the leader reaches all followers",
                    () -> readMetrics(addresses.get(group.waitForLeader(0, 1, 2)))
                            .matches("(?s).*state=\"leader\"} 1.0.*hopproof_replica_unreachable_followers 0.0.*"));

            int leader = group.waitForLeader(0, 1, 2);
            group.stop((leader + 1) % 3);
            TestGroup.waitUntil(
                    "the leader reports the dead follower",
                    () -> readMetrics(addresses.get(group.waitForLeader(leader, (leader + 2) % 3)))
                            .contains("hopproof_replica_unreachable_followers 1.0"));
        }
    }
}
