package org.hopproof.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.daemon.NodeDaemon;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Polling;
import org.hopproof.node.Host;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.store.Provisioning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 3, unit = TimeUnit.MINUTES)
class WarmUpTest {
    @Test
    void loadsItsFederationWithValidAndLeakedRoutes() throws Exception {
        try (var federation = new PrivateFederation(WarmUpTopology.POLICIES, 0, Environment.SYSTEM);
                var client = new VerifyClient()) {
            federation.getDaemon().whenReady().join();
            List<ClientProfile> profiles = federation.getProfiles();
            SplittableRandom random = new SplittableRandom(2);
            Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
            while (!verdicts.containsAll(Set.of(Verdict.VALID, Verdict.INVALID))) {
                Update update = new Update();
                ClientProfile profile = profiles.get(WarmUpTopology.drawRoute(random, update) - 1);
                verdicts.add(client.verify(profile, update, false).join().verdict);
            }
            try (WarmUpLoad load = new WarmUpLoad(federation, new WarmUpTokens(federation))) {
                while (load.getDecidedCount() < 5000) {
                    Thread.sleep(10);
                }
            }
            // Answers are cached, so the count follows the federation's size, which depends on the number of cores.
            assertThat(federation.getDaemon().getHost().getStatistics().receivedQuestions())
                    .isGreaterThan(8L * WarmUpTopology.MEMBER_COUNT);
        }
    }

    @Test
    void loadContinuesAfterItHasOverloadedItsHost() throws Exception {
        int updateCount = 6_000;
        try (var federation = new PrivateFederation(WarmUpTopology.POLICIES, 0, Environment.SYSTEM)) {
            federation.getDaemon().whenReady().join();
            Host host = federation.getDaemon().getHost();
            try (WarmUpLoad load = new WarmUpLoad(federation, new WarmUpTokens(federation))) {
                load.setPattern(WarmUpLoad.Pattern.PAUSE);
                int sentCount = 0;
                while (host.getStatistics().verifier().reasons().getOrDefault("timeout", 0L) == 0) {
                    load.overloadHost(updateCount);
                    sentCount += updateCount;
                    Thread.sleep(1_000);
                }
                load.setPattern(WarmUpLoad.Pattern.MIXED_BURSTS);
                // An update without a result would keep the load's window closed, and the count below this.
                while (load.getDecidedCount() <= sentCount + 1_000) {
                    Thread.sleep(10);
                }
                assertThat(host.getStatistics().verifier().watchedRoutes()).isGreaterThan(updateCount / 2);
            }
        }
    }

    /** A node's working directory holds its own rejoin file and admission request, which the warm-up must not manage. */
    @Test
    void keepsTheFilesBesideItsConfigurationInItsOwnDirectory() throws Exception {
        List<Policy> policies = List.of(new Policy(1, new int[0], new int[0], new int[0]));
        try (var federation = new PrivateFederation(policies, 0, Environment.SYSTEM)) {
            Polling.waitUntil(() -> Files.exists(federation.getDataDirectory().resolve(HostFiles.ADMISSION_FILE_NAME)));
        }
    }

    @Test
    void heavyRealTrafficEndsThePrivateLoad() {
        NodeConfig config = new NodeConfig();
        config.warmUpSeconds = 60;
        AtomicLong pollCount = new AtomicLong();
        try (WarmUp warmUp = new WarmUp(config, Environment.SYSTEM)) {
            warmUp.startBesideTraffic(() -> pollCount.incrementAndGet() * (pollCount.get() < 5 ? 100 : 10_000))
                    .join();
            assertThat(pollCount).hasValue(5);
        }
    }

    @Test
    void endsBeforeTheHostIsReadyAndLeavesNoTraceInItOrItsLog(@TempDir Path directory) throws Exception {
        InMemoryLog log = new InMemoryLog();
        var networks =
                Provisioning.provisionHost(directory, List.of(new Policy(1, new int[0], new int[0], new int[0])));
        log.admit(List.of(networks.get(0).admission()));
        NodeConfig config = NodeConfig.createInDirectory(directory);
        config.peerListen = new Address("127.0.0.1", 0);
        config.streamListen = config.peerListen;
        config.http = HttpSettings.of(config.peerListen);
        config.threads = 1;
        config.warmUpSeconds = 8;
        try (NodeDaemon daemon = NodeDaemon.start(config, Identity.generate(), log, Environment.SYSTEM)) {
            daemon.whenReady().join();
            assertThat(daemon.getWarmUp().start()).isDone();
            assertThat(daemon.getHost().getStatistics().receivedQuestions()).isZero();
            assertThat(log.getDirectory().getSize()).isEqualTo(1);
            assertThat(log.getDirectory().getHostCount()).isEqualTo(1);
        }
    }
}
