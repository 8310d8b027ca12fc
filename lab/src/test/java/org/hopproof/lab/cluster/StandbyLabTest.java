package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.FileTrees;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.relay.link.Timing;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes with one standby for each network. Each AS is a customer of the AS with half its number. */
class StandbyLabTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int NETWORK_COUNT = 240;
    private static final int[] NONE = {};

    /** Covers the cached failure, the next probe and a reconnection after a stall. */
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(1);

    private static StallLog stallLog;
    private static Lab lab;
    private static VerifyClient client;

    enum Fault {
        KILL,
        PAUSE,
        ISOLATE
    }

    @BeforeAll
    static void startLab(@TempDir Path stallDirectory) throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 3;
        options.standbyCount = 1;
        stallLog = StallLog.install(options, stallDirectory);
        lab = Lab.createTemporary(
                new Topology(IntStream.rangeClosed(1, NETWORK_COUNT)
                        .mapToObj(asn -> new Policy(
                                asn,
                                new int[] {asn / 2},
                                NONE,
                                IntStream.of(2 * asn, 2 * asn + 1)
                                        .filter(customer -> customer <= NETWORK_COUNT)
                                        .toArray()))
                        .toList()),
                options);
        client = new VerifyClient();
    }

    @AfterAll
    static void stopLab() throws IOException {
        client.close();
        lab.close();
    }

    private static ApiClient createOperator(int asn, int hostPosition) {
        return new ApiClient(lab.getHost(asn).createOperatorProfiles(asn).get(hostPosition));
    }

    /** Returns the path from {@code origin} up to AS1. */
    private static Update createPath(int origin) {
        int[] upward = IntStream.iterate(origin, asn -> asn > 0, asn -> asn / 2).toArray();
        return Update.of(Role.OBSERVER, IntStream.of(upward).sorted().toArray());
    }

    /** A slow machine may miss the deadline, which this test does not measure. */
    private static Result verifyInTime(int verifier, String lostHost, Update update) throws IOException {
        ClientProfile profile = findProfileAvoiding(verifier, lostHost);
        return Polling.waitForValue("a result in time", TIMEOUT, () -> {
            long startNanos = System.nanoTime();
            Result result = client.verify(profile, update, false).join();
            if (result.reason == Reason.UNREACHABLE && result.verdict == Verdict.UNKNOWN) {
                assertSurvivorStalled(lostHost, startNanos);
                return Optional.empty();
            }
            return Optional.of(result)
                    .filter(unused -> result.reason != Reason.TIMEOUT && result.reason != Reason.OVERLOADED);
        });
    }

    /** A network whose first host is lost is unreachable only while its other host, or the way there, is silent too. */
    private static void assertSurvivorStalled(String lostHost, long requestNanos) throws IOException {
        var interval = new StallLog.Interval(requestNanos - RECOVERY_TIME.toNanos(), System.nanoTime());
        Polling.waitUntil(
                "a stall that explains an unreachable network while " + lostHost + " is lost",
                StallLog.TIMEOUT,
                () -> hasStalledSurvivor(lostHost, interval));
    }

    /** Each process is judged alone, since on a loaded machine one of several is nearly always waiting for a CPU. */
    private static boolean hasStalledSurvivor(String lostHost, StallLog.Interval interval) throws IOException {
        for (ProcessStatus survivor : lab.getProcesses()) {
            if (survivor.kind() != ProcessKind.LOG
                    && !survivor.name().equals(lostHost)
                    && stallLog.readStalls(lab, process -> process.name().equals(survivor.name()))
                            .explainsTimeout(interval, Timing.SILENCE_TIMEOUT_MILLIS, Timing.SILENCE_TIMEOUT_MILLIS)) {
                return true;
            }
        }
        return false;
    }

    /** {@link Lab#restart} returns early if the host or a majority of the log is stalled by a signal at that moment. */
    private static void restartHost(String name) throws IOException {
        lab.startProcess(name);
        Polling.waitUntil(name + " to be ready", ProcessGroup.READY_TIMEOUT, () -> lab.awaitReady(name));
    }

    private static ClientProfile findProfileAvoiding(int asn, String hostName) {
        return lab.getHost(asn)
                .createRouterProfiles(asn)
                .get(lab.getHostNames(asn).indexOf(hostName) == 0 ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource
    void standbyAnswersAndTakesChangesWhileTheFirstHostIsLost(Fault fault) throws IOException {
        int asn = 130 + fault.ordinal();
        String host = lab.getHostName(asn);
        switch (fault) {
            case KILL -> lab.kill(host);
            case PAUSE -> lab.pause(host);
            case ISOLATE -> lab.isolate(host);
        }
        try {
            for (int verifier = 10 * fault.ordinal() + 10; verifier % 10 < 6; verifier++) {
                assertThat(verifyInTime(verifier, host, createPath(asn)).verdict)
                        .isEqualTo(Verdict.VALID);
            }
            var report =
                    createOperator(asn, 1).sendPolicyChange(new PolicyChange().add(PolicyList.PROVIDERS, 1), false);
            assertThat(report.path("epoch").asInt()).isEqualTo(2);
            assertThat(verifyInTime(asn, host, Update.of(Role.OBSERVER, 1, asn)).getSenderEpoch(0))
                    .isEqualTo(2);
        } finally {
            switch (fault) {
                case KILL -> restartHost(host);
                case PAUSE -> lab.resume(host);
                case ISOLATE -> lab.heal(host);
            }
        }
        Polling.waitUntil(
                "the first host to catch up",
                TIMEOUT,
                () -> createOperator(asn, 0).getNetworkStatus().epoch() == 2);
        assertThat(createOperator(asn, 0).getPolicy().providers()).containsExactly(1, asn / 2);
        lab.awaitAllReady(line -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hostCatchesUpFromAnOldOrEmptyDisk(boolean isEmpty, @TempDir Path directory) throws IOException {
        int asn = isEmpty ? 140 : 141;
        String host = lab.getHostName(asn);
        Path oldDisk = directory.resolve("data");
        lab.pause(host);
        FileTrees.copySecret(lab.getDataDirectory(host), oldDisk);
        lab.resume(host);
        ApiClient operator = createOperator(asn, 0);
        operator.changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, 1));
        operator.changePolicy(new PolicyChange().add(PolicyList.CUSTOMERS, 239));
        operator.post("budget/block", Map.of("querier", 238), BudgetReport.class);
        Policy policy = operator.getPolicy();

        lab.kill(host);
        FileTrees.delete(lab.getDataDirectory(host));
        if (!isEmpty) {
            FileTrees.copySecret(oldDisk, lab.getDataDirectory(host));
        }
        restartHost(host);
        ApiClient restarted = createOperator(asn, 0);
        assertThat(restarted.getPolicy()).isEqualTo(policy);
        BudgetReport budget = restarted.get("budget", BudgetReport.class);
        assertThat(budget.blockedQueriers()).containsExactly(238L);
        assertThat(budget.parseStatus()).isEqualTo(BudgetReport.Status.OPEN);
        assertThat(restarted.getHostStatus().problems()).isEmpty();
        lab.awaitAllReady(line -> {});
    }

    @Test
    void decidesEveryRouteWhileTheHostsRestartOneAtATime() throws IOException {
        Random random = new Random(1);
        for (HostSpec host : lab.getHosts()) {
            AtomicBoolean isRestarting = new AtomicBoolean(true);
            CompletableFuture<List<Result>> load =
                    CompletableFuture.supplyAsync(() -> verifyWhile(isRestarting, host.name(), random));
            try {
                restartHost(host.name());
                lab.awaitAllReady(line -> {});
            } finally {
                isRestarting.set(false);
            }
            assertThat(load.join())
                    .isNotEmpty()
                    .extracting(result -> result.reason)
                    .containsOnly(Reason.NONE);
        }
    }

    private static List<Result> verifyWhile(AtomicBoolean isRestarting, String hostName, Random random) {
        List<Result> results = new ArrayList<>();
        try {
            do {
                int verifier = 1 + random.nextInt(100);
                results.add(verifyInTime(verifier, hostName, createPath(150 + random.nextInt(NETWORK_COUNT - 150))));
            } while (isRestarting.get());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return results;
    }
}
