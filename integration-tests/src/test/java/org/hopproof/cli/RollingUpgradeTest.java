package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades a federation of 0.3.0 one process at a time, and changes policies before and during each restart. */
class RollingUpgradeTest extends UpgradeTestBase {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> HOST_NAMES = List.of("host-0", "host-1", "host-2");

    RollingUpgradeTest() {
        super("72a28ff1");
    }

    @ParameterizedTest
    @ValueSource(strings = {HOSTS_FIRST, REPLICAS_FIRST})
    void verdictsAndAcknowledgedChangesSurviveEachUpgrade(String order, @TempDir Path directory) throws Exception {
        Lab lab = startReleasedLab(directory);
        try {
            int step = 0;
            checkVerdicts(lab, step++);
            List<ChangedNetwork> networks = HOST_NAMES.stream()
                    .map(name -> new ChangedNetwork(lab, findOrigin(lab, name, 0)))
                    .toList();
            for (String name : order.split(" ", -1)) {
                // The other version must replicate these changes, and the upgraded process must fetch them from it.
                lab.kill(name);
                lab.awaitLogLeader();
                for (ChangedNetwork network : networks) {
                    network.addNeighbor(lab.getHostName(network.asn).equals(name) ? 1 : 0, PolicyList.PROVIDERS);
                }
                upgradeProcess(lab, name);
                for (ChangedNetwork network : networks) {
                    network.checkChanges();
                    for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
                        network.addNeighbor(hostIndex, PolicyList.CUSTOMERS);
                        network.addNeighbor(hostIndex, PolicyList.PROVIDERS);
                    }
                    network.checkChanges();
                }
                checkVerdicts(lab, step++);
            }
            lab.stop();
            try (Lab restarted = Lab.open(lab.getDirectory())) {
                restarted.startStoppedProcesses();
                restarted.awaitAllReady(line -> {});
            }
            for (ChangedNetwork network : networks) {
                network.checkChanges();
            }
        } finally {
            lab.stop();
        }
    }

    /** An origin of the first step, and the changes that its hosts have acknowledged since. */
    private static final class ChangedNetwork {
        private final Lab lab;
        private final int asn;
        private final IntArrayList providers = IntArrayList.of(1, 2);
        private final IntArrayList customers = new IntArrayList();
        private int lastNeighbor = 10_000;
        private int epoch = 2;

        ChangedNetwork(Lab lab, int asn) {
            this.lab = lab;
            this.asn = asn;
        }

        void addNeighbor(int hostIndex, PolicyList list) throws IOException {
            int neighbor = ++lastNeighbor;
            int newEpoch = createClient(lab, asn, hostIndex).changePolicy(new PolicyChange().add(list, neighbor));
            boolean isProvider = list == PolicyList.PROVIDERS;
            assertThat(newEpoch).as("the epoch of AS%d", asn).isGreaterThanOrEqualTo(isProvider ? epoch + 1 : epoch);
            epoch = newEpoch;
            (isProvider ? providers : customers).add(neighbor);
        }

        /** Both hosts return every change, and each verifier decides from the acknowledged epoch or a later one. */
        void checkChanges() throws IOException {
            for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
                assertThat(createClient(lab, asn, hostIndex).getPolicy())
                        .as(
                                "the policy of AS%d on %s",
                                asn, lab.getHostNames(asn).get(hostIndex))
                        .isEqualTo(new Policy(asn, providers.toIntArray(), NONE, customers.toIntArray()));
            }
            try (VerifyClient client = new VerifyClient()) {
                for (int verifier : TRANSITS) {
                    Polling.waitUntil("AS" + verifier + " to cite epoch " + epoch + " of AS" + asn, TIMEOUT, () -> {
                        Result result = client.verify(
                                        lab.getRouterProfile(verifier), Update.of(Role.OBSERVER, 1, asn), false)
                                .join();
                        assertThat(result.verdict).isNotEqualTo(Verdict.INVALID);
                        assertThat(result.reason).isNotEqualTo(Reason.BAD_PROOF);
                        return result.verdict == Verdict.VALID && result.getSenderEpoch(0) >= epoch;
                    });
                }
            }
        }
    }
}
