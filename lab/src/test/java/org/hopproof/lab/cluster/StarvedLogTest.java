package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.topology.Topology;
import org.junit.jupiter.api.Test;

/** A log of one replica, as in the router tests, has no other replica that could hide a sync that never resumes. */
class StarvedLogTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int[] NONE = {};

    /** Each exceeds the log client's timeout, which doubles from 1.5 s, so that it abandons a call or a handshake. */
    private static final int[] PAUSE_MILLIS = {2_000, 3_500, 6_500};

    @Test
    void hostsSyncAgainAfterTheOnlyReplicaAndAHostWereStarved() throws Exception {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 2;
        options.replicaCount = 1;
        Topology topology = new Topology(
                List.of(new Policy(1, NONE, NONE, new int[] {2}), new Policy(2, new int[] {1}, NONE, NONE)));
        try (Lab lab = Lab.createTemporary(topology, options);
                VerifyClient client = new VerifyClient()) {
            for (int pauseMillis : PAUSE_MILLIS) {
                lab.pause("log-0");
                Thread.sleep(pauseMillis);
                // The replica resumes first, and finds requests of a host that does not read the replies.
                lab.pause(lab.getHostName(1));
                lab.resume("log-0");
                Thread.sleep(PAUSE_MILLIS[0]);
                lab.resume(lab.getHostName(1));
            }

            assertThat(lab.getProcesses()).noneMatch(process -> process.state() == ProcessStatus.State.STOPPED);
            ApiClient operator = new ApiClient(lab.getProfile(2));
            Polling.waitUntil("the host of AS2 to commit a second epoch", TIMEOUT, () -> tryChange(operator));
            Polling.waitUntil("the host of AS1 to sync that epoch", TIMEOUT, () -> {
                Result result = client.verify(lab.getRouterProfile(1), Update.of(Role.OBSERVER, 1, 2), false)
                        .join();
                return result.verdict == Verdict.VALID && result.getSenderEpoch(0) > 1;
            });
        }
    }

    /** The change is idempotent, and fails while the host's earlier sync is still timing out. */
    private static boolean tryChange(ApiClient operator) {
        try {
            return operator.changePolicy(new PolicyChange().add(PolicyList.PEERS, 3)) > 1;
        } catch (IOException logUnavailable) {
            return false;
        }
    }
}
